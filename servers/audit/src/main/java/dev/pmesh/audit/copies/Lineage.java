package dev.pmesh.audit.copies;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The recorded flows as a graph. Labels name no sources, so it tells where data may have gone, and
 * not that it did: whatever leaves a service with a label that covers the data's may hold the data.
 */
public final class Lineage {
  private final ListMultimap<String, FlowCount> leaving = ArrayListMultimap.create();
  private final Policy declassifiers;
  private final Function<String, Kind> kinds;
  private final Map<String, Label> corrected;

  /**
   * Indexes the flows that took place.
   *
   * @param declassifiers the policy whose declassifiers may take a gained category off again
   * @param corrected as in {@link Evidence}
   */
  public Lineage(
      List<FlowCount> flows,
      Policy declassifiers,
      Function<String, Kind> kinds,
      Map<String, Label> corrected) {
    this.corrected = corrected;
    this.declassifiers = declassifiers;
    this.kinds = kinds;
    for (FlowCount flow : flows) {
      if (flow.outcome().tookPlace()) {
        index(flow.source(), flow);
        flow.through().forEach(name -> index(name, flow));
      }
    }
  }

  private void index(String name, FlowCount flow) {
    Qualifier.spellings(name).forEach(spelling -> leaving.put(spelling, flow));
  }

  /** Begins to follow data that lacks one {@linkplain Label#parts part} of its label. */
  public Spread spread(Label lacking) {
    return new Spread(lacking);
  }

  private record Arrival(String place, Label label) {}

  /** Where some data may have gone without a part of its label. */
  public final class Spread {
    private final Label lacking;
    private final Set<FlowCount> carriers = new LinkedHashSet<>();
    private final Map<String, List<FlowCount>> untouched = new HashMap<>();
    private final Map<String, List<Label>> arrived = new HashMap<>();

    /** For each place that the data came to, the one from which it first did. */
    private final Map<String, String> from = new HashMap<>();

    private final Set<String> reached = new LinkedHashSet<>();

    /**
     * Data can have the part by chance, from something else that its request held. That is as good
     * as its own, except in these tables, where a correction may have taken it off.
     */
    private final Set<String> lowered;

    private final Set<String> starts = new LinkedHashSet<>();

    private Spread(Label lacking) {
      this.lacking = lacking;
      this.lowered =
          Set.copyOf(Maps.filterValues(corrected, label -> label.covers(lacking)).keySet());
    }

    /** Adds all that left these sources. */
    public void addSources(List<String> sources) {
      follow(
          sources.stream()
              .flatMap(this::named)
              .map(source -> new Arrival(source, Label.PUBLIC))
              .toList());
    }

    private Stream<String> named(String entry) {
      return entry.endsWith(Names.STAR)
          ? leaving.keySet().stream().filter(name -> Names.standsFor(entry, name))
          : Stream.of(entry);
    }

    /** Adds what a service had under a label. */
    public void addHeld(String service, Label label) {
      follow(List.of(new Arrival(service, label)));
    }

    /** The flows that may have carried the data. */
    public Set<FlowCount> carriers() {
      return carriers;
    }

    /** The places that may have got it without the part, nearest first. */
    Set<String> reached() {
      return reached;
    }

    /** One way from a source to a place that was reached, with both ends. */
    List<String> pathTo(String place) {
      List<String> path = new ArrayList<>(List.of(place));
      do {
        path.add(0, from.get(path.get(0)));
      } while (!starts.contains(path.get(0)));
      return path;
    }

    private void follow(List<Arrival> first) {
      first.forEach(arrival -> starts.add(arrival.place));
      Queue<Arrival> queue = new ArrayDeque<>(first);
      for (Arrival at = queue.poll(); at != null; at = queue.poll()) {
        for (FlowCount flow : take(at)) {
          if (!flow.label().covers(lacking)) {
            carriers.add(flow);
          }
          pass(flow, at.place, queue);
        }
      }
    }

    /** The flows from a place that can hold what arrived, and that nothing earlier has taken. */
    private List<FlowCount> take(Arrival at) {
      List<Label> earlier = arrived.computeIfAbsent(at.place, place -> new ArrayList<>());
      if (earlier.stream().anyMatch(at.label::covers)) {
        return List.of();
      }
      earlier.add(at.label);
      List<FlowCount> taken = new ArrayList<>();
      List<FlowCount> left = new ArrayList<>();
      for (FlowCount flow : untouched.getOrDefault(at.place, leaving.get(at.place))) {
        if (!flow.label().covers(lacking) || !lowered.isEmpty()) {
          (flow.label().covers(at.label) ? taken : left).add(flow);
        }
      }
      untouched.put(at.place, left);
      return taken;
    }

    private void pass(FlowCount flow, String place, Queue<Arrival> queue) {
      String to = flow.destination();
      boolean covered = flow.label().covers(lacking) && !lowered.contains(to);
      Label least = covered ? lacking : Label.PUBLIC;
      if (flow.outcome() == FlowCount.Outcome.DECLASSIFIED) {
        // Its rule may have been another then, so the result may have had any label.
        if (declassifiers
            .declassifier(to)
            .map(d -> d.apply(lacking).covers(lacking))
            .orElse(true)) {
          queue.add(new Arrival(place, least));
        }
        return;
      }
      Kind kind = kinds.apply(to);
      if (kind != Kind.SINK) {
        from.putIfAbsent(to, place);
        if (!covered) {
          reached.add(to);
        }
        // A stored label may have been corrected since, and a new source covers the whole store.
        queue.add(new Arrival(to, kind.isStore() ? least : flow.label()));
      }
    }
  }
}
