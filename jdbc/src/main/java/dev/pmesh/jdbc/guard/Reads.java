package dev.pmesh.jdbc.guard;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Runs queries, and finds the labels of their rows in the cheapest way that is complete. */
record Reads(Session session, Runner runner, ReadPlan plan, Parameters parameters) {

  Outcome run() throws SQLException {
    Footprint footprint = plan.footprint();
    RowLabels labels = session.transaction().ownWrites(footprint);
    long keys = plan.keys(parameters);
    // Each portion of a locking read would give the newest rows, which no probe has seen.
    boolean streamed =
        runner.streams() && !plan.analysis().locking() && (keys < 0 || keys > runner.fetchSize);
    ResultSet rows;
    if (keys > 0 && !streamed && plan.isDense()) {
      rows = runner.query(plan.labelled(), false, parameters).getResultSet();
      boolean dense = labels.addLists(rows, plan.width() + 1) == keys;
      plan.noteResult(dense);
      if (!dense) {
        labels.addList(runner.probe(footprint, parameters));
      }
    } else if (plan.analysis().lookup()) {
      Statement both = runner.query(plan.thenBuried(), false, parameters);
      rows = both.getResultSet();
      boolean found = labels.addLists(rows, plan.width() + 1) == 1;
      plan.noteResult(found);
      // A row has taken in the tombstone of its key.
      if (!found) {
        labels.addAll(0, Runner.trailing(both), 1);
      }
    } else if (streamed) {
      // The first portion fixes the query's snapshot, so the probe comes after all its rows.
      rows = runner.query(plan.streamed(), true, parameters).getResultSet();
      labels.addList(runner.probe(footprint, parameters));
    } else {
      Statement both = runner.query(plan.probed(), false, parameters);
      rows = both.getResultSet();
      labels.addList(Runner.trailingProbe(both));
      plan.noteResult(rows.last() && rows.getRow() == keys);
      rows.beforeFirst();
    }
    return Outcome.of(
        plan, rows, new Clearance(session.readers(), footprint, labels).deliver(), -1);
  }
}
