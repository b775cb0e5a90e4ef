package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.policy.Label;
import java.sql.SQLException;

/**
 * Where the rows of a write cannot be had, their table takes the label. Use it in a transaction.
 */
record TableLabels(Session session, Plans plans, Input whole) {

  /** After a write of the zone's, in which more had a say. */
  void wroteAnyRow(Label grounds) throws SQLException {
    Gate gate = session.readers().gate();
    Transaction transaction = session.transaction();
    Label label = gate.send(whole.store()).join(grounds);
    admit(label);
    transaction.ending().confirmAtCommit();
    if (!everyReadHas(label)) {
      transaction.ending().raiseFloorAtCommit(whole.table(), label);
    }
    if (transaction.isCallers()) {
      transaction.decision().wroteAnyRow(whole, label, gate.zone());
    }
  }

  /** After a write under an admitted label, for which these grounds chose among all rows. */
  void leftAnyRow(Label label, Label grounds) throws SQLException {
    Gate gate = session.readers().gate();
    Transaction transaction = session.transaction();
    if (!everyReadHas(grounds)) {
      transaction.ending().raiseFloorAtCommit(whole.table(), grounds);
      if (transaction.isCallers()) {
        Label covered = whole.held(gate.policy(), label);
        transaction.decision().leftAlone(whole, covered, gate.zone(), grounds, null);
      }
    }
  }

  /** Blocks the write unless the table may hold a label, and has the high-water label cover it. */
  void admit(Label label) throws SQLException {
    session.transaction().holdings().add(session.readers().gate(), whole, label);
    if (!whole.table().highWater().covers(label.anonymous())) {
      session.database().raise(session.beside(), plans.schema(), whole.table(), label.anonymous());
    }
    session.transaction().wrote(whole, label);
  }

  boolean everyReadHas(Label label) {
    return whole.held(session.readers().gate().policy(), Label.PUBLIC).covers(label.anonymous());
  }
}
