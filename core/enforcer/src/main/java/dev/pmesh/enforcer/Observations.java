package dev.pmesh.enforcer;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Audits what is let through though it is forbidden or untraced. One record stands for a flow for a
 * minute, so only its first transfer waits. See journal/observing.md.
 */
final class Observations {
  private static final long STANDS_NANOS = AuditEvent.OBSERVATION_STANDS.toNanos();
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final int MAX_FLOWS = 8192;

  /** All that a record says, but for its request. */
  record Flow(
      Label label,
      String source,
      String destination,
      String rule,
      long version,
      List<AuditEvent.Entry> trail) {}

  /** Not a future, which would give the label of the request that began it to all who wait. */
  private final class Write {
    final long beganNanos = clock.getAsLong();
    final CountDownLatch ended = new CountDownLatch(1);
    final AtomicBoolean renewing = new AtomicBoolean();
    volatile boolean durable;

    long ageNanos() {
      return clock.getAsLong() - beganNanos;
    }
  }

  private final Map<Flow, Write> writes = new ConcurrentHashMap<>();
  private final Function<AuditEvent, CompletableFuture<?>> audit;
  private final LongSupplier clock;

  Observations(Function<AuditEvent, CompletableFuture<?>> audit, LongSupplier clock) {
    this.audit = audit;
    this.clock = clock;
  }

  /** Waits until a durable record stands for the flow. False if the audit cannot take one. */
  boolean record(Flow flow, Supplier<String> reference) {
    Write write = writes.get(flow);
    if (write == null || write.ageNanos() > STANDS_NANOS) {
      write = begin(flow, reference);
    } else if (write.ageNanos() > STANDS_NANOS / 2 && write.renewing.compareAndSet(false, true)) {
      send(flow, reference.get(), new Write());
    }
    return write.durable
        || (!servesTheAudit()
            && Uninterruptibles.awaitUninterruptibly(
                write.ended, PATIENCE.minusNanos(write.ageNanos()))
            && write.durable);
  }

  /** Such a thread comes here if it logs, and would wait for itself. */
  private static boolean servesTheAudit() {
    String thread = Thread.currentThread().getName();
    return thread.startsWith("pmesh-audit") || thread.startsWith("pmesh-lease");
  }

  private Write begin(Flow flow, Supplier<String> reference) {
    if (writes.size() >= MAX_FLOWS) {
      writes.clear();
    }
    Write own = new Write();
    Write first =
        writes.merge(flow, own, (old, fresh) -> old.ageNanos() > STANDS_NANOS ? fresh : old);
    if (first == own) {
      send(flow, reference.get(), own);
    }
    return first;
  }

  private void send(Flow flow, String reference, Write write) {
    var event =
        new AuditEvent(
            AuditEvent.Kind.OBSERVED,
            flow.label,
            flow.source,
            flow.destination,
            flow.rule,
            flow.version,
            reference,
            flow.trail,
            1);
    var unused =
        audit
            .apply(event)
            .whenComplete(
                (id, failure) -> {
                  write.durable = failure == null;
                  if (failure == null) {
                    writes.put(flow, write);
                  } else {
                    writes.remove(flow, write);
                  }
                  write.ended.countDown();
                });
  }
}
