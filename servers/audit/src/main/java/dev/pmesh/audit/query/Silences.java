package dev.pmesh.audit.query;

import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.LastReports;
import dev.pmesh.audit.store.Segment;
import dev.pmesh.protocol.audit.wire.LastReportsReply;
import dev.pmesh.protocol.audit.wire.LastReportsRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells which enforcers a warden has stopped hearing of. It reads each older segment only once. */
public final class Silences {
  private final LastReports known;
  private final BatchStore store;
  private final Set<Segment> unread;

  /** Call it once the store is open. What is committed from then on needs no reading. */
  public Silences(BatchStore store) {
    this.store = store;
    known = store.lastReports();
    unread = new HashSet<>(store.segments());
  }

  /** Answers, unless reading the older segments has used up the time. */
  public synchronized LastReportsReply answer(LastReportsRequest request, Duration budget) {
    long startNanos = System.nanoTime();
    for (Segment segment : unread.isEmpty() ? List.<Segment>of() : store.segments()) {
      if (unread.contains(segment)) {
        FlowScan.lastReports(segment).forEach(known::note);
        unread.remove(segment);
        if (System.nanoTime() - startNanos >= budget.toNanos()) {
          return LastReportsReply.newBuilder().setUnready(true).build();
        }
      }
    }
    unread.clear();
    return LastReportsReply.newBuilder()
        .addAllReports(known.silentSince(request.getBeforeMillis()))
        .addAllReports(known.of(request.getOfList()))
        .build();
  }
}
