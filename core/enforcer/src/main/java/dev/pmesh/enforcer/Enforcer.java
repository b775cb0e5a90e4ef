package dev.pmesh.enforcer;

import com.google.common.base.Splitter;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.internal.carry.AtExit;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.enforcer.internal.carry.JavaAgent;
import dev.pmesh.enforcer.internal.carry.Running;
import dev.pmesh.enforcer.internal.trial.Findings;
import dev.pmesh.enforcer.internal.trial.Reporter;
import dev.pmesh.enforcer.internal.trial.TrialControl;
import dev.pmesh.enforcer.link.WardenLink;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.policy.Rule;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.internal.link.Chores;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A service's part of the mesh. Make one a process, and give it to the adapters.
 *
 * <p>Any method that checks a flow may throw a {@link FlowException}.
 */
public final class Enforcer implements AutoCloseable {
  private static final Duration FIRST_LEASE = Duration.ofMinutes(1);
  private static final long TALLY_MILLIS = 5000;

  private final Credentials credentials;
  private final ControlLink link;
  private final AuditSink audit;
  private final Gate gate;
  private final @Nullable Trial trial;
  private final Routes routes = new Routes();
  private final Future<?> reporting;
  private final PerVersion<Boolean, RuntimeException> anyObserves =
      new PerVersion<>() {
        @Override
        protected Boolean lookUp(Policy policy) {
          return policy.rules().destinations().rules().stream().anyMatch(Rule.Place::observe);
        }
      };
  private volatile @Nullable Runnable unguard;

  private Enforcer(
      Credentials credentials, ControlLink link, AuditSink audit, @Nullable Reporter reporter) {
    this.credentials = credentials;
    this.link = link;
    this.audit = audit;
    this.gate = new Gate(credentials.identity().name(), ProcessLabel.of(credentials), link, audit);
    this.trial = audit instanceof Findings findings ? new Trial(gate, findings, reporter) : null;
    this.reporting =
        Ticker.THREAD.scheduleWithFixedDelay(
            Chores.lasting("Reporting the flows", () -> gate.tallies().report(false)),
            ThreadLocalRandom.current().nextLong(TALLY_MILLIS),
            TALLY_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /**
   * Joins the mesh, and waits up to a minute for a first lease. From here on the process's sockets,
   * files and logs are guarded too. It closes once the process's shutdown hooks have ended. With a
   * {@linkplain #trial trial's} certificate it waits two seconds at most, and needs no answer.
   *
   * @param credentials a folder with ca.pem, cert.pem and key.pem
   * @param controlAddresses the {@code host:port} of some control nodes
   * @throws RefusedException if no lease came, saying why
   */
  public static Enforcer connect(Path credentials, List<String> controlAddresses) {
    return join(credentials, controlAddresses, null);
  }

  /**
   * The same for a framework that connects on a service's behalf. The agent takes the given class's
   * jar and top package for the service's own code, and not the caller's.
   */
  public static Enforcer connect(
      Path credentials, List<String> controlAddresses, Class<?> application) {
    return join(credentials, controlAddresses, application);
  }

  private static Enforcer join(
      Path credentials, List<String> controlAddresses, @Nullable Class<?> application) {
    Credentials own = Credentials.load(credentials);
    if (own.identity().role() == Role.TRIAL) {
      return joinOnTrial(own, controlAddresses, application);
    }
    requireService(own);
    WardenLink link = new WardenLink(own, controlAddresses);
    AuditClient audit = new AuditClient(own, link);
    Enforcer enforcer = start(own, link, audit, application, null);
    try {
      enforcer.unguard = JavaAgent.get().guard(enforcer.gate);
      if (enforcer.awaitLease(FIRST_LEASE)) {
        audit.signIn(link.registry(), FIRST_LEASE);
        AtExit.close(enforcer);
        return enforcer;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      enforcer.close();
      throw e;
    }
    enforcer.close();
    throw new RefusedException(
        RefusedException.Reason.NO_LEASE,
        enforcer.gate.lease().isBarred()
            ? "it runs with no agent, so the policy's entry for "
                + enforcer.service()
                + " needs no_agent: true"
            : link.lastProblem());
  }

  /** The exits' guard stays shut, as it closes sockets, labels files and may end the process. */
  private static Enforcer joinOnTrial(
      Credentials own, List<String> controlAddresses, @Nullable Class<?> application) {
    TrialControl control = new TrialControl(own.identity().name());
    Findings findings = new Findings();
    Reporter reporter = new Reporter(own, controlAddresses, control, findings);
    Enforcer enforcer = start(own, control, findings, application, reporter);
    reporter.start();
    return enforcer;
  }

  /** Connects with the folder in PMESH_CREDENTIALS and the comma-separated PMESH_CONTROL. */
  public static Enforcer fromEnvironment() {
    return connect(
        Path.of(variable("PMESH_CREDENTIALS")),
        Splitter.on(',').trimResults().omitEmptyStrings().splitToList(variable("PMESH_CONTROL")));
  }

  private static String variable(String name) {
    String value = System.getenv(name);
    if (value == null) {
      throw new IllegalStateException("the environment variable " + name + " is not set");
    }
    return value;
  }

  /** An enforcer over the given link and audit. It refuses everything until it has a lease. */
  public static Enforcer start(Credentials credentials, ControlLink link, AuditSink audit) {
    if (!(link instanceof TrialControl && audit instanceof Findings)) {
      requireService(credentials);
    } else if (credentials.identity().role() != Role.TRIAL) {
      throw new IllegalArgumentException(
          "peers would trust the labels of " + credentials.identity());
    }
    return start(credentials, link, audit, null, null);
  }

  private static Enforcer start(
      Credentials credentials,
      ControlLink link,
      AuditSink audit,
      @Nullable Class<?> application,
      @Nullable Reporter reporter) {
    JavaAgent.get().start(application);
    Enforcer enforcer = new Enforcer(credentials, link, audit, reporter);
    if (JavaAgent.needsApproval() && link instanceof WardenLink) {
      enforcer.gate.lease().requireNoAgentApproved();
    }
    link.start(enforcer.gate.lease());
    Running.started(enforcer);
    return enforcer;
  }

  private static void requireService(Credentials credentials) {
    if (credentials.identity().role() != Role.SERVICE) {
      throw new IllegalArgumentException(
          "an enforcer needs a service's certificate, not that of " + credentials.identity());
    }
  }

  /** Waits until the enforcer holds a lease, and says whether it does. */
  public boolean awaitLease(Duration limit) throws InterruptedException {
    return gate.lease().awaitValid(limit);
  }

  /** The service's name, from its certificate. */
  public String service() {
    return credentials.identity().name();
  }

  /** The incarnation in the ids of all this enforcer's audit records; zero under a test's audit. */
  public long incarnation() {
    return audit instanceof AuditClient client ? client.incarnation() : 0;
  }

  public Credentials credentials() {
    return credentials;
  }

  /**
   * Present if its certificate is a trial's. It then blocks and refuses nothing, and only reports
   * what an enforcer would.
   */
  public Optional<Trial> trial() {
    return Optional.ofNullable(trial);
  }

  /** The label with the given categories of the present policy. */
  public Label label(String... categories) {
    return trial == null
        ? gate.policy().label(List.of(categories))
        : trial.label(List.of(categories));
  }

  /**
   * Starts a zone for a request from outside the mesh, with the label that the policy's {@code
   * sources} give its route. A route with no source is blocked. Code that is in a zone already
   * stays in it, and that zone gains the route's label.
   */
  public Scope enter(String route) {
    return enter(route, Label.PUBLIC);
  }

  /**
   * As above, for a request known to hold more than its route's label, or to be {@linkplain
   * Consents#of one member's}.
   */
  public Scope enter(String route, Label extra) {
    try {
      gate.zoneless().leave();
      return Scope.enter(open(route, extra), route);
    } catch (RefusedException refusal) {
      Errand.Sender waiter = Errand.waiter();
      if (waiter != null) {
        waiter.refused(refusal);
      }
      throw refusal;
    }
  }

  private Zone open(String route, Label extra) {
    Policy policy = gate.policy();
    Routes.Route known = routes.find(policy, route);
    Label label = Consent.covering(known.source().orElseGet(() -> unsourced(route)), extra);
    Denial.requireNone(gate.tryCheck(policy, label, gate.self(), known.name(), ""));
    return gate.open(label, route, null);
  }

  private Label unsourced(String route) {
    Label observed =
        gate.observeUnlabelled(route, AuditEvent.NO_SOURCE, Qualifier.ROUTE.name(route));
    if (observed == null) {
      throw gate.reject(route, service(), AuditEvent.NO_SOURCE, "").await();
    }
    return observed;
  }

  /** Runs work whose reads do not raise the current zone, unless its result is opened. */
  public <T extends @Nullable Object, E extends Exception> Sealed<T> subZone(Work<T, E> work)
      throws E {
    Zone outer = gate.zone();
    return Sealed.resultOf(work, outer::subZone, outer);
  }

  /**
   * Runs work under the label that a declassifier of the policy makes of the current one, once that
   * is in the audit. The current zone keeps its label.
   */
  public <T extends @Nullable Object, E extends Exception> Sealed<T> declassify(
      String name, Work<T, E> work) throws E {
    Zone outer = gate.zone();
    return Sealed.resultOf(work, () -> Gate.await(declassifyAsync(name)), outer);
  }

  /**
   * Like {@link #declassify} without blocking, giving the lowered zone to run work in. It may
   * complete on a network thread, so dependents must not block.
   */
  public CompletableFuture<Zone> declassifyAsync(String name) {
    Zone zone = gate.zone();
    if (trial != null && !trial.mayDeclassify(name)) {
      return CompletableFuture.completedFuture(zone.subZone());
    }
    CompletableFuture<Zone> lowered = new Declassification(gate, zone, zone.label(), name).run();
    // A dependent's send may wait for the audit, so it must not run on the audit's thread.
    return anyObserves.under(gate.lastPolicy()) ? lowered.thenApplyAsync(same -> same) : lowered;
  }

  /** Its counts of checks and refusals, and its lease, for a monitor. */
  public Vitals vitals() {
    return gate.tallies().vitals();
  }

  /** Members' choices of purposes. */
  public Consents consent() {
    return new Consents(gate, link);
  }

  /** What adapters are built on. */
  public Boundary boundary() {
    return gate.boundary();
  }

  /** The checks that the agent and the SQL guard use. Other adapters use {@link #boundary}. */
  public Gate gate() {
    return gate;
  }

  /** Refuses new transfers, waits for those in flight, and then hands the lease back. */
  @Override
  public void close() {
    if (reporting.cancel(false)) {
      Running.closed(this);
      AtExit.forget(this);
      if (trial == null) {
        gate.lease().surrender().join();
      } else {
        trial.close();
      }
      gate.tallies().report(true);
      audit.close();
      link.close();
      Runnable end = unguard;
      if (end != null) {
        end.run();
        // Its labels mean nothing to the next enforcer, which may be of another mesh.
        Scope.forgetPast();
      }
    }
  }
}
