package dev.pmesh.tidewell.judge;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.checker.Change;
import dev.pmesh.checker.Evidence;
import dev.pmesh.checker.Findings;
import dev.pmesh.checker.Judge;
import dev.pmesh.checker.Provenance;
import dev.pmesh.checker.Rulebook;
import dev.pmesh.checker.Timeline;
import dev.pmesh.checker.Withdrawn;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.peer.BlockTopic;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunFolder;
import dev.pmesh.tidewell.traffic.Population;
import dev.pmesh.tidewell.workload.Event;
import dev.pmesh.tidewell.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Has the checker judge one machine's histories, by the workload's own rules. */
public final class Verdicts {
  /** The most that the clocks of two machines are taken to differ by. */
  private static final Duration SKEW = Duration.ofMillis(100);

  private final Workload workload;
  private final Plan plan;
  private final RunFolder folder;
  private final Timeline timeline;

  /** Takes the answers to the timeline's policy changes, in their order. */
  public Verdicts(Workload workload, Plan plan, RunFolder folder, List<Answer> answers) {
    this.workload = workload;
    this.plan = plan;
    this.folder = folder;
    this.timeline =
        new Timeline(rulebook(workload), changes(answers), plan.hosts() > 1 ? SKEW : Duration.ZERO);
  }

  public Findings ofBaseline() throws IOException {
    return Judge.judge(folder.history(), timeline, Evidence.NONE);
  }

  /** The peer records its blocks, and no declassification. */
  public Findings ofPeer(Credentials operator) throws IOException {
    Set<String> blocks = BlockTopic.ids(operator, plan.queues().get(0));
    try (Stores stores = new Stores(workload, plan, operator)) {
      Touches touches = new Touches(workload, timeline, stores);
      Evidence evidence =
          new Evidence() {
            @Override
            public boolean hasBlock(String auditId) {
              return blocks.contains(auditId);
            }

            @Override
            public long declassifications(String declassifier, String reference) {
              return 0;
            }

            @Override
            public Map<String, Provenance> alsoTouched(Set<String> references) {
              return touches.of(references);
            }
          };
      return Judge.judge(folder.history(), timeline, evidence);
    }
  }

  public Findings ofGuarded(AuditReader audit, Credentials operator) throws IOException {
    try (Stores stores = new Stores(workload, plan, operator)) {
      Touches touches = new Touches(workload, timeline, stores);
      Withdrawn before =
          workload.alreadyWithdrawn().isEmpty()
              ? Withdrawn.NOBODY
              : new Population(workload)::hadWithdrawn;
      return Judge.judge(
          folder.history(), timeline, before, new AuditEvidence(audit, touches, plan.clock()));
    }
  }

  private List<Change> changes(List<Answer> answers) {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < answers.size(); i++) {
      Event.Change change = workload.timeline(Event.Change.class).get(i);
      Answer answer = answers.get(i);
      if (change.op() != Event.Change.Op.BAD_POLICY && answer.result() != Answer.Result.REJECTED) {
        changes.add(
            new Change(
                Change.Op.valueOf(change.op().name()),
                change.rules().stream().map(r -> List.of(r.category(), r.purpose())).toList(),
                change.declassifier(),
                answer.sentAt(),
                answer.result() == Answer.Result.ACKNOWLEDGED
                    ? answer.answeredAt()
                    : Change.NEVER));
      }
    }
    return changes;
  }

  private static Rulebook rulebook(Workload workload) {
    Map<String, List<String>> allow = new HashMap<>();
    workload.rules().allow().forEach((category, some) -> allow.put(category, List.copyOf(some)));
    Map<String, Rulebook.Declassifier> declassifiers = new HashMap<>();
    workload
        .rules()
        .declassifiers()
        .forEach(
            (n, d) ->
                declassifiers.put(n, new Rulebook.Declassifier(d.service(), d.remove(), d.add())));
    return new Rulebook(
        workload.rules().categories(), allow, workload.purposes(), Set.of(), declassifiers);
  }
}
