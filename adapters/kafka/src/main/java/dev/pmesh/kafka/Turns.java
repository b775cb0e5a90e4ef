package dev.pmesh.kafka;

import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** When work of what age last had its turn. That tells whether a queue still moves. */
final class Turns {
  /** A second's turns are noted as one, so work may be waited for that much longer. */
  private record Second(long lastNanos, long oldestBornNanos) {
    Second with(Second other) {
      return new Second(
          Math.max(lastNanos, other.lastNanos), Math.min(oldestBornNanos, other.oldestBornNanos));
    }
  }

  /** Times count from here, so that they can be compared. */
  private final long origin = System.nanoTime();

  private final NavigableMap<Long, Second> seconds = new TreeMap<>();
  private final Duration memory;

  Turns(Duration memory) {
    this.memory = memory;
  }

  synchronized void note(long bornNanos, long turnNanos) {
    Second turn = new Second(turnNanos - origin, bornNanos - origin);
    seconds.merge(TimeUnit.NANOSECONDS.toSeconds(turn.lastNanos), turn, Second::with);
    seconds.headMap(seconds.lastKey() - memory.toSeconds()).clear();
  }

  /** Whether work of that birth, or an earlier one, has had a turn since that time. */
  synchronized boolean anyUpTo(long bornNanos, long sinceNanos) {
    return seconds.values().stream()
        .anyMatch(
            second ->
                second.oldestBornNanos <= bornNanos - origin
                    && second.lastNanos >= sinceNanos - origin);
  }
}
