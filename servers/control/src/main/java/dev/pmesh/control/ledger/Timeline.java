package dev.pmesh.control.ledger;

import dev.pmesh.protocol.wire.Age;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * When this root applied its latest editions. It is no part of the state that the roots agree on.
 */
final class Timeline {
  private static final int KEPT = 4_096;
  private static final int TOLD = 32;

  private record Applied(long edition, long nanos) {}

  private final Deque<Applied> newestFirst = new ArrayDeque<>();

  void note(long edition) {
    if (newestFirst.isEmpty() || newestFirst.getFirst().edition != edition) {
      newestFirst.addFirst(new Applied(edition, System.nanoTime()));
    }
    if (newestFirst.size() > KEPT) {
      newestFirst.removeLast();
    }
  }

  List<Age> olderThan(long nanos) {
    long now = System.nanoTime();
    return newestFirst.stream()
        .filter(applied -> now - applied.nanos >= nanos)
        .limit(TOLD)
        .map(
            applied ->
                Age.newBuilder().setEdition(applied.edition).setNanos(now - applied.nanos).build())
        .toList();
  }
}
