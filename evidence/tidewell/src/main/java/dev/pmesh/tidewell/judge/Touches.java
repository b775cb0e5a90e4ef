package dev.pmesh.tidewell.judge;

import dev.pmesh.checker.Evidence.Members;
import dev.pmesh.checker.Provenance;
import dev.pmesh.checker.Timeline;
import dev.pmesh.tidewell.judge.Stores.Row;
import dev.pmesh.tidewell.traffic.Cause;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.traffic.Replay;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Reference;
import dev.pmesh.tidewell.wire.Truths;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Origin;
import dev.pmesh.tidewell.workload.Workload.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Works out all that blocked work touched, which the process that was blocked could not see. It
 * replays the work's steps, and asks the stores what their rows and records came from.
 */
final class Touches {
  private final Workload workload;
  private final Timeline timeline;
  private final Stores stores;
  private final Draws draws;
  private final Replay replay;
  private final Truths truths;
  private Map<Reference.Skipped, Message> lastRead = Map.of();

  Touches(Workload workload, Timeline timeline, Stores stores) {
    this.workload = workload;
    this.timeline = timeline;
    this.stores = stores;
    this.draws = new Draws(workload);
    this.replay = new Replay(workload, draws);
    this.truths = new Truths(workload.rules());
  }

  Map<String, Provenance> of(Set<String> references) {
    Map<String, Touched> found =
        find(references, cause -> new Touched().replay(cause), this::touched);
    Set<Row> rows = new HashSet<>();
    found.values().forEach(touched -> rows.addAll(touched.rows));
    Map<Row, Provenance> stored = stores.rows(rows);
    Map<String, Provenance> all = new HashMap<>();
    found.forEach((text, touched) -> all.put(text, touched.with(stored)));
    return all;
  }

  /** A request may also have read of its target. A record holds that only if its flow does. */
  Map<String, Members> members(Set<String> references) {
    return find(
        references,
        cause ->
            cause.batch().isEmpty()
                ? new Members(List.of(cause.actor(), cause.target()), false)
                : new Members(cause.batch(), cause.batch().size() > 1),
        (record, event) -> new Members(membersOfRecord(event.cause()), false));
  }

  private List<Integer> membersOfRecord(Cause cause) {
    Flow flow = workload.flows().get(cause.flow());
    // A consumer's record may hold what the request before it read.
    boolean targets =
        flow instanceof Flow.Consumer
            || flow.root().tree().anyMatch(step -> step.key() == Step.Key.TARGET);
    return targets ? List.of(cause.actor(), cause.target()) : List.of(cause.actor());
  }

  private <T> Map<String, T> find(
      Set<String> references,
      Function<Cause, T> ofWork,
      BiFunction<Reference.Skipped, Message, T> ofRecord) {
    Map<String, T> found = new HashMap<>();
    List<Reference.Skipped> skipped = new ArrayList<>();
    for (String text : references) {
      Reference reference = Reference.parse(text);
      if (reference instanceof Reference.Work work) {
        found.put(text, ofWork.apply(work.cause()));
      } else if (reference instanceof Reference.Skipped record) {
        skipped.add(record);
      }
    }
    // The judge asks for the members of records whose categories it has just asked for.
    if (!lastRead.keySet().containsAll(skipped)) {
      lastRead = stores.records(skipped);
    }
    for (Reference.Skipped record : skipped) {
      Message event = lastRead.get(record);
      if (event != null) {
        found.put(record.text(), ofRecord.apply(record, event));
      }
    }
    return found;
  }

  private Touched touched(Reference.Skipped record, Message event) {
    Touched touched = new Touched();
    touched.known = event.truth();
    String service = workload.flows().get(record.consumer()).service();
    boolean explained =
        timeline.flow(event.truth(), service, event.sentAt(), event.sentAt())
            != Timeline.Standing.ALLOWED;
    return explained ? touched : touched.replay(event.cause());
  }

  private final class Touched implements Replay.Visitor {
    Provenance known = Provenance.NONE;
    final List<Row> rows = new ArrayList<>();

    Touched replay(Cause cause) {
      if (workload.flows().get(cause.flow()) instanceof Flow.Request request) {
        start(request.origin(), cause.actor());
      }
      replay.walk(cause, this);
      return this;
    }

    @Override
    public void step(Step step, Cause cause, long seed) {
      known = known.join(truths.of(step.add()));
      if (step.op() == Step.Op.DECLASSIFY) {
        var rule = Objects.requireNonNull(workload.rules().declassifiers().get(step.to()));
        known = known.join(truths.of(rule.add()));
      } else if (step.op() == Step.Op.READ || step.op() == Step.Op.WRITE) {
        Table table = Objects.requireNonNull(workload.tables().get(step.to()));
        for (int member : draws.members(step, cause, seed)) {
          start(table.origin(), member);
          if (step.key() != Step.Key.NEW) {
            rows.add(new Row(table, member));
          }
        }
      }
    }

    @Override
    public void join(Draws.Join join) {
      for (Origin origin : join.tables().stream().map(Table::origin).distinct().toList()) {
        for (int member = join.firstMember(); member <= join.lastMember(); member++) {
          start(origin, member);
        }
      }
    }

    private void start(Origin origin, int member) {
      known = known.join(truths.of(draws.population().categories(origin, member)));
    }

    Provenance with(Map<Row, Provenance> stored) {
      return rows.stream()
          .map(row -> stored.getOrDefault(row, Provenance.NONE))
          .reduce(known, Provenance::join);
    }
  }
}
