package dev.pmesh.testkit;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.audit.Tally;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An audit in memory that can fail or stall. All enforcers of a test share it. */
final class MemoryAudit implements AuditSink {
  private final List<AuditEvent> events = new ArrayList<>();
  private final List<Tally> tallies = new ArrayList<>();
  private volatile CompletableFuture<Boolean> disk = CompletableFuture.completedFuture(true);

  void fail() {
    disk = CompletableFuture.failedFuture(new IOException("the test failed the audit"));
  }

  void stall() {
    disk = new CompletableFuture<>();
  }

  void restore() {
    CompletableFuture<Boolean> stalled = disk;
    disk = CompletableFuture.completedFuture(true);
    stalled.complete(true);
  }

  @Override
  public CompletableFuture<AuditId> append(AuditEvent event) {
    // In no zone, or the caller would gain the label of whatever code made the disk's future.
    try (Scope none = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
      return disk.thenApply(ready -> store(event));
    }
  }

  private synchronized AuditId store(AuditEvent event) {
    events.add(event);
    return new AuditId(1, events.size() - 1);
  }

  @Override
  public synchronized void report(Tally tally) {
    tallies.add(tally);
  }

  synchronized List<AuditEvent> events() {
    return List.copyOf(events);
  }

  synchronized Optional<AuditEvent> event(AuditId id) {
    return id.incarnation() == 1 && id.sequence() >= 0 && id.sequence() < events.size()
        ? Optional.of(events.get((int) id.sequence()))
        : Optional.empty();
  }

  synchronized List<Tally> tallies() {
    return List.copyOf(tallies);
  }

  @Override
  public void close() {
    // The records outlive each enforcer.
  }
}
