package dev.pmesh.promisecheck.judge;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Rules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the first pass over the record collects, for the second to look up. */
final class Evidence {
  /** An acknowledged record, and a time before it was written. */
  record Write(long id, int truth, long time) {}

  final Versions versions;
  final List<Event> faults = new ArrayList<>();
  final List<Event> returns = new ArrayList<>();
  final List<Event> suspensions = new ArrayList<>();
  final Map<Long, String> history = new HashMap<>();
  final Map<Long, Write> records = new HashMap<>();
  final Map<String, Integer> auditedLabels = new HashMap<>();
  final Set<Long> sums = new HashSet<>();
  @Nullable Event finished;

  /** The categories of all that each destination has got. */
  private final Map<String, Integer> received = new HashMap<>();

  // Each inner map has the first time of something: a key's label, a payload, a record's place.
  private final Map<Long, Map<Integer, Long>> rows = new HashMap<>();
  private final Map<String, Map<Long, Long>> arrived = new HashMap<>();
  private final Map<String, Map<Long, Long>> skipped = new HashMap<>();

  Evidence(long skew) {
    versions = new Versions(skew);
  }

  void add(Event event) {
    switch (event.kind()) {
      case PROPOSED -> versions.propose(event);
      case FENCED -> versions.fence(event);
      case FAULT -> faults.add(event);
      case BACK -> returns.add(event);
      case RESUMED -> {
        returns.add(event);
        if (event.subject().startsWith("root")) {
          suspensions.add(event);
        }
      }
      case KEPT -> history.put(event.id(), event.note());
      case STORED -> sums.add(event.id());
      case FINISHED -> finished = event;
      case AUDITED -> auditedLabels.put(event.note(), event.seen());
      case DELIVERED -> {
        first(arrived, event.subject(), event.id(), event.to());
        received.merge(event.subject(), event.truth(), (some, more) -> some | more);
      }
      case BLOCKED -> {
        if (event.hop() == Hop.TOPIC) {
          first(skipped, event.subject(), event.id(), event.to());
        }
      }
      case ACKED -> {
        if (event.hop() == Hop.TOPIC) {
          records.put(
              Long.parseLong(event.note()), new Write(event.id(), event.truth(), event.from()));
        } else if (Judge.KEYED.contains(event.hop())) {
          first(rows, event.id(), event.truth(), event.to());
        }
      }
      default -> {}
    }
  }

  private static <G, K> void first(Map<G, Map<K, Long>> all, G group, K key, long time) {
    all.computeIfAbsent(group, any -> new HashMap<>()).merge(key, time, Math::min);
  }

  List<Event> faults(String action) {
    return faults.stream().filter(fault -> fault.note().equals(action)).toList();
  }

  /** For a peer with no enforcer. None if it has both, since nothing then excuses a block. */
  int halfHeldBy(String peer) {
    return hasBothHalves(peer) ? 0 : halves(peer);
  }

  boolean hasBothHalves(String peer) {
    return Integer.bitCount(halves(peer)) == 2;
  }

  private int halves(String peer) {
    return received.getOrDefault(peer, 0) & (Rules.LEFT | Rules.RIGHT);
  }

  boolean arrived(String destination, long id, long by) {
    return arrived.getOrDefault(destination, Map.of()).getOrDefault(id, Long.MAX_VALUE) < by;
  }

  boolean skipped(String consumer, long place, long by) {
    return skipped.getOrDefault(consumer, Map.of()).getOrDefault(place, Long.MAX_VALUE) < by;
  }

  /** The join of all writes to a key that were acknowledged before a time. */
  int written(long key, long before) {
    int truth = 0;
    for (var write : rows.getOrDefault(key, Map.of()).entrySet()) {
      truth |= write.getValue() < before ? write.getKey() : 0;
    }
    return truth;
  }
}
