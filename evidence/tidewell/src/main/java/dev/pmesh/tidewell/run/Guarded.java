package dev.pmesh.tidewell.run;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.checker.Findings;
import dev.pmesh.checker.History;
import dev.pmesh.checker.HistoryWriter;
import dev.pmesh.checker.Judge;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.tidewell.judge.Answer;
import dev.pmesh.tidewell.judge.Verdicts;
import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.PolicyText;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.report.Summary;
import dev.pmesh.tidewell.workload.Event.Change;
import dev.pmesh.tidewell.workload.Event.Fault;
import dev.pmesh.tidewell.workload.Rules;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.WorkloadException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A run on the mesh. The first machine plays the admin, and leaves the times of the answers in the
 * control plane's registry, because every machine needs them to judge its own history.
 */
final class Guarded implements Mode {
  private static final Logger log = LoggerFactory.getLogger(Guarded.class);
  private static final String ANSWERS = "tidewell/answers";
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private final Workload workload;
  private final Plan plan;
  private final ClusterFolder folder;
  private final Path history;
  private final PolicyText text;
  private final AdminClient admin;
  private final Consumer<String> progress;

  Guarded(
      Workload workload, Plan plan, ClusterFolder folder, Path history, Consumer<String> progress) {
    if (plan.hosts() > 1 && !workload.needingConsent().isEmpty()) {
      throw new WorkloadException("a workload with withdrawals runs on one machine");
    }
    this.history = history;
    this.workload = workload;
    this.plan = plan;
    this.folder = folder;
    this.progress = progress;
    this.text = new PolicyText(workload);
    this.admin = new AdminClient(folder.credentials(Role.ADMIN), plan.control(), PATIENCE);
  }

  @Override
  public Enforcer establish() {
    if (plan.host() == 0) {
      admin.apply(text.of(workload.rules()));
    } else {
      await("the first policy", () -> admin.history().stream().findAny());
    }
    return inspector();
  }

  @Override
  public List<Answer> changePolicy(long start) throws IOException {
    if (plan.host() != 0) {
      plan.clock().sleepUntil(start + RunClock.micros(workload.duration()));
      try (Enforcer enforcer = inspector()) {
        byte[] stored = await("the admin's answers", () -> enforcer.gate().registry().get(ANSWERS));
        return List.of(Json.MAPPER.readValue(stored, Answer[].class));
      }
    }
    if (workload.timeline(Fault.class).stream().anyMatch(Guarded::mayHitADatabase)) {
      new OnCall(plan, folder.credentials(Role.OPERATOR), admin, progress)
          .watchUntil(start + RunClock.micros(workload.duration()));
    }
    Runnable awaitChoices = withdraw(start);
    List<Answer> answers = new ArrayList<>();
    Rules rules = workload.rules();
    for (Change change : workload.timeline(Change.class)) {
      plan.clock().sleepUntil(start + RunClock.micros(Math.min(change.at(), workload.duration())));
      Answer answer = send(change, rules);
      rules = answer.result() == Answer.Result.REJECTED ? rules : rules.after(change);
      answers.add(answer);
      progress.accept(Summary.describe(answer));
    }
    awaitChoices.run();
    if (plan.hosts() > 1) {
      byte[] stored = Json.MAPPER.writeValueAsBytes(answers);
      try (Enforcer enforcer = inspector()) {
        Registry registry = enforcer.gate().registry();
        await("the registry", () -> Optional.of(registry.compareAndSet(ANSWERS, null, stored)));
      }
    }
    return answers;
  }

  private Runnable withdraw(long start) throws IOException {
    if (workload.needingConsent().isEmpty()) {
      return () -> {};
    }
    History choices = HistoryWriter.create(history.resolve(Judge.CHOICES), "members");
    Withdrawing members = new Withdrawing(plan.clock(), admin.consent(), choices);
    members.schedule(workload, start);
    return () -> progress.accept(members.await());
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

  private Enforcer inspector() {
    Identity identity = new Identity(Role.SERVICE, PolicyText.INSPECTOR);
    return Enforcer.connect(folder.credentials(identity).dir(), plan.control());
  }

  private <T> T await(String what, Supplier<Optional<T>> poll) {
    long limit = plan.clock().micros() + RunClock.micros((double) PATIENCE.toSeconds());
    while (plan.clock().micros() < limit) {
      try {
        Optional<T> found = poll.get();
        if (found.isPresent()) {
          return found.get();
        }
      } catch (RefusedException e) {
        log.info("Still waiting for {}: {}", what, e.getMessage());
      }
      plan.clock().sleep(2);
    }
    throw new IllegalStateException("gave up waiting for " + what);
  }
}
