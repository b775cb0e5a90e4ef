package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Write;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a late request, a job or a consumer that lags from putting an erased member's row back. If
 * a statement's own values do not tell whose rows it writes, the tables' triggers do.
 */
public final class ErasedMembers {
  public static final String RULE = "an erased member can have no rows";

  /** See {@code pmesh.note_member}. */
  public static final String WATCH =
      "SELECT current_setting('pmesh.guard'), set_config('pmesh.guard', 'wide', true),"
          + " set_config('pmesh.unnamed', ?::int8[]::text, true), set_config('pmesh.met', '{}', true)";

  public static final String MET =
      "SELECT unnest(current_setting('pmesh.met')::text[])"
          + " FROM set_config('pmesh.guard', ?, true) mode, set_config('pmesh.unnamed', '', true) tables";

  private ErasedMembers() {}

  /** The tables under {@code subjects} in which only the server will know whose rows it writes. */
  public static List<Input> unnamed(Policy policy, Plan plan, List<Entry> entries)
      throws SQLException {
    if (!policy.choices().hasErasures()) {
      return List.of();
    }
    List<Input> unnamed = new ArrayList<>();
    for (Input written : plan.written()) {
      Whose whose = Whose.of(policy, written.table());
      if (whose != null
          && !(plan instanceof WritePlan write
              && written.equals(write.whole())
              && isTold(write, whose, entries))) {
        unnamed.add(written);
      }
    }
    return unnamed;
  }

  private static boolean isTold(WritePlan plan, Whose whose, List<Entry> entries) {
    Write write = plan.write();
    boolean generated =
        write.table().columns().stream()
            .anyMatch(
                column -> column.name().equals(whose.column()) && !column.derivedFrom().isEmpty());
    boolean moves =
        plan.analysis().kind() == Kind.INSERT
            && write.changesKey()
            && (write.newKey() == null || write.newKey().containsKey(whose.column()));
    return plan.deletes()
        || !(plan.isTriggered()
            || generated
            || moves
            || entries.stream().anyMatch(entry -> given(write, whose, entry) == null));
  }

  /** Whether a write's own values name such a member. */
  public static boolean areNamed(Policy policy, Plan plan, List<Entry> entries)
      throws SQLException {
    if (!(plan instanceof WritePlan write) || !policy.choices().hasErasures()) {
      return false;
    }
    Whose whose = plan.footprint().sources(policy).whose().get(write.table());
    for (Entry entry : entries) {
      List<Long> members = whose == null ? null : given(write.write(), whose, entry);
      if (members != null && members.stream().anyMatch(policy.choices()::isErasedAsWritten)) {
        return true;
      }
    }
    return false;
  }

  /** The members to whom a write gives rows, or null. A default makes a new one. */
  private static @Nullable List<Long> given(Write write, Whose whose, Entry entry) {
    return write.values().containsKey(whose.column())
        ? whose.inserted(write, entry.values())
        : List.of();
  }
}
