package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.Script;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Set;

/**
 * A MERGE, or a statement with writes inside WITH. Its {@link Ripples} label all that it writes.
 */
record CompoundPlan(Analysis analysis, Footprint footprint, Ripples ripples, Sql sql)
    implements Plan {

  private static final Set<String> WRITES = Set.of("insert", "update", "delete", "merge");

  @Override
  public boolean writes() {
    return true;
  }

  Outcome run(Session session, Parameters parameters) throws SQLException {
    if (session.transaction().isRelayed() && !WRITES.containsAll(Script.verbs(sql.text()))) {
      // The engine goes by the verb, and would not ask for its client's label.
      throw Facade.unsupported("in the engine, a query with a write inside WITH");
    }
    Policy policy = session.readers().gate().policy();
    for (Change change : analysis.changes()) {
      for (Input whole : ripples.written()) {
        Table table = whole.table();
        if (table.relation().equals(change.table()) && !change.columns().isEmpty()) {
          Label ofColumns = table.source(policy, change.columns());
          session.transaction().holdings().add(session.readers().gate(), whole, ofColumns);
          session
              .given()
              .note(
                  session.readers(),
                  table,
                  ofColumns.join(table.source(policy).orElse(Label.PUBLIC)));
        }
      }
    }
    Runner.Probed both = session.runner().probed(sql, footprint, parameters);
    RowLabels rows = session.transaction().ownWrites(footprint).addList(both.labels());
    Clearance clearance = new Clearance(session.readers(), footprint, rows).deliver();
    ResultSet result = both.result();
    return result == null ? Outcome.count(both.count()) : Outcome.counted(this, result, clearance);
  }
}
