package dev.pmesh.enforcer.internal.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pmesh.enforcer.link.WardenLink;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.tls.Credentials;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes an enforcer's audit to the wardens. It owns no thread, and connects on first use. */
public final class AuditClient implements AuditSink {
  private static final int CLOSE_SECONDS = 2;
  private static final int SIGN_IN_SECONDS = 2;

  private final NetworkEnvironment environment;
  private final AuditWriter writer;

  /** The supplier is asked for every batch, so it must neither block nor throw. */
  public AuditClient(Credentials credentials, Supplier<List<Cell>> homeCellFirst) {
    this(credentials, new NetworkEnvironment(credentials, homeCellFirst, null));
  }

  /** Writes to the link's cells, and shares its connections. Close it before the link. */
  public AuditClient(Credentials credentials, WardenLink link) {
    this(credentials, new NetworkEnvironment(credentials, link::cells, link));
  }

  private AuditClient(Credentials credentials, NetworkEnvironment environment) {
    this.environment = environment;
    writer = new AuditWriter(credentials.identity().name(), new SecureRandom(), environment);
  }

  /** The incarnation in the ids of all its records. */
  public long incarnation() {
    return writer.incarnation();
  }

  /**
   * Waits until the first counts are stored, so that an early death shows as a gap in the flows. It
   * gives up after two seconds, since transfers that need no record must not need the audit.
   */
  public void awaitFirstCounts() {
    writer.firstCountsStored().completeOnTimeout(null, SIGN_IN_SECONDS, SECONDS).join();
  }

  @Override
  public CompletableFuture<AuditId> append(AuditEvent event) {
    return writer.append(event);
  }

  @Override
  public CompletableFuture<AuditId> gather(AuditEvent event) {
    return writer.gather(event);
  }

  @Override
  public void flush() {
    writer.flush();
  }

  @Override
  public void report(Tally tally) {
    writer.report(tally);
  }

  @Override
  public void close() {
    writer.drain().completeOnTimeout(null, CLOSE_SECONDS, SECONDS).join();
    environment.close();
  }
}
