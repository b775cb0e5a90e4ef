package dev.pmesh.tidewell.plan;

import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import dev.pmesh.stores.Ports;
import dev.pmesh.tidewell.workload.Event.Fault;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places every process of a run and draws the victims of its faults. The baseline gets the places
 * and victims of the guarded run, less the control plane and the query engine.
 */
public final class Layout {
  private static final int FAULTED_INSTANCES = 3;
  private static final int HOSTS_AN_ENGINE = 20;

  /** The cluster's own nodes keep below this distance from the first port. */
  private static final int PORT_GAP = 500;

  private final Workload workload;
  private final Shape shape;
  private final Topology topology;
  private final List<Spot> spots = new ArrayList<>();
  private final List<Plan.Instance> instances = new ArrayList<>();
  private final Map<String, Integer> instanceCounts = new HashMap<>();
  private final Map<Integer, Integer> portsUsed = new HashMap<>();
  private final List<List<Spot>> victims;
  private final Plan plan;

  public Layout(Workload workload, RunOptions options, Site site) {
    this(workload, options, site.shape(), site.host());
  }

  /** With no shape, it takes one on loopback that fits the workload. */
  public Layout(Workload workload, RunOptions options, @Nullable Shape given, int host) {
    this.workload = workload;
    this.shape = given == null ? fitting(workload) : checked(given);
    if (options.peer() && shape.queues() == 0) {
      throw new WorkloadException(
          "the peer writes its blocks to Kafka, so give it a topic or a topology with a queue");
    }
    Topology whole = Topology.of(shape);
    whole.nodes().forEach(place -> spots.add(spot(place)));
    placeEngines();
    List<Fault> faults = workload.timeline(Fault.class);
    workload.services().values().forEach(service -> grow(service.name(), service.instances()));
    faults.stream()
        .filter(fault -> !fault.subject().equals("*"))
        .flatMap(fault -> Victims.services(workload, fault).stream())
        .forEach(service -> grow(service, FAULTED_INSTANCES));
    // Which services a wildcard or a machine faults is known only after the draw.
    Victims draw = new Victims(workload, List.copyOf(spots), shape.hosts().size());
    List<List<Spot>> drawn = IntStream.range(0, faults.size()).mapToObj(draw::of).toList();
    drawn.stream()
        .flatMap(List::stream)
        .filter(spot -> spot.kind() == Spot.Kind.SERVICES)
        .forEach(spot -> grow(spot.service(), FAULTED_INSTANCES));

    spots.removeIf(spot -> options.baseline() && isMesh(spot));
    this.victims =
        drawn.stream().map(hit -> hit.stream().filter(spots::contains).toList()).toList();
    this.topology = options.baseline() ? withoutControl(whole) : whole;
    this.plan =
        new Plan(
            options,
            host,
            shape.hosts().size(),
            RunClock.now(),
            instances,
            topology.controlAddresses(),
            IntStream.range(0, shape.queues())
                .mapToObj(q -> topology.queue(q).bootstrap())
                .toList(),
            IntStream.range(0, shape.shards()).mapToObj(topology::shard).toList(),
            new TableSpread(workload).over(shape.shards()),
            spots.stream().filter(s -> s.kind() == Spot.Kind.ENGINES).map(this::address).toList(),
            rewinds(faults));
  }

  public Plan plan() {
    return plan;
  }

  public Topology topology() {
    return topology;
  }

  public List<Spot> spots() {
    return spots;
  }

  /** For each fault of the timeline, the processes that it may hit. */
  public List<List<Spot>> victims() {
    return victims;
  }

  /** Where the first of several machines gathers the findings of the others. */
  public InetSocketAddress gathering() {
    return new InetSocketAddress(shape.hosts().get(0), shape.firstPort() + PORT_GAP);
  }

  /**
   * The wrapper with which an instance declares where it runs. Machines go to three availability
   * zones in turn, as replicas do. On one machine nobody could sign for another.
   */
  public List<String> declaring(Spot spot) {
    if (shape.hosts().size() == 1 || shape.firstPort() == 0) {
      return List.of();
    }
    int port = spot.ports().get(0) + portsUsed.getOrDefault(spot.host(), 0);
    return List.of(
        "env",
        "PMESH_MACHINE=machine" + spot.host(),
        "PMESH_AVAILABILITY_ZONE=zone" + spot.host() % 3,
        "PMESH_PANEL_HOST=" + hostName(spot),
        "PMESH_PANEL_PORTS=" + port);
  }

  public String hostName(Spot spot) {
    return shape.hosts().get(spot.host());
  }

  /** One machine: queues share a Kafka cluster, and a faulted store has shards and standbys. */
  private static Shape fitting(Workload workload) {
    boolean storeFaults =
        workload.timeline(Fault.class).stream()
            .anyMatch(
                fault -> fault.role() == Fault.Role.STORE || fault.role() == Fault.Role.REGION);
    int shards = !hasTables(workload) ? 0 : storeFaults ? 2 : 1;
    return Shape.local(3, 1, workload.topics().isEmpty() ? 0 : 1, shards, storeFaults);
  }

  private Shape checked(Shape given) {
    if (given.roots() == 0
        || (given.queues() == 0 && !workload.topics().isEmpty())
        || (given.shards() == 0 && hasTables(workload))) {
      throw new WorkloadException(
          "the topology needs roots, and a queue and a shard for the workload");
    }
    if (!given.standby() && fitting(workload).standby()) {
      throw new WorkloadException(
          "the timeline faults a store, so the topology needs \"standby\": true");
    }
    return given;
  }

  private static boolean hasTables(Workload workload) {
    return !workload.tables().isEmpty() || !workload.warehouse().pools().isEmpty();
  }

  private static boolean isMesh(Spot spot) {
    return spot.kind() == Spot.Kind.CONTROL || spot.kind() == Spot.Kind.ENGINES;
  }

  private static Topology withoutControl(Topology whole) {
    List<Place> stores =
        whole.nodes().stream().filter(p -> p.kind() != Place.Kind.CONTROL).toList();
    return new Topology(whole.format(), whole.shape().withoutControl(), stores);
  }

  private Spot spot(Place place) {
    Spot.Kind kind =
        switch (place.kind()) {
          case CONTROL -> Spot.Kind.CONTROL;
          case BROKER -> Spot.Kind.BROKERS;
          case DATABASE -> Spot.Kind.DATABASES;
        };
    return new Spot(
        place.name(), kind, "", shape.hosts().indexOf(place.host()), place.ports(), place);
  }

  private void placeEngines() {
    boolean faulted =
        workload.timeline(Fault.class).stream().anyMatch(fault -> fault.role() == Fault.Role.QUERY);
    int least = (faulted ? FAULTED_INSTANCES : 1) * Plan.warehouseShards(shape.shards());
    int wanted = Math.max(least, shape.hosts().size() / HOSTS_AN_ENGINE);
    for (int i = 0; i < wanted && !workload.flows(Flow.Query.class).isEmpty(); i++) {
      place(Plan.engineName(i), Spot.Kind.ENGINES, "");
    }
  }

  private void grow(String service, int wanted) {
    for (int index = instanceCounts.getOrDefault(service, 0); index < wanted; index++) {
      Spot spot = place(Plan.Instance.name(service, index), Spot.Kind.SERVICES, service);
      instances.add(
          new Plan.Instance(service, index, spot.host(), hostName(spot), spot.ports().get(0)));
      instanceCounts.put(service, index + 1);
    }
  }

  private Spot place(String name, Spot.Kind kind, String service) {
    int host = nextHost();
    int port =
        shape.firstPort() == 0
            ? Ports.free()
            : shape.firstPort() + PORT_GAP + portsUsed.merge(host, 1, Integer::sum);
    Spot spot = new Spot(name, kind, service, host, List.of(port), null);
    spots.add(spot);
    return spot;
  }

  /** The next host in turn. If the cluster's nodes need at most two thirds, they keep theirs. */
  private int nextHost() {
    int hosts = shape.hosts().size();
    int nodes = (int) spots.stream().takeWhile(spot -> spot.place() != null).count();
    int taken = (int) spots.stream().limit(nodes).map(Spot::host).distinct().count();
    return 3 * taken <= 2 * hosts
        ? taken + (spots.size() - nodes) % (hosts - taken)
        : spots.size() % hosts;
  }

  private String address(Spot spot) {
    return hostName(spot) + ":" + spot.ports().get(0);
  }

  private List<Plan.Rewind> rewinds(List<Fault> faults) {
    List<Plan.Rewind> rewinds = new ArrayList<>();
    for (int i = 0; i < faults.size(); i++) {
      Fault fault = faults.get(i);
      for (Spot spot : fault.op() == Fault.Op.REWIND ? victims.get(i) : List.<Spot>of()) {
        Victims.consumers(workload, fault).stream()
            .filter(consumer -> consumer.service().equals(spot.service()))
            .forEach(
                c -> rewinds.add(new Plan.Rewind(spot.name(), c.name(), fault.at(), fault.by())));
      }
    }
    return rewinds;
  }
}
