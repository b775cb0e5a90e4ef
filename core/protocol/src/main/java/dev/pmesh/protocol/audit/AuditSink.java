package dev.pmesh.protocol.audit;

import java.util.concurrent.CompletableFuture;

/** Where an enforcer sends its audit. */
public interface AuditSink extends AutoCloseable {
  /**
   * Records an event without blocking. The result completes once the record is on two disks, and
   * fails if the queue is full or no cell stored it in time. It may complete on a network thread,
   * so dependent actions must not block.
   */
  CompletableFuture<AuditId> append(AuditEvent event);

  /**
   * As {@link #append}, but the event need not be sent before {@link #flush}, so that those in
   * between can share its batch.
   */
  default CompletableFuture<AuditId> gather(AuditEvent event) {
    return append(event);
  }

  /** Sends what was gathered, without blocking. */
  default void flush() {}

  /** Sends counts without blocking. They are kept and sent again while the audit is unreachable. */
  void report(Tally tally);

  /** Sends what is queued, for a short while, and fails the rest. */
  @Override
  void close();
}
