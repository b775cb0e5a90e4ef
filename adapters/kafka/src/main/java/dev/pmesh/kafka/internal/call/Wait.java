package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.policy.Label;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The consumer's thread waiting for one call. Time makes it complain, and never makes it commit.
 */
final class Wait {
  private static final Logger LOG = LoggerFactory.getLogger(Wait.class);
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long FIRST_LOOK_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  private final Terms terms;
  private final Boundary boundary;
  private final String partition;
  private final long offset;
  private volatile @Nullable Thread waiter;
  private OptionalLong sinceNanos = OptionalLong.empty();
  private long reports;

  Wait(Terms terms, Boundary boundary, String partition, long offset) {
    this.terms = terms;
    this.boundary = boundary;
    this.partition = partition;
    this.offset = offset;
  }

  /**
   * @param awaited says what work is left, for the report
   * @throws Lost if the consumer is closing and has waited long enough
   */
  void until(BooleanSupplier done, Supplier<Optional<String>> awaited) {
    if (!tryUntil(done, awaited)) {
      throw new Lost(
          new KafkaException("the consumer was closed before the handler's work had ended"));
    }
  }

  /** Nobody tells when a task ends, so this keeps looking. */
  boolean tryUntil(BooleanSupplier done, Supplier<Optional<String>> awaited) {
    waiter = Thread.currentThread();
    try {
      for (long nanos = FIRST_LOOK_NANOS; !done.getAsBoolean(); nanos += nanos / 2) {
        reportIfLate(System.nanoTime(), awaited);
        if (reports > 0 && terms.isClosing()) {
          return false;
        }
        nanos = Math.min(nanos, LOOK_NANOS);
        LockSupport.parkNanos(nanos);
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptException("while a call waited for its work");
        }
      }
      return true;
    } finally {
      waiter = null;
    }
  }

  void wake() {
    LockSupport.unpark(waiter);
  }

  void reportIfLate(long nowNanos, Supplier<Optional<String>> awaited) {
    if (sinceNanos.isEmpty()) {
      sinceNanos = OptionalLong.of(nowNanos);
    }
    long nanos = nowNanos - sinceNanos.getAsLong();
    if (nanos / terms.patienceNanos > reports) {
      reports = nanos / terms.patienceNanos;
      awaited.get().ifPresent(work -> report(TimeUnit.NANOSECONDS.toSeconds(nanos), work));
    }
  }

  /** Outside the call's zone, whose label could keep the line from the log. */
  private void report(long seconds, String work) {
    try (Scope scope = boundary.open(Label.PUBLIC, partition).bind()) {
      LOG.error(
          "{}@{} is not committed, and has waited {} s for {}. End that work or, if it is meant to"
              + " outlive its input, start it inside Zones.detach",
          partition,
          offset,
          seconds,
          work);
    }
  }
}
