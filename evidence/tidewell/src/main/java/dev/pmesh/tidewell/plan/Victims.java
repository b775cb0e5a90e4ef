package dev.pmesh.tidewell.plan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.pmesh.tidewell.traffic.Seeds;
import dev.pmesh.tidewell.workload.Event.Fault;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws whom each fault hits. Every machine draws the same. */
public record Victims(Workload workload, List<Spot> spots, int hosts) {
  /** On one host, a machine is played by this many of its processes. */
  private static final int PROCESSES_A_MACHINE = 3;

  /**
   * The processes hit. The policy leader and a shard's primary are not known yet, so it gives every
   * root and every copy.
   */
  List<Spot> of(int index) {
    Fault fault = workload.timeline(Fault.class).get(index);
    Random random = new Random(Seeds.mix(Seeds.mix(workload.seed(), "faults"), index));
    return switch (fault.role()) {
      case SERVICE, CONSUMER -> {
        Set<String> services = services(workload, fault);
        yield some(fault, where(spot -> services.contains(spot.service())), random);
      }
      case QUERY -> some(fault, where(spot -> spot.kind() == Spot.Kind.ENGINES), random);
      case POLICY -> some(fault, where(Spot::isRoot), random);
      case POLICY_LEADER -> where(Spot::isRoot);
      case MACHINE -> some(fault, machines(), random).stream().flatMap(List::stream).toList();
      case REGION -> some(fault, regions(spots), random).stream().flatMap(List::stream).toList();
      case STORE ->
          some(fault, groups(Spot.Kind.DATABASES), random).stream().flatMap(List::stream).toList();
      case QUEUE -> oneReplicaEach(fault, Spot.Kind.BROKERS, random);
      case AUDIT -> oneReplicaEach(fault, Spot.Kind.CONTROL, random);
    };
  }

  /** The services that a fault's role covers. */
  static Set<String> services(Workload workload, Fault fault) {
    return switch (fault.role()) {
      case SERVICE ->
          fault.subject().equals("*") ? workload.services().keySet() : Set.of(fault.subject());
      case CONSUMER ->
          consumers(workload, fault).stream().map(Flow::service).collect(Collectors.toSet());
      case REGION -> workload.services().keySet();
      default -> Set.of();
    };
  }

  /** The consumers that a fault acts on, in the instances that it hits. */
  static List<Flow.Consumer> consumers(Workload workload, Fault fault) {
    boolean all = fault.role() != Fault.Role.CONSUMER || fault.subject().equals("*");
    return workload.flows(Flow.Consumer.class).stream()
        .filter(consumer -> all || consumer.name().equals(fault.subject()))
        .toList();
  }

  private List<Spot> oneReplicaEach(Fault fault, Spot.Kind kind, Random random) {
    return some(fault, groups(kind), random).stream()
        .map(replicas -> replicas.get(random.nextInt(replicas.size())))
        .toList();
  }

  private Collection<List<Spot>> groups(Spot.Kind kind) {
    return where(spot -> spot.kind() == kind && spot.group() >= 0).stream()
        .collect(groupingBy(Spot::group, TreeMap::new, toList()))
        .values();
  }

  /** Replicas are neighbours in the list, so dealing it out keeps them on different machines. */
  private Collection<List<Spot>> machines() {
    int played = Math.max(5, spots.size() / PROCESSES_A_MACHINE);
    return IntStream.range(0, spots.size())
        .boxed()
        .collect(
            groupingBy(
                i -> hosts > 1 ? spots.get(i).host() : i % played,
                TreeMap::new,
                Collectors.mapping(spots::get, toList())))
        .values();
  }

  /** Each of the three has one replica of everything. */
  public static Collection<List<Spot>> regions(List<Spot> spots) {
    return spots.stream()
        .collect(groupingBy(spot -> spots.indexOf(spot) % 3, TreeMap::new, toList()))
        .values();
  }

  private List<Spot> where(Predicate<Spot> wanted) {
    return spots.stream().filter(wanted).toList();
  }

  private static <T> List<T> some(Fault fault, Collection<T> candidates, Random random) {
    List<T> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, fault.hits(shuffled.size()));
  }
}
