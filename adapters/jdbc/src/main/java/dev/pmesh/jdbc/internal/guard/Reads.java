package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.Footprint.Sources;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs queries, and finds the labels of their rows in the cheapest way that is complete. */
record Reads(
    Session session, Runner runner, ReadPlan plan, Parameters parameters, String lastRemoval) {
  static final String REMOVAL = "SELECT pmesh.removal()";
  static final String ONE_SNAPSHOT = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ";

  Reads(Session session, Runner runner, ReadPlan plan, Parameters parameters) {
    this(session, runner, plan, parameters, session.database().lastRemoval());
  }

  Outcome run() throws SQLException {
    try {
      return once();
    } catch (SQLException e) {
      if (Stop.of(e) != Stop.INPUT_ROSE || !session.transaction().isAbsent()) {
        throw e;
      }
    }
    // An erasure came between the query and its probe. The next one waits for a transaction. It
    // cannot wait for a standby's, so there both get one snapshot.
    runner.release();
    return session.inOwnTransaction(
        () -> {
          if (session.isOnStandby()) {
            session.own().run(ONE_SNAPSHOT);
          }
          return once();
        });
  }

  private Outcome once() throws SQLException {
    Lookup lookup = plan.lookup();
    if (lookup != null) {
      return lookUp(lookup);
    }
    UniqueLookup unique = plan.unique();
    return unique != null && unique.holdsFor(parameters, runner.typesStrings())
        ? lookUp(unique)
        : query();
  }

  private Outcome lookUp(UniqueLookup unique) throws SQLException {
    Footprint footprint = plan.footprint();
    ResultSet rows = runner.run(unique.sql(), parameters).getResultSet();
    RowLabels labels = new RowLabels(footprint);
    // A snapshot from before the index was made may have several.
    return delivered(
        rows,
        labels.addAll(0, rows, plan.width() + 1) == 1
            ? labels
            : session.transaction().ownWrites(footprint).addList(probe()));
  }

  private Outcome lookUp(Lookup lookup) throws SQLException {
    ResultSet row = runner.run(lookup.sql(), parameters).getResultSet();
    row.next();
    String own = row.getString(plan.width() + 1);
    RowLabels labels = lookup.labels(own, row.getString(plan.width() + 2));
    row.beforeFirst();
    return delivered(own != null ? row : new FirstRows(row, 0).as(ResultSet.class), labels);
  }

  private String probe() throws SQLException {
    return runner.probeAfter(lastRemoval, plan.footprint(), parameters);
  }

  private Outcome delivered(ResultSet rows, RowLabels labels) throws SQLException {
    Clearance clearance = new Clearance(session.readers(), plan.footprint(), labels);
    return Outcome.of(plan, rows, clearance.deliver(), -1);
  }

  private Outcome query() throws SQLException {
    Footprint footprint = plan.footprint();
    RowLabels labels = session.transaction().ownWrites(footprint);
    long keys = plan.keys(parameters);
    // Each portion of a locking read would give the newest rows, which no probe has seen.
    boolean streamed =
        runner.streams() && !plan.analysis().locking() && (keys < 0 || keys > runner.fetchSize);
    boolean covered = seemsCovered();
    // An erasure cannot wait for a standby's readers, and may take tombstones from under the probe.
    List<String> removal =
        session.isOnStandby()
                && footprint.inputs().stream().anyMatch(input -> input.range() != null)
            ? session.transaction().beforeItBegins(() -> session.own().run(REMOVAL))
            : List.of();
    Sql full =
        !covered && !streamed && keys > 0 && plan.isKeyed() && !plan.analysis().locking()
            ? plan.full().sql()
            : null;
    ResultSet rows;
    if (full != null) {
      rows = runner.query(full, false, parameters).getResultSet();
      if (!plan.full().read(rows, keys, labels)) {
        labels.addList(probe());
      }
    } else if (covered) {
      rows = withoutRowLabels(streamed, labels);
    } else if (streamed) {
      ResultSet small =
          session.transaction().isRelayed() ? plan.small().fetch(runner, parameters) : null;
      // The first portion fixes the query's snapshot, so the probe comes after all its rows.
      rows = small != null ? small : runner.query(plan.streamed(), true, parameters).getResultSet();
      labels.addList(probe());
    } else {
      Runner.Probed both = runner.probedQuery(plan.bare(), footprint, parameters);
      rows = both.rows();
      labels.addList(both.labels());
    }
    if (!removal.isEmpty()
        && !removal.containsAll(session.own().run(REMOVAL + " WHERE NOT pmesh.keeps_snapshot()"))) {
      throw Stop.INPUT_ROSE.exception();
    }
    return delivered(rows, labels);
  }

  /**
   * Whether the policy gives each table all that its rows are known to have. That is only a guess,
   * as the guard's copy of a high-water label may be old. A snapshot may also be older than the
   * rise that covers the transaction's own rows.
   */
  private boolean seemsCovered() throws SQLException {
    Policy policy = session.readers().gate().policy();
    if (!plan.mayBeCoveredBy(policy) || session.transaction().hasWritten()) {
      return false;
    }
    List<Input> inputs = plan.footprint().inputs();
    List<Label> fixed = plan.footprint().sources(policy).fixed();
    for (int i = 0; i < inputs.size(); i++) {
      if (!fixed.get(i).covers(inputs.get(i).table().highWater())) {
        plan.noteUncoveredBy(policy);
        return false;
      }
    }
    return true;
  }

  /** Reads the high-water labels after the query, and the rows' only if these could add to them. */
  private ResultSet withoutRowLabels(boolean streamed, RowLabels labels) throws SQLException {
    Footprint footprint = plan.footprint();
    Statement query =
        runner.query(streamed ? plan.streamed() : plan.thenHighWater(), streamed, parameters);
    ResultSet rows = query.getResultSet();
    ResultSet found =
        streamed
            ? runner.run(footprint.highWaterProbe(), parameters).getResultSet()
            : Runner.trailing(query);
    Map<Integer, StoredLabel> highWater = new HashMap<>();
    while (found.next()) {
      highWater.put(found.getInt(1), StoredLabel.parse(found.getString(2)));
    }
    Policy policy = session.readers().gate().policy();
    Sources sources = footprint.sources(policy);
    for (int i = 0; i < footprint.inputs().size(); i++) {
      StoredLabel most = highWater.get(footprint.inputs().get(i).table().id());
      if (most == null
          || !Clearance.isWhole(most, sources, i)
          || !sources.fixed().get(i).covers(most.label())) {
        plan.noteUncoveredBy(policy);
        labels.addList(probe());
        break;
      }
    }
    return rows;
  }
}
