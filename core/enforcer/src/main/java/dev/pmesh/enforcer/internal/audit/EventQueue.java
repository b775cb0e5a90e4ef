package dev.pmesh.enforcer.internal.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.BatchLimits;
import dev.pmesh.protocol.audit.EventEncoder;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gathers events into batches: alone when it is quiet, by the thousand in a storm. */
final class EventQueue {
  static final int CAPACITY = 32_768;
  static final long TIMEOUT_NANOS = BatchLimits.CONFIRM_NANOS;

  /** Small batches get few places, so that a large fleet cannot flood its cell with them. */
  private static final int SMALL_WINDOW = 2;

  private static final int LARGE_WINDOW = 8;
  private static final int LARGE_BATCH = 512;

  /** On slow disks the small window alone would add a third sync to a record's wait. */
  private static final long PACE_NANOS = MILLISECONDS.toNanos(3);

  /** A cell that answers this slowly is helped by fewer batches, not by more. */
  private static final long CONGESTED_NANOS = MILLISECONDS.toNanos(100);

  private record Waiter(AuditEvent event, long deadlineNanos, CompletableFuture<AuditId> id) {}

  private final AuditEnvironment environment;
  private final Courier courier;
  private final Incarnation incarnation;

  private final Queue<Waiter> queue = new ArrayDeque<>();
  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private int unsettled;
  private int batchesInFlight;
  private long sentNanos;
  private boolean congested;
  private boolean pumping;
  private boolean pacing;
  private boolean closed;

  EventQueue(AuditEnvironment environment, Courier courier, Incarnation incarnation) {
    this.environment = environment;
    this.courier = courier;
    this.incarnation = incarnation;
  }

  CompletableFuture<AuditId> append(AuditEvent event) {
    return add(event, true);
  }

  CompletableFuture<AuditId> gather(AuditEvent event) {
    return add(event, false);
  }

  synchronized void flush() {
    wake();
  }

  private CompletableFuture<AuditId> add(AuditEvent event, boolean urgent) {
    Waiter waiter =
        new Waiter(event, environment.nanos() + TIMEOUT_NANOS, new CompletableFuture<>());
    synchronized (this) {
      if (closed || unsettled >= CAPACITY) {
        return CompletableFuture.failedFuture(
            new AuditUnavailableException("the audit queue is " + (closed ? "closed" : "full")));
      }
      unsettled++;
      queue.add(waiter);
      if (urgent) {
        wake();
      }
    }
    return waiter.id;
  }

  /** Takes no more events. The result completes when every earlier one is settled. */
  synchronized CompletableFuture<Void> close() {
    closed = true;
    wake();
    if (unsettled == 0) {
      drained.complete(null);
    }
    return drained;
  }

  private boolean maySend() {
    if (queue.isEmpty() || batchesInFlight >= LARGE_WINDOW) {
      return false;
    }
    return batchesInFlight < SMALL_WINDOW
        || queue.size() >= LARGE_BATCH
        || (!congested && environment.nanos() - sentNanos >= PACE_NANOS);
  }

  private void wake() {
    if (pumping) {
      return;
    }
    if (maySend()) {
      pumping = true;
      environment.schedule(this::pump, 0);
    } else if (!queue.isEmpty() && !pacing && !congested && batchesInFlight < LARGE_WINDOW) {
      // Or the blocks that one request meets together would wait for its first to be stored.
      pacing = true;
      environment.schedule(this::endPace, sentNanos + PACE_NANOS - environment.nanos());
    }
  }

  private synchronized void endPace() {
    pacing = false;
    wake();
  }

  /** Sends one batch. Encoding happens outside the lock, so it never holds up a caller. */
  private void pump() {
    List<Waiter> taken = new ArrayList<>();
    synchronized (this) {
      while (!queue.isEmpty() && taken.size() < BatchLimits.MAX_EVENTS) {
        taken.add(queue.remove());
      }
    }
    for (int from = 0; from < taken.size(); ) {
      from += sendSome(taken.subList(from, taken.size()));
    }
    synchronized (this) {
      pumping = false;
      wake();
    }
  }

  /** Sends as many as fit in a batch, and says how many that was. */
  private int sendSome(List<Waiter> waiters) {
    EventEncoder encoder = new EventEncoder();
    int count = 0;
    try {
      for (; count < waiters.size() && encoder.bytes() < BatchLimits.TARGET_BYTES; count++) {
        encoder.add(waiters.get(count).event);
      }
    } catch (RuntimeException e) {
      // One that cannot be encoded fails alone.
      return count > 0 ? sendSome(waiters.subList(0, count)) : fail(waiters.subList(0, 1), e);
    }
    if (encoder.bytes() > BatchLimits.MAX_BYTES && count > 1) {
      // The last event is huge. It must not take the others down with it.
      return sendSome(waiters.subList(0, count - 1));
    }
    List<Waiter> sent = waiters.subList(0, count);
    try {
      Batch.Builder batch =
          Batch.newBuilder().setTimeMillis(environment.millis()).setEvents(encoder.finish());
      if (batch.getEvents().size() > BatchLimits.MAX_BYTES) {
        return fail(sent, new AuditUnavailableException("the record is over 1 MiB"));
      }
      AppendRequest request = incarnation.number(batch, count);
      long deadlineNanos = sent.get(0).deadlineNanos;
      follow(sent, request.getBatch(), courier.deliver(request, environment::cells, deadlineNanos));
      return count;
    } catch (RuntimeException e) {
      return fail(sent, e);
    }
  }

  private int fail(List<Waiter> waiters, Exception cause) {
    follow(waiters, Batch.getDefaultInstance(), CompletableFuture.failedFuture(cause));
    return waiters.size();
  }

  private void follow(List<Waiter> sent, Batch batch, CompletableFuture<?> delivery) {
    synchronized (this) {
      batchesInFlight++;
      sentNanos = environment.nanos();
    }
    var unused =
        delivery
            // Not on the thread that brought the answer, since callers' dependents may block.
            .whenComplete(
            (done, failure) -> environment.runAside(() -> settle(sent, batch, failure)));
  }

  private void settle(List<Waiter> waiters, Batch batch, @Nullable Throwable failure) {
    boolean last;
    synchronized (this) {
      batchesInFlight--;
      long appendedNanos = waiters.get(waiters.size() - 1).deadlineNanos - TIMEOUT_NANOS;
      congested = environment.nanos() - appendedNanos > CONGESTED_NANOS;
      unsettled -= waiters.size();
      last = closed && unsettled == 0;
      wake();
    }
    long sequence = batch.getFirstSequence();
    for (Waiter waiter : waiters) {
      if (failure == null) {
        waiter.id.complete(new AuditId(batch.getIncarnation(), sequence++));
      } else {
        waiter.id.completeExceptionally(failure);
      }
    }
    if (last) {
      drained.complete(null);
    }
  }
}
