package dev.pmesh.jdbc.internal.guard.check;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.internal.guard.plan.CapturedRows;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The whole labels of the rows that a transaction has written. A rule may forbid two categories
 * only together, so it is not enough that a table may hold what each writer brought. If logical
 * replication streams the table, its sink gets those rows too.
 */
public final class Holdings {
  private final Set<Row> rows = new HashSet<>();

  private final Set<CapturedRows> captured = new HashSet<>();

  private record Row(Input table, Label label) {
    Label held(Policy policy) {
      return Whose.nobodys(policy, table.held(policy, label));
    }
  }

  /** Blocks the write unless the table may hold a row with this label. */
  public void add(Gate gate, Input table, Label label) throws SQLException {
    add(gate, table, label, Label.PUBLIC);
  }

  /** The same with the sources of the columns that are set, which need not be streamed. */
  public void add(Gate gate, Input table, Label label, Label ofColumns) throws SQLException {
    Row row = new Row(table, label.join(ofColumns).anonymous());
    check(gate, row);
    rows.add(row);
    CapturedRows streamed = CapturedRows.of(table, label);
    if (streamed != null && !captured.contains(streamed)) {
      add(gate, streamed);
    }
  }

  /** Blocks the write unless the sink admits the rows, and counts their flow. */
  public void add(Gate gate, CapturedRows streamed) throws SQLException {
    check(gate, streamed);
    captured.add(streamed);
  }

  /** Call just before the commit, as the policy may have changed. */
  public void checkAgain(Gate gate) throws SQLException {
    rows.forEach(row -> check(gate, row));
    for (CapturedRows streamed : captured) {
      if (!streamed.mayPass(gate.policy())) {
        check(gate, streamed);
      }
    }
  }

  /** What a commit keeps in flight. */
  public Set<Map.Entry<Target, Label>> transfers(Gate gate) throws SQLException {
    Set<Map.Entry<Target, Label>> transfers = new HashSet<>();
    for (Row row : rows) {
      transfers.add(Map.entry(row.table.store(), row.held(gate.policy())));
    }
    Policy policy = gate.policy();
    for (CapturedRows streamed : captured) {
      if (streamed.hasSink(policy)) {
        transfers.add(Map.entry(gate.target(streamed.sink()).asExit(), streamed.label(policy)));
      }
    }
    return transfers;
  }

  public void forget() {
    rows.clear();
    captured.clear();
  }

  private static void check(Gate gate, Row row) {
    Policy policy = gate.policy();
    TableChecks table = new TableChecks(gate, row.table.store());
    if (!row.table.store().under(policy).carrier() && !table.mayHold(policy, row.held(policy))) {
      String writer = gate.self().name();
      table.requireHeld(
          row.held(policy), writer, List.of(new AuditEvent.Entry(writer, row.held(policy))));
    }
  }

  /** With no sink it fails, since a block would make a consumer skip its record. */
  private static void check(Gate gate, CapturedRows streamed) throws SQLException {
    Policy policy = gate.policy();
    if (streamed.hasSink(policy)) {
      new TableChecks(gate, gate.target(streamed.sink()).asExit()).send(streamed.label(policy));
    } else if (!streamed.mayPass(policy)) {
      throw new SQLException(
          "logical replication streams the changes of this table, and the policy has no sink '"
              + streamed.sink()
              + "' for its readers",
          "55000");
    }
  }
}
