package dev.pmesh.enforcer.internal.trial;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.Directory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;

/**
 * A trial's only contact with the control plane, on a thread that no request waits for. It fetches
 * the policy and delivers the findings.
 */
public final class Reporter implements AutoCloseable {
  private static final Logger LOG = Logger.getLogger("dev.pmesh.trial");
  private static final Duration ROUND = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** A fleet must not keep the roots busy, and no fence waits for a trial to hear of a change. */
  private static final int ROUNDS_A_LOOK = 5;

  private final TrialControl control;
  private final Findings findings;
  private final AdminClient roots;
  private final AuditClient audit;
  private final CompletableFuture<Void> firstLook = new CompletableFuture<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-trial").build());
  private volatile List<Cell> cells = List.of();
  private volatile String problem = "it has not asked yet";
  private long rounds;

  public Reporter(
      Credentials trial, List<String> addresses, TrialControl control, Findings findings) {
    this.control = control;
    this.findings = findings;
    this.roots = new AdminClient(trial, addresses, PATIENCE);
    this.audit = new AuditClient(trial, () -> cells);
  }

  /** Gives a first answer a moment to come, so that the first requests are watched too. */
  public void start() {
    var unused =
        thread.scheduleWithFixedDelay(this::round, 0, ROUND.toMillis(), TimeUnit.MILLISECONDS);
    firstLook.completeOnTimeout(null, PATIENCE.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  /** Whether the roots have answered its last question, and approve of it. */
  public boolean isInTouch() {
    return problem.isEmpty();
  }

  private void round() {
    if (rounds++ % ROUNDS_A_LOOK == 0 || !isInTouch()) {
      try {
        note(look());
      } catch (RuntimeException e) {
        note(String.valueOf(e.getMessage()));
      }
      firstLook.complete(null);
    }
    if (isInTouch()) {
      findings.sendTo(audit).join();
    }
  }

  private String look() {
    if (roots.version() != control.version() || !isInTouch()) {
      Policy policy = roots.policy();
      if (!control.offer(policy)) {
        return "the roots have lost ids that this process may have in labels, so restart it";
      }
    }
    Directory directory = roots.directory();
    cells = Directories.activeCells(directory);
    return "";
  }

  private void note(String now) {
    boolean changed = rounds == 1 || now.isEmpty() != problem.isEmpty();
    problem = now;
    if (changed && now.isEmpty()) {
      LOG.info("This instance is on trial: it blocks nothing, and reports what it would");
    } else if (changed) {
      LOG.warning("This instance is on trial and goes on serving, but cannot report: " + now);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    if (isInTouch()) {
      var unused = findings.sendTo(audit);
    }
    audit.close();
    roots.close();
  }
}
