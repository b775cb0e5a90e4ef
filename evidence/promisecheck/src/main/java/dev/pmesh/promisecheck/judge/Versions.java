package dev.pmesh.promisecheck.judge;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Rules;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which policies an enforcer may use when. One may be in use from the moment the admin proposes it
 * until the admin hears that the next is fenced.
 */
final class Versions {
  private final NavigableMap<Long, Rules> proposed = new TreeMap<>();
  private final NavigableMap<Long, Event> fenced = new TreeMap<>();
  private final long skew;

  Versions(long skew) {
    this.skew = skew;
  }

  void propose(Event change) {
    proposed.put(change.from(), new Rules(change.truth()));
  }

  void fence(Event change) {
    fenced.put(change.to(), change);
  }

  Collection<Event> acknowledged() {
    return fenced.values();
  }

  /** Whether the admin heard of a tightening in this span. */
  boolean tightenedDuring(long from, long to) {
    return fenced.subMap(from, to).values().stream().anyMatch(Versions::tightens);
  }

  static boolean tightens(Event change) {
    return change.subject().equals("tightening");
  }

  /** Whether some policy that was usable in the span gives this verdict. */
  boolean may(boolean allow, int label, String destination, long from, long to) {
    var newest = fenced.floorEntry(from - skew);
    long first = newest == null ? Long.MIN_VALUE : newest.getValue().from();
    for (Rules rules : proposed.subMap(first, true, Math.max(first, to + skew), true).values()) {
      if (rules.allows(label, destination) == allow) {
        return true;
      }
    }
    return false;
  }

  String lastFence(long time) {
    var newest = fenced.floorEntry(time);
    return newest == null
        ? "before any fence"
        : (time - newest.getKey()) / 1000.0
            + " ms after version "
            + newest.getValue().note()
            + " was acknowledged";
  }
}
