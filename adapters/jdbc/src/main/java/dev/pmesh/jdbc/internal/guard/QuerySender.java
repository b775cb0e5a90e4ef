package dev.pmesh.jdbc.internal.guard;

import static java.util.Objects.requireNonNull;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.plan.Lookup;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.ReadPlan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Step.Phase;
import dev.pmesh.jdbc.internal.guard.plan.Steps;
import dev.pmesh.jdbc.internal.guard.plan.Steps.Way;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.UniqueLookup;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends a planned query over JDBC, and finds the labels of its rows in the way that was planned.
 */
final class QuerySender {
  static final String REMOVAL = "SELECT pmesh.removal()";

  private final Run run;
  private final Plans plans;
  private final Steps steps;
  private final Session session;
  private final Runner runner;
  private final ReadPlan plan;
  private final Parameters values;
  private String lastRemoval = "";

  QuerySender(Run run, Plans plans) {
    this.run = run;
    this.plans = plans;
    this.steps = run.steps();
    this.session = run.session();
    this.runner = session.runner();
    this.plan = (ReadPlan) steps.plan();
    this.values = steps.values();
  }

  Outcome send() throws SQLException {
    run.perform(Phase.BEFORE);
    lastRemoval = session.database().lastRemoval();
    Outcome outcome =
        switch (steps.way()) {
          case NEW_TABLE -> new TableCreation(session, plans, plan, steps.entries().get(0)).run();
          case PERMITTED_ROWS -> new PermittedRows(session, runner, plan, values).run();
          case LOOKUP -> judged(lookUp(requireNonNull(plan.lookup())));
          case UNIQUE_LOOKUP -> judged(lookUp(requireNonNull(plan.unique())));
          default -> judged(session.isOnStandby() && plan.isRanged() ? onStandby() : query());
        };
    run.perform(Phase.CLOSING);
    return outcome;
  }

  private Outcome judged(Answer answer) throws SQLException {
    run.judge(answer);
    return run.outcome();
  }

  private Answer lookUp(Lookup lookup) throws SQLException {
    ResultSet row = runner.run(lookup.sql(), values).getResultSet();
    row.next();
    String own = row.getString(plan.width() + 1);
    RowLabels labels = lookup.labels(own, row.getString(plan.width() + 2));
    row.beforeFirst();
    return new Answer(own != null ? row : new FirstRows(row, 0).as(ResultSet.class), -1, labels);
  }

  /** A snapshot from before the index was made may have several rows. */
  private Answer lookUp(UniqueLookup unique) throws SQLException {
    ResultSet rows = runner.run(unique.sql(), values).getResultSet();
    return answer(rows, ofRows(rows, 1));
  }

  /** An erasure cannot wait for a standby's readers, and may take tombstones from under a probe. */
  private Answer onStandby() throws SQLException {
    List<String> removal = session.transaction().beforeItBegins(() -> session.own().run(REMOVAL));
    Answer answer = query();
    if (!removal.containsAll(session.own().run(REMOVAL + " WHERE NOT pmesh.keeps_snapshot()"))) {
      throw Stop.INPUT_ROSE.exception();
    }
    return answer;
  }

  private Answer query() throws SQLException {
    if (steps.way() == Way.FULL_RANGES) {
      ResultSet rows = runner.query(plan.full().sql(), false, values).getResultSet();
      RowLabels labels = ofRows(rows, plan.keys(values));
      plan.full().noteMissIf(labels == null);
      return answer(rows, labels);
    } else if (steps.way() == Way.COVERED) {
      return underHighWater();
    } else if (!steps.streamed()) {
      return session.probed(plan.bare(), plan, values);
    }
    ResultSet small =
        session.transaction().isRelayed() ? SmallResult.fetch(runner, plan, values) : null;
    // The first portion fixes the query's snapshot, so the probe comes after all its rows.
    return answer(
        small != null ? small : runner.query(plan.streamed(), true, values).getResultSet(), null);
  }

  /** Reads the high-water labels after the query, and the rows' only if these could add to them. */
  private Answer underHighWater() throws SQLException {
    boolean streamed = steps.streamed();
    Statement query =
        runner.query(streamed ? plan.streamed() : plan.thenHighWater(), streamed, values);
    ResultSet rows = query.getResultSet();
    ResultSet found =
        streamed
            ? runner.run(plan.footprint().highWaterProbe(), values).getResultSet()
            : Runner.trailing(query);
    Map<Integer, StoredLabel> highWater = new HashMap<>();
    while (found.next()) {
      highWater.put(found.getInt(1), StoredLabel.parse(found.getString(2)));
    }
    boolean covered =
        plan.isCovered(session.readers().gate().policy(), table -> highWater.get(table.id()));
    return answer(rows, covered ? new RowLabels(plan.footprint()) : null);
  }

  /** The labels that the rows came with. Null unless they are so many, and each has its labels. */
  private @Nullable RowLabels ofRows(ResultSet rows, long expected) throws SQLException {
    Set<@Nullable String> lists = new HashSet<>();
    long count = 0;
    for (; rows.next(); count++) {
      lists.add(rows.getString(plan.width() + 1));
    }
    rows.beforeFirst();
    if (count != expected || lists.contains(null)) {
      return null;
    }
    RowLabels labels = new RowLabels(plan.footprint());
    lists.forEach(labels::addList);
    return labels;
  }

  /** With all the labels of its inputs, or else with a probe for them. */
  private Answer answer(ResultSet rows, @Nullable RowLabels whole) throws SQLException {
    if (whole != null) {
      return new Answer(rows, -1, whole);
    }
    String probed = runner.probeAfter(lastRemoval, plan.footprint(), values);
    return new Answer(rows, -1, session.transaction().ownWrites(plan.footprint()).addList(probed));
  }
}
