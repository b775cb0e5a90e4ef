package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.internal.store.Table;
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
    raiseHighWater(label);
    session.transaction().wrote(whole, label);
  }

  /**
   * Clients with no guard read all that an open table holds, so their sink must admit each rise.
   */
  void raiseHighWater(Label label) throws SQLException {
    Table table = whole.table();
    if (table.highWater().covers(label.anonymous())) {
      return;
    }
    if (table.isOpen()) {
      Gate gate = session.readers().gate();
      Label all =
          Whose.nobodys(gate.policy(), whole.held(gate.policy(), table.highWater().join(label)));
      Target clients = gate.target(Table.sinkOf(plans.schema().database(), table.name())).asExit();
      gate.check(all, clients, gate.self().name(), gate.zone().id());
    }
    session.database().raise(session.beside(), plans.schema(), table, label.anonymous());
  }

  boolean everyReadHas(Label label) {
    return whole.held(session.readers().gate().policy(), Label.PUBLIC).covers(label.anonymous());
  }
}
