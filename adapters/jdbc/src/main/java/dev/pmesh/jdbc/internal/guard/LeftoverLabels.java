package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.plan.Leftovers;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.WritePlan;
import dev.pmesh.jdbc.internal.guard.plan.WrittenKeys;
import dev.pmesh.jdbc.internal.store.ChoiceLabels;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Labels a write's {@link Leftovers}. */
record LeftoverLabels(Session session, Plans plans, WritePlan plan) {
  /** Call before a write that {@linkplain Leftovers#hideRows hides rows} under a label. */
  void labelChoice(Label label) throws SQLException {
    ChoiceLabels choices = session.database().choices();
    choices.raise(session.beside(), plans.schema(), plan.table(), label.anonymous());
  }

  /**
   * Call before a write that reads other rows, and again once their labels are final.
   *
   * @param done what an earlier call gave
   */
  Label expectKeys(RowLabels rows, Parameters values, Label done) throws SQLException {
    Policy policy = gate().policy();
    Leftovers left = new Leftovers(plan);
    Label grounds = left.ofFreeKeys(policy, rows);
    if (grounds != null && !done.covers(grounds)) {
      Label certain = left.certain(policy, gate().zone().label());
      freeKeys(values).expect(session.beside(), plans.schema().stamp(), grounds, certain);
    }
    return grounds == null ? done : grounds;
  }

  /**
   * Call after the write, in its transaction. With no range that is every row, so the table takes
   * the label.
   *
   * @param rows the labels of the statement's inputs
   * @param held what a row that it writes holds at least
   */
  void label(RowLabels rows, Parameters values, Label held) throws SQLException {
    Policy policy = gate().policy();
    Leftovers left = new Leftovers(plan);
    Label ofKeys = left.ofFreeKeys(policy, rows);
    if (ofKeys != null) {
      leaveToCaller(held, ofKeys, freeKeys(values).label(ofKeys, listing("k")));
    }
    boolean moves = left.mayBeAnywhere(policy, values);
    Label grounds = left.ofRows(policy, rows, moves);
    KeyRange range = moves ? null : plan.range();
    if (grounds != null && (range == null || !raise(range, values, held, grounds))) {
      new TableLabels(session, plans, plan.whole()).raiseFloor(grounds);
      leaveToCaller(held, grounds, null);
    }
  }

  /** If false, a row broke a constraint and none changed. */
  private boolean raise(KeyRange range, Parameters values, Label held, Label grounds)
      throws SQLException {
    Runner runner = session.runner();
    Sql update = new Leftovers(plan).raise(range, listing("w"));
    String text = StoredLabel.text(grounds);
    return Rechecks.pass(
        runner,
        plan.table(),
        () ->
            leaveToCaller(
                held, grounds, Runner.text(runner.run(update, values, text).getResultSet())));
  }

  private FreeKeys freeKeys(Parameters values) {
    // With no table to read, only VALUES can have listed the keys.
    boolean given = plan.analysis().scans().stream().allMatch(Scan::target);
    return new FreeKeys(session.runner(), plan.table(), values, plan.write().candidates(), given);
  }

  /** Only a rollback of the caller's needs the keys. */
  private String listing(String alias) throws SQLException {
    Transaction transaction = session.transaction();
    return transaction.isCallers()
        ? new WrittenKeys(plan.table()).listing(alias, transaction.mostKeyBytes())
        : "''";
  }

  private void leaveToCaller(Label held, Label grounds, @Nullable String keys) throws SQLException {
    if (session.transaction().isCallers()) {
      session.transaction().decision().leftAlone(gate(), plan.whole(), held, grounds, keys);
    }
  }

  private Gate gate() {
    return session.readers().gate();
  }
}
