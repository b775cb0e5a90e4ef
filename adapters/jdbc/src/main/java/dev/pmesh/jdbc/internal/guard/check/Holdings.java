package dev.pmesh.jdbc.internal.guard.check;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The whole labels of the rows that a transaction has written. A rule may forbid two categories
 * only together, so it is not enough that a table may hold what each writer brought.
 */
public final class Holdings {
  private final Set<Row> rows = new HashSet<>();

  private record Row(Input table, Label label) {
    Label held(Policy policy) {
      return Whose.nobodys(policy, table.held(policy, label));
    }
  }

  /** Blocks the write unless the table may hold a row with this label. */
  public void add(Gate gate, Input table, Label label) {
    Row row = new Row(table, label.anonymous());
    check(gate, row);
    rows.add(row);
  }

  /** Call just before the commit, as the policy may have changed. */
  public void checkAgain(Gate gate) {
    rows.forEach(row -> check(gate, row));
  }

  /** What a commit keeps in flight. */
  public Set<Map.Entry<Target, Label>> transfers(Gate gate) {
    Set<Map.Entry<Target, Label>> transfers = new HashSet<>();
    for (Row row : rows) {
      transfers.add(Map.entry(row.table.store(), row.held(gate.policy())));
    }
    return transfers;
  }

  public void forget() {
    rows.clear();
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
}
