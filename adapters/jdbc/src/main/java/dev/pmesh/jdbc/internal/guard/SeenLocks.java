package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import java.sql.SQLException;
import java.util.List;

/**
 * Runs a statement that has SKIP LOCKED, or tries an advisory lock. Its result tells what a {@link
 * Conflicts conflict} would, and so has the same label.
 */
record SeenLocks(Session session, Plans plans, Plan plan) {
  private static final String ORIGIN = "the locks of others";
  private static final String HIGH_WATER =
      "SELECT high_water FROM pmesh.tables WHERE id = ANY (?::int[])";

  Outcome around(Work<Outcome> statement) throws SQLException {
    if (!plan.writes()) {
      if (plan.analysis().advisory()) {
        // No rollback would give a session's lock back.
        session.readers().gain(label(), ORIGIN);
      }
      Outcome outcome = statement.run();
      session.readers().gain(label(), ORIGIN);
      return outcome;
    }
    session.readers().gain(label(), ORIGIN);
    return session
        .transaction()
        .atomically(
            () -> {
              Outcome outcome = statement.run();
              Label seen = label();
              if (!session.readers().gate().zone().label().covers(seen)) {
                throw Stop.INPUT_ROSE.exception();
              }
              for (Input whole : plan.written()) {
                TableLabels table = new TableLabels(session, plans, whole);
                table.admit(seen);
                table.leftAnyRow(seen, seen);
              }
              return outcome;
            });
  }

  /** Others raise these before they lock, so an old snapshot does not do. */
  private Label label() throws SQLException {
    Gate gate = session.readers().gate();
    boolean old = session.transaction().conflicts().hasOneSnapshot() || session.isOnStandby();
    Access access = old ? session.beside() : session.own();
    List<Table> tables =
        plan.analysis().locking()
            ? plan.footprint().inputs().stream().map(Input::table).distinct().toList()
            : List.of();
    StoredLabel all =
        plans
            .locks()
            .read(
                access,
                session.access(),
                gate.policy(),
                tables,
                tables,
                plan.analysis().advisory());
    for (String stored :
        access.run(HIGH_WATER, (Object) tables.stream().mapToInt(Table::id).toArray())) {
      all = all.join(StoredLabel.parse(stored));
    }
    if (all.damaged()) {
      throw new SQLException("the label of a lock is damaged", "XX001");
    }
    return Whose.nobodys(gate.policy(), all.label());
  }
}
