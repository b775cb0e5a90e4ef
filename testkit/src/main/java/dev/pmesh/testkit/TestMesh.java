package dev.pmesh.testkit;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.internal.trial.Findings;
import dev.pmesh.enforcer.internal.trial.TrialControl;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Real enforcers and certificates under a control plane that a test scripts. It lives in the test's
 * process, and loses leases or the audit on demand.
 */
public final class TestMesh implements AutoCloseable {

  private final Path dir;
  private final Authority authority;
  private final ScriptedControl control;
  private final MemoryAudit audit = new MemoryAudit();
  private final Map<Identity, Credentials> issued = new ConcurrentHashMap<>();
  private final Map<String, Enforcer> byService = new ConcurrentHashMap<>();
  private final List<Enforcer> enforcers = new CopyOnWriteArrayList<>();

  private final List<OnTrial> trials = new CopyOnWriteArrayList<>();

  private record OnTrial(TrialControl control, Findings findings) {}

  private TestMesh(Policy policy, Duration term) throws IOException {
    this.dir = Files.createTempDirectory("pmesh-test");
    this.authority = Authority.open(dir.resolve("authority"));
    this.control = new ScriptedControl(policy, term);
  }

  /** A mesh whose lease is long enough that a busy machine does not lose it. */
  public static TestMesh start(String policy) {
    return start(policy, Duration.ofSeconds(30));
  }

  public static TestMesh start(String policy, Duration leaseTerm) {
    try {
      return new TestMesh(Policy.EMPTY.next(policy), leaseTerm);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The service's enforcer, started on first use. */
  public Enforcer enforcer(String service) {
    return byService.computeIfAbsent(service, this::newEnforcer);
  }

  /** Has {@link #enforcer} give a {@link #trial} for the service from now on. */
  public void putOnTrial(String service) {
    byService.put(service, trial(service));
  }

  /** The enforcer of a further instance of the service. */
  public Enforcer newEnforcer(String service) {
    return startEnforcer(credentials(Role.SERVICE, service));
  }

  /** The same, as in a process of its own: it has none of the label of the others' process. */
  public Enforcer newProcess(String service) {
    return startEnforcer(
        authority.issue(
            new Identity(Role.SERVICE, service), dir.resolve("process-" + UUID.randomUUID())));
  }

  /**
   * An instance of the service on trial. It hears of the policy at once, and its findings reach the
   * audit when the test calls {@link #reportFindings}.
   */
  public Enforcer trial(String service) {
    Enforcer trial = trialCutOff(service);
    trials.get(trials.size() - 1).control.offer(policy().compiled());
    return trial;
  }

  /** The same, but that it has never heard from the control plane. */
  public Enforcer trialCutOff(String service) {
    var parts = new OnTrial(new TrialControl(service), new Findings());
    Enforcer trial =
        Enforcer.start(credentials(Role.TRIAL, service), parts.control, parts.findings);
    trials.add(parts);
    enforcers.add(trial);
    return trial;
  }

  /** Has each trial try once to give the audit what it has found. */
  public void reportFindings() {
    trials.forEach(trial -> trial.findings.sendTo(audit).join());
  }

  private Enforcer startEnforcer(Credentials service) {
    Enforcer enforcer = Enforcer.start(service, control.link(), audit);
    enforcers.add(enforcer);
    return enforcer;
  }

  public Credentials credentials(Role role, String name) {
    return credentials(new Identity(role, name));
  }

  public Credentials credentials(Identity identity) {
    return issued.computeIfAbsent(
        identity, id -> authority.issue(id, dir.resolve(id.role().unit() + "-" + id.name())));
  }

  public Policy policy() {
    return control.policy();
  }

  public Label label(String... categories) {
    return policy().label(List.of(categories));
  }

  public Registry registry() {
    return control.registry();
  }

  /** Installs the next version, and returns once every enforcer has drained. */
  public void apply(String policy) {
    applyAsync(policy).join();
  }

  /** Installs the next version. The result is the acknowledgement. */
  public CompletableFuture<Void> applyAsync(String policy) {
    return control.apply(policy, Map.of());
  }

  /** As {@link #apply}, where a source has gained what a service's running processes may hold. */
  public void applyOutdating(String policy, Label gained, String service) {
    control.apply(policy, Map.of(gained, List.of(service))).join();
  }

  /** Withdraws a member's consent, and returns once every enforcer has drained. */
  public void withdraw(Object member, String purpose) {
    chooseAsync(List.of(Choice.withdraw(member.toString(), purpose))).join();
  }

  public void grant(Object member, String purpose) {
    chooseAsync(List.of(Choice.grant(member.toString(), purpose))).join();
  }

  /** Marks a member as erased, which withdraws every purpose. It removes no rows. */
  public void erase(Object member) {
    chooseAsync(List.of(Choice.erase(member.toString()))).join();
  }

  /** Installs members' choices. The result is the acknowledgement. */
  public CompletableFuture<Void> chooseAsync(List<Choice> choices) {
    return control.choose(choices);
  }

  /** Backs up the policy and the registry. */
  public void backUpControl() {
    control.backUp();
  }

  /** Goes back to the last backup, and resumes with this policy. */
  public void restoreControl(String policy) {
    control.restore(policy);
  }

  /** Loses the policy's ids and the registry, and starts over with this policy. */
  public void foundAnew(String policy) {
    control.foundAnew(policy);
  }

  public void dropLeases() {
    control.granting(false);
  }

  public void restoreLeases() {
    control.granting(true);
  }

  /** Makes every append fail. */
  public void failAudit() {
    audit.fail();
  }

  /** Makes every append wait until the audit is restored. */
  public void stallAudit() {
    audit.stall();
  }

  public void restoreAudit() {
    audit.restore();
  }

  /** The durable records, oldest first. */
  public List<AuditEvent> audit() {
    return audit.events();
  }

  public Optional<AuditEvent> audit(AuditId id) {
    return audit.event(id);
  }

  /** The counts that enforcers reported. Closing an enforcer makes it report. */
  public List<Tally> tallies() {
    return audit.tallies();
  }

  /** Has enforcers judge their flows under a candidate as well. */
  public void shadow(String candidate) {
    control.shadow(candidate);
  }

  @Override
  public void close() {
    Custody.forgetKept();
    audit.restore();
    enforcers.forEach(Enforcer::close);
    control.close();
    try {
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
