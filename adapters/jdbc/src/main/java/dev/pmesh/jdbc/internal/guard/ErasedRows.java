package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.internal.store.Queries.Work;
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
final class ErasedRows {
  private static final String RULE = "an erased member can have no rows";

  /** See {@code pmesh.note_member}. */
  private static final String ENTER =
      "SELECT current_setting('pmesh.guard'), set_config('pmesh.guard', 'wide', true),"
          + " set_config('pmesh.unnamed', ?::int8[]::text, true), set_config('pmesh.met', '{}', true)";

  private static final String LEAVE =
      "SELECT unnest(current_setting('pmesh.met')::text[])"
          + " FROM set_config('pmesh.guard', ?, true) mode, set_config('pmesh.unnamed', '', true) tables";

  private ErasedRows() {}

  /** Whether a write has to go through {@link #block} and {@link #around}. */
  static boolean areAmong(Policy policy, Plan plan, List<Parameters> entries) throws SQLException {
    return areNamed(policy, plan, entries) || !unnamed(policy, plan, entries).isEmpty();
  }

  /** Blocks a write whose own values name such a member. */
  static void block(Gate gate, Plan plan, List<Parameters> entries) throws SQLException {
    if (plan instanceof WritePlan write && areNamed(gate.policy(), plan, entries)) {
      reject(gate, write.whole());
    }
  }

  /** Runs a write, and blocks it if it turns out to give such a member a row. */
  static Outcome around(Session session, Plan plan, Parameters parameters, Work<Outcome> write)
      throws SQLException {
    Gate gate = session.readers().gate();
    List<Input> tables = unnamed(gate.policy(), plan, List.of(parameters));
    if (tables.isEmpty()) {
      return write.run();
    }
    long[] oids = tables.stream().mapToLong(input -> input.table().oid()).toArray();
    return session
        .transaction()
        .atomically(
            () -> {
              String mode = session.own().run(ENTER, (Object) oids).get(0);
              Outcome outcome = write.run();
              List<String> met = session.own().run(LEAVE, mode);
              if (met.stream().anyMatch(gate.policy().consent()::isErased)) {
                reject(gate, tables.get(0));
              }
              return outcome;
            });
  }

  /** The tables under {@code subjects} in which only the server will know whose rows it writes. */
  static List<Input> unnamed(Policy policy, Plan plan, List<Parameters> entries)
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

  private static boolean isTold(WritePlan plan, Whose whose, List<Parameters> entries) {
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

  private static boolean areNamed(Policy policy, Plan plan, List<Parameters> entries)
      throws SQLException {
    if (!(plan instanceof WritePlan write) || !policy.choices().hasErasures()) {
      return false;
    }
    Whose whose = plan.footprint().sources(policy).whose().get(write.table());
    for (Parameters entry : entries) {
      List<Long> members = whose == null ? null : given(write.write(), whose, entry);
      if (members != null && members.stream().anyMatch(policy.choices()::isErasedAsWritten)) {
        return true;
      }
    }
    return false;
  }

  /** The members to whom a write gives rows, or null. A default makes a new one. */
  private static @Nullable List<Long> given(Write write, Whose whose, Parameters entry) {
    return write.values().containsKey(whose.column()) ? whose.inserted(write, entry) : List.of();
  }

  private static void reject(Gate gate, Input table) {
    Zone zone = gate.zone();
    throw gate.reject(zone, zone.label(), table.store(), RULE).await();
  }
}
