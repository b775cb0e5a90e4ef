package dev.pmesh.enforcer.internal.audit;

import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.audit.Tally;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Every decision of the audit's writing side: batching, the quorum, retries and the choice of cell.
 * It has no thread, clock or socket of its own, so a simulation can drive it.
 */
public final class AuditWriter implements AuditSink {
  private final EventQueue events;
  private final TallyQueue tallies;
  private final Incarnation incarnation;

  /** Writes as {@code service}, under incarnations drawn from {@code random}. */
  public AuditWriter(String service, RandomGenerator random, AuditEnvironment environment) {
    Courier courier = new Courier(environment);
    // Separate ids keep each kind's runs unbroken, which keeps repair and flow queries small.
    incarnation = new Incarnation(service, random.nextLong());
    events = new EventQueue(environment, courier, incarnation);
    tallies = new TallyQueue(environment, courier, new Incarnation(service, random.nextLong()));
  }

  /** The incarnation in the ids of all its records. */
  public long incarnation() {
    return incarnation.id();
  }

  @Override
  public CompletableFuture<AuditId> append(AuditEvent event) {
    return events.append(event);
  }

  @Override
  public CompletableFuture<AuditId> gather(AuditEvent event) {
    return events.gather(event);
  }

  @Override
  public void flush() {
    events.flush();
  }

  @Override
  public void report(Tally tally) {
    tallies.report(tally);
  }

  TallyQueue tallies() {
    return tallies;
  }

  /** Takes nothing more. The result completes when all that came before is stored or has failed. */
  public CompletableFuture<Void> drain() {
    return CompletableFuture.allOf(events.close(), tallies.close());
  }

  @Override
  public void close() {
    var unused = drain();
  }
}
