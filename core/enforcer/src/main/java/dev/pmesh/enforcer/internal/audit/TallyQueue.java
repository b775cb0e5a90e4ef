package dev.pmesh.enforcer.internal.audit;

import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.audit.BatchLimits;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.audit.TallyCodec;
import dev.pmesh.protocol.audit.TallySum;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.Counts;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends tallies one at a time, each until it is stored. Those that arrive meanwhile are added up,
 * so an outage of any length costs bounded memory and loses no count.
 */
final class TallyQueue {
  private static final Logger LOG = LoggerFactory.getLogger(TallyQueue.class);
  private static final int MAX_FLOWS = 8192;

  /**
   * Nobody waits for counts, so a cell that is only slow should not cost every enforcer handshakes.
   */
  private static final int FAILURES_BEFORE_CONNECTING = 3;

  private final AuditEnvironment environment;
  private final Courier courier;
  private final Incarnation incarnation;

  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private final CompletableFuture<Void> firstStored = new CompletableFuture<>();
  private @Nullable TallySum waiting;
  private @Nullable Tally latest;
  private @Nullable Runnable cancelPause;
  private boolean sending;
  private boolean answersRollCall;
  private boolean closed;

  TallyQueue(AuditEnvironment environment, Courier courier, Incarnation incarnation) {
    this.environment = environment;
    this.courier = courier;
    this.incarnation = incarnation;
  }

  synchronized void report(Tally tally) {
    if (closed) {
      return;
    }
    answersRollCall |= latest != null && tally.rollCall() > latest.rollCall();
    // An empty tally at the end of this one, which is all that close needs.
    latest =
        new Tally(
            tally.toMillis(),
            tally.toMillis(),
            tally.policyVersion(),
            List.of(),
            0,
            Map.of(),
            tally.rollCall());
    if (waiting == null) {
      waiting = new TallySum(MAX_FLOWS);
    }
    waiting.add(tally);
    if (!sending) {
      sending = true;
      environment.runAside(this::sendNext);
    } else if (answersRollCall) {
      endPause();
    }
  }

  /** That of the counts, which is not that of the records. */
  long incarnation() {
    return incarnation.id();
  }

  /** Completes once the audit has some counts of this writer, and so would miss later ones. */
  CompletableFuture<Void> firstStored() {
    return firstStored.copy();
  }

  /** Marks the end of the counts, so that the silence after it is not taken for a gap. */
  synchronized CompletableFuture<Void> close() {
    if (latest == null) {
      drained.complete(null);
    } else {
      report(latest);
    }
    closed = true;
    endPause();
    return drained;
  }

  private synchronized void pause() {
    long nanos = closed || answersRollCall ? 0 : environment.countsPauseNanos();
    cancelPause = environment.schedule(this::endPause, nanos);
  }

  private synchronized void endPause() {
    if (cancelPause != null) {
      cancelPause.run();
      cancelPause = null;
      environment.runAside(this::sendNext);
    }
  }

  private void sendNext() {
    TallySum sum;
    boolean last;
    synchronized (this) {
      sum = waiting;
      last = closed;
      waiting = null;
      answersRollCall = false;
      sending = sum != null;
    }
    if (sum != null) {
      Counts.Builder counts = encode(sum.total()).toBuilder().setLast(last);
      send(numbered(incarnation, counts), last ? FAILURES_BEFORE_CONNECTING : 0);
    } else if (last) {
      drained.complete(null);
    }
  }

  private static AppendRequest numbered(Incarnation ids, Counts.Builder counts) {
    Batch.Builder batch = Batch.newBuilder().setTimeMillis(counts.getToMillis());
    return ids.number(batch.setTally(counts.build().toByteString()), 1);
  }

  /** Flows that cannot be encoded go as uncounted, which shows as a gap. */
  private static Counts encode(Tally tally) {
    try {
      return TallyCodec.encode(tally, BatchLimits.MAX_BYTES / 2);
    } catch (RuntimeException e) {
      LOG.warn("Reporting flows as uncounted, since they cannot be encoded", e);
      TallySum flowless = new TallySum(0);
      flowless.add(tally);
      return TallyCodec.encode(flowless.total(), BatchLimits.MAX_BYTES / 2);
    }
  }

  private void send(AppendRequest request, int failures) {
    try {
      deliver(request, failures);
    } catch (RuntimeException e) {
      LOG.debug("Could not send the counts", e);
      retry(request, failures + 1);
    }
  }

  private void deliver(AppendRequest request, int failures) {
    List<Cell> cells =
        failures < FAILURES_BEFORE_CONNECTING ? environment.cellsForCounts() : environment.cells();
    var unused =
        courier
            .deliver(request, () -> cells, environment.nanos() + EventQueue.TIMEOUT_NANOS)
            .whenComplete(
                (done, failure) -> {
                  if (failure == null) {
                    firstStored.complete(null);
                    pause();
                  } else {
                    retry(request, cells.isEmpty() ? failures : failures + 1);
                  }
                });
  }

  private synchronized void retry(AppendRequest request, int failures) {
    if (!closed) {
      environment.schedule(() -> send(request, failures), Delivery.SLOW_NANOS);
    } else if (failures < FAILURES_BEFORE_CONNECTING) {
      environment.schedule(() -> send(request, FAILURES_BEFORE_CONNECTING), 0);
    } else {
      drained.complete(null);
    }
  }
}
