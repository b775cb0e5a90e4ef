package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.TableChecks;
import dev.pmesh.jdbc.internal.guard.plan.CapturedRows;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.OpenTable;
import java.sql.SQLException;
import java.util.List;

/**
 * Where the rows of a write cannot be had, their table takes the label. Use it in a transaction.
 */
record TableLabels(Session session, Plans plans, Input whole) {

  /** After a write of the zone's, in which more had a say. */
  void wroteAnyRow(Label grounds) throws SQLException {
    Gate gate = session.readers().gate();
    Transaction transaction = session.transaction();
    Label label = new TableChecks(gate, whole.store()).send().join(grounds);
    admit(label);
    transaction.ending().confirmAtCommitIf(true);
    if (!everyReadHas(label)) {
      raiseFloor(label);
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
      raiseFloor(grounds);
      if (transaction.isCallers()) {
        transaction.decision().leftAlone(gate, whole, label, grounds, null);
      }
    }
  }

  /** Blocks the write unless the table may hold a label, and has the high-water label cover it. */
  void admit(Label label) throws SQLException {
    session.transaction().holdings().add(session.readers().gate(), whole, label);
    raiseHighWater(label);
    session.transaction().wrote(whole, label);
  }

  /** Gives a label with {@code Strangers}' mark, once the table admits that. */
  Label mark(Label label) throws SQLException {
    Label marked = new TableChecks(session.readers().gate(), whole.store()).marked(label);
    raiseHighWater(marked);
    return marked;
  }

  /**
   * Blocks a write that an open table's sink does not admit. One that has lost its sink, and waits
   * to be closed, takes only the labels that it has. Others have to wait too: a block would make a
   * consumer skip its record.
   */
  void raiseHighWater(Label label) throws SQLException {
    Gate gate = session.readers().gate();
    Table table = whole.table();
    if (table.mayBeCaptured()) {
      checkCaptured(label);
    }
    boolean rises = !table.highWater().covers(label.anonymous());
    String sink = table.openTo();
    if (sink != null && (rises || !whole.suitsOpenSink(gate.policy(), label))) {
      Policy policy = gate.policy();
      Label all =
          Whose.nobodys(policy, whole.held(policy, rises ? table.highWater().join(label) : label));
      Target clients = gate.target(sink).asExit();
      if (!clients.under(policy).letsThrough(all)) {
        // It may have been closed meanwhile.
        plans.requireFresh(session.access(), List.of(table));
        if (OpenTable.isListed(policy, sink)) {
          new TableChecks(gate, clients).send(all);
        } else if (!whole
            .held(policy, storedHighWater(table, session.beside()))
            .covers(label.anonymous())) {
          throw new SQLException(
              table.name()
                  + " is open to clients with no guard, and has lost its sink: run 'pmesh sql enrol' to close it",
              "55000");
        }
      }
    }
    if (rises) {
      session.database().raise(session.beside(), plans.schema(), table, label.anonymous());
    }
  }

  /** The write may change any row, and another guard may have raised that. */
  private void checkCaptured(Label label) throws SQLException {
    Table table = whole.table();
    table.capture().refresh(session.beside());
    if (table.capture().columns(table).isPresent()) {
      Label most = storedHighWater(table, session.beside()).join(label);
      CapturedRows rows = CapturedRows.of(whole, most);
      if (rows != null) {
        session.transaction().holdings().add(session.readers().gate(), rows);
      }
    }
  }

  /** Has the commit give every row a label. Blocks the write if that would close one of them. */
  void raiseFloor(Label label) throws SQLException {
    Gate gate = session.readers().gate();
    Ending ending = session.transaction().ending();
    Label due = label.join(ending.floorOf(whole.table()));
    for (Label row : closedBy(whole, due, gate.policy(), session.own())) {
      session.transaction().holdings().add(gate, whole, row);
    }
    ending.raiseFloorAtCommit(whole.table(), label);
  }

  /**
   * What the table's rows would have with a label for them all, as far as it may hold them now and
   * then no longer. They are read only if the high-water label leaves room for that.
   */
  static List<Label> closedBy(Input whole, Label floor, Policy policy, Access rows)
      throws SQLException {
    if (whole.store().under(policy).carrier()) {
      return List.of();
    }
    if (whole.mayHold(policy, storedHighWater(whole.table(), rows).join(floor))) {
      return List.of();
    }
    return rows
        .run(
            "SELECT DISTINCT " + StoredLabel.COLUMN + " FROM " + whole.table().relation().sqlName())
        .stream()
        .map(row -> StoredLabel.parse(row).label())
        .filter(row -> whole.mayHold(policy, row) && !whole.mayHold(policy, row.join(floor)))
        .map(floor::join)
        .toList();
  }

  /** The guard's copy may be lower. */
  private static Label storedHighWater(Table table, Access access) throws SQLException {
    return StoredLabel.parse(
            access.run("SELECT high_water FROM pmesh.tables WHERE id = ?", table.id()).get(0))
        .label();
  }

  boolean everyReadHas(Label label) {
    return whole.held(session.readers().gate().policy(), Label.PUBLIC).covers(label.anonymous());
  }
}
