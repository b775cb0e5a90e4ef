package dev.pmesh.checker;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The counts, traffic and examples of a judge at work. */
final class Tally {
  private final class Place {
    final long[] byCategory = new long[rules.categories().size()];
    long delivered;
    long blocked;

    Traffic traffic() {
      Map<String, Long> categories = new TreeMap<>();
      for (int index = 0; index < byCategory.length; index++) {
        if (byCategory[index] > 0) {
          categories.put(rules.categories().get(index), byCategory[index]);
        }
      }
      return new Traffic(delivered, blocked, categories);
    }
  }

  final OffsetTally acknowledged = new OffsetTally();
  final OffsetTally consumed = new OffsetTally();

  private final Rulebook rules;
  private final Map<Count, Long> counts = new EnumMap<>(Count.class);
  private final Map<Count, List<String>> examples = new EnumMap<>(Count.class);
  private final Map<String, Place> places = new HashMap<>();

  Tally(Rulebook rules) {
    this.rules = rules;
  }

  void count(Count what) {
    counts.merge(what, 1L, Long::sum);
  }

  void flag(Count what, Supplier<String> example) {
    count(what);
    List<String> kept = examples.computeIfAbsent(what, unused -> new ArrayList<>());
    if (kept.size() < Findings.MAX_EXAMPLES) {
      kept.add(example.get());
    }
  }

  void delivered(String destination, Provenance payload) {
    count(Count.DELIVERIES);
    if (!rules.carriers().contains(destination)) {
      Place place = place(destination);
      place.delivered++;
      for (int index = payload.next(0); index >= 0; index = payload.next(index + 1)) {
        place.byCategory[index]++;
      }
    }
  }

  void blocked(String destination) {
    count(Count.BLOCKS);
    if (!rules.carriers().contains(destination)) {
      place(destination).blocked++;
    }
  }

  Findings findings() {
    Map<String, Traffic> traffic = new TreeMap<>();
    places.forEach((name, place) -> traffic.put(name, place.traffic()));
    return new Findings(
        counts, traffic, examples, acknowledged.result(), consumed.result(), Map.of());
  }

  private Place place(String destination) {
    return places.computeIfAbsent(destination, unused -> new Place());
  }
}
