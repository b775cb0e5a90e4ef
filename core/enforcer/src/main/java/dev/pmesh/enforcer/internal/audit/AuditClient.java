package dev.pmesh.enforcer.internal.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.link.WardenLink;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.internal.link.Traces;
import dev.pmesh.protocol.tls.Credentials;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes an enforcer's audit to the wardens. It owns no thread, and connects on first use. */
public final class AuditClient implements AuditSink {
  private static final int CLOSE_SECONDS = 2;
  private static final int SIGN_IN_SECONDS = 2;

  private final NetworkEnvironment environment;
  private final AuditWriter writer;
  private final String service;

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
    service = credentials.identity().name();
    writer = new AuditWriter(service, new SecureRandom(), environment);
  }

  /** The incarnation in the ids of all its records. */
  public long incarnation() {
    return writer.incarnation();
  }

  /**
   * Makes this enforcer known, so that an early death shows as a gap in the flows. Its first counts
   * do that. Transfers that need no record must not need the audit, so after two seconds a key in
   * the registry does as well.
   *
   * @throws RefusedException if neither was stored in time
   */
  public void signIn(Registry registry, Duration limit) {
    long end = System.nanoTime() + limit.toNanos();
    while (!writer
        .tallies()
        .firstStored()
        .thenApply(stored -> true)
        .completeOnTimeout(false, SIGN_IN_SECONDS, SECONDS)
        .join()) {
      try {
        registry.raise(Traces.unheard(service, writer.tallies().incarnation()), Label.PUBLIC);
        return;
      } catch (RefusedException e) {
        if (System.nanoTime() - end >= 0) {
          throw e;
        }
      }
    }
  }

  @Override
  public CompletableFuture<AuditId> append(AuditEvent event) {
    return environment.isCutOff() ? refusal() : writer.append(event);
  }

  @Override
  public CompletableFuture<AuditId> gather(AuditEvent event) {
    return environment.isCutOff() ? refusal() : writer.gather(event);
  }

  /** Allowed work goes on in an outage, and needs the threads that a wait would hold. */
  private static CompletableFuture<AuditId> refusal() {
    return CompletableFuture.failedFuture(new AuditUnavailableException("no cell is in reach"));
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
