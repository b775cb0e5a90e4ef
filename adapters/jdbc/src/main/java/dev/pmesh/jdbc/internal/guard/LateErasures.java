package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.policy.Policy;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the check of {@link ErasedRows} again if somebody was erased while a write was on its way.
 * Once it has run, it holds a lock for which each later erasure waits.
 */
final class LateErasures {
  private record Checked(Gate gate, Policy policy, Plan plan, List<Parameters> entries) {}

  private @Nullable Checked checked;

  /** Checks a statement under a policy that asks for consent, and runs it. */
  <T> T around(Gate gate, Plan plan, List<Parameters> entries, Work<T> statement)
      throws SQLException {
    if (!plan.writes()) {
      return statement.run();
    }
    checked = new Checked(gate, gate.policy(), plan, entries);
    try {
      ErasedRows.block(gate, plan, entries);
      return statement.run();
    } finally {
      checked = null;
    }
  }

  /** The policy under which the present statement was checked, if it had to be. */
  @Nullable Policy checkedUnder() {
    return checked == null ? null : checked.policy;
  }

  /** Call after the statement, in its transaction. */
  void checkAgain() throws SQLException {
    Checked last = checked;
    Policy now = last == null ? null : last.gate.policy();
    if (last == null || now == null || now.choices().hasSameErasures(last.policy.choices())) {
      return;
    }
    ErasedRows.block(last.gate, last.plan, last.entries);
    if (!last.policy.choices().hasErasures()
        && !ErasedRows.unnamed(now, last.plan, last.entries).isEmpty()) {
      // Nothing has listed whose rows it wrote.
      throw Stop.INPUT_ROSE.exception();
    }
  }
}
