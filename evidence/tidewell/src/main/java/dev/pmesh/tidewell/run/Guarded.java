package dev.pmesh.tidewell.run;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.checker.Findings;
import dev.pmesh.checker.History;
import dev.pmesh.checker.HistoryWriter;
import dev.pmesh.checker.Judge;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.tidewell.judge.Answer;
import dev.pmesh.tidewell.judge.Verdicts;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.PolicyText;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.report.Summary;
import dev.pmesh.tidewell.store.ShardLoader;
import dev.pmesh.tidewell.workload.Event.Change;
import dev.pmesh.tidewell.workload.Event.Fault;
import dev.pmesh.tidewell.workload.Rules;
import dev.pmesh.tidewell.workload.Workload;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A run on the mesh. The first machine plays the admin and the members, and leaves the times of the
 * answers in the control plane's registry, because every machine needs them to judge its own
 * history.
 *
 * <p>It starts no enforcer. That would attach the agent, and loading, judging and the delay of
 * packets would all run under its barriers.
 */
final class Guarded implements Mode {
  private static final Logger log = LoggerFactory.getLogger(Guarded.class);
  private static final String ANSWERS = "answers";
  private static final String CHOICES = "choices";
  private static final String IMPORT = "import";
  private static final Duration FOR_THE_IMPORT = Duration.ofHours(1);
  static final Duration PATIENCE = Duration.ofMinutes(5);

  private final Workload workload;
  private final Plan plan;
  private final ClusterFolder folder;
  private final Path history;
  private final PolicyText text;
  private final AdminClient admin;
  private final Notices notices;
  private final Withdrawing members;
  private final Consumer<String> progress;

  Guarded(
      Workload workload, Plan plan, ClusterFolder folder, Path history, Consumer<String> progress) {

    this.history = history;
    this.workload = workload;
    this.plan = plan;
    this.folder = folder;
    this.progress = progress;
    this.text = new PolicyText(workload);
    this.admin = new AdminClient(folder.credentials(Role.ADMIN), plan.control(), PATIENCE);
    // The roots' disk may be busy with the very tables that are being loaded.
    this.notices = new Notices(new RemoteRegistry(admin.patientRegistry()), plan.clock());
    this.members = new Withdrawing(workload, plan.clock(), admin.consent());
  }

  @Override
  public void establish() {
    if (plan.host() == 0) {
      admin.apply(text.of(workload.rules()));
    } else {
      notices.await("the first policy", PATIENCE, () -> admin.history().stream().findAny());
    }
  }

  @Override
  public void importChoices() throws IOException {
    if (workload.alreadyWithdrawn().isEmpty()) {
      return;
    }
    if (plan.host() == 0) {
      long imported = members.importEarlier();
      progress.accept("imported " + imported + " earlier withdrawals");
      notices.post(IMPORT, imported);
    } else {
      notices.read(IMPORT, Long.class, FOR_THE_IMPORT);
    }
  }

  @Override
  public ShardLoader.Admin loader() {
    return new ShardLoader.Admin(admin.policy(), notices.registry(), this::record);
  }

  private void record(AuditEvent event) {
    List<Cell> cells = admin.cells();
    try (AuditClient audit = new AuditClient(folder.credentials(Role.ADMIN), () -> cells)) {
      audit.append(event).join();
    }
  }

  @Override
  public List<Answer> changePolicy(long start) throws IOException {
    if (plan.host() != 0) {
      plan.clock().sleepUntil(start + RunClock.micros(workload.duration()));
      record(List.of(notices.read(CHOICES, Withdrawing.Chosen[].class, PATIENCE)));
      return List.of(notices.read(ANSWERS, Answer[].class, PATIENCE));
    }
    if (workload.timeline(Fault.class).stream().anyMatch(Guarded::mayHitADatabase)) {
      new OnCall(plan, folder.credentials(Role.OPERATOR), admin, progress)
          .watchUntil(start + RunClock.micros(workload.duration()));
    }
    var choosing = members.schedule(start, plan.options().warmup());
    List<Answer> answers = new ArrayList<>();
    Rules rules = workload.rules();
    for (Change change : workload.timeline(Change.class)) {
      plan.clock().sleepUntil(start + RunClock.micros(Math.min(change.at(), workload.duration())));
      Answer answer = send(change, rules);
      rules = answer.result() == Answer.Result.REJECTED ? rules : rules.after(change);
      answers.add(answer);
      progress.accept(Summary.describe(answer));
    }
    List<Withdrawing.Chosen> chosen = choosing.join();
    record(chosen);
    if (!workload.needingConsent().isEmpty()) {
      progress.accept(Withdrawing.describe(chosen, start));
    }
    if (plan.hosts() > 1) {
      notices.post(CHOICES, chosen);
      notices.post(ANSWERS, answers);
    }
    return answers;
  }

  private void record(List<Withdrawing.Chosen> chosen) throws IOException {
    if (!chosen.isEmpty()) {
      History choices = HistoryWriter.create(history.resolve(Judge.CHOICES), "members");
      chosen.forEach(some -> some.record(choices));
    }
  }

  private static boolean mayHitADatabase(Fault fault) {
    return fault.role() == Fault.Role.STORE
        || fault.role() == Fault.Role.MACHINE
        || fault.role() == Fault.Role.REGION;
  }

  private Answer send(Change change, Rules before) {
    boolean bad = change.op() == Change.Op.BAD_POLICY;
    String policy = bad ? text.spoiled(before, change.rules()) : text.of(before.after(change));
    long sentAt = plan.clock().micros();
    long committedAt = sentAt;
    Answer.Result result = Answer.Result.ACKNOWLEDGED;
    try {
      if (change.op() == Change.Op.LOOSEN) {
        var owner = folder.credentials(new Identity(Role.OWNER, PolicyText.OWNER));
        try (AdminClient approver = new AdminClient(owner, plan.control(), PATIENCE)) {
          approver.approve(policy);
        }
        sentAt = plan.clock().micros();
      }
      long version = admin.commit(policy).getVersion();
      committedAt = plan.clock().micros();
      admin.fence(version, progress -> {});
    } catch (StatusRuntimeException e) {
      log.warn("The answer to '{}' was {}", change.describe(), e.getMessage());
      boolean invalid = e.getStatus().getCode() == Status.Code.INVALID_ARGUMENT;
      result = invalid ? Answer.Result.REJECTED : Answer.Result.NONE;
    }
    return new Answer(change.describe(), bad, result, sentAt, committedAt, plan.clock().micros());
  }

  @Override
  public Optional<String> leader() {
    return admin.status().getNodesList().stream()
        .filter(node -> node.getRoot().getLeader())
        .map(node -> node.getNode().getName())
        .findFirst();
  }

  @Override
  public Findings judge(Verdicts verdicts) throws IOException {
    List<Cell> cells = admin.cells();
    try (AuditReader audit = new AuditReader(folder.credentials(Role.AUDITOR), () -> cells)) {
      return verdicts.ofGuarded(audit, folder.credentials(Role.OPERATOR));
    }
  }
}
