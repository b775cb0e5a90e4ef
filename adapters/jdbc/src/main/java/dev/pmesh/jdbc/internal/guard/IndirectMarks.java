package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Subjects;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Has the tables' triggers give {@link Strangers}' mark to the rows that a statement writes and
 * does not label itself. It serves one run, inside {@link Ripples#around}.
 */
final class IndirectMarks {
  /** See {@code pmesh.mark_row}. */
  private static final String ENTER =
      """
      SELECT set_config('pmesh.marked', '{}', true), set_config('pmesh.marking', jsonb_object_agg(
        rel, jsonb_build_array(col, CASE WHEN filled THEN ?::text END))::text, true)
      FROM unnest(?::int8[], ?::text[], ?::boolean[]) given (rel, col, filled)""";

  private static final String LEAVE =
      "SELECT unnest(current_setting('pmesh.marked')::int8[]) FROM set_config('pmesh.marking', '', true)";

  /** In place of a table that has had a row marked: some row has been left as it is. */
  private static final String SPARED = "0";

  private static final String ALL = "all";

  /**
   * A table under {@code subjects}.
   *
   * @param filled false if only cascades write it
   * @param handsOver whether its rows may get other members, or none
   */
  record Written(Input whole, Whose whose, boolean filled, boolean handsOver) {}

  private final Session session;
  private final Conveyance conveyance;
  private final List<Written> tables = new ArrayList<>();
  private final boolean anyFilled;
  private final Subjects held;
  private List<String> marked = List.of(SPARED);

  /** Takes the labels of the statement's inputs and its effects', before it runs. */
  IndirectMarks(
      Session session,
      Conveyance conveyance,
      List<Written> written,
      Parameters parameters,
      RowLabels before)
      throws SQLException {
    this.session = session;
    this.conveyance = conveyance;
    anyFilled = written.stream().anyMatch(Written::filled);
    if (!anyFilled) {
      held = Subjects.NOBODY;
    } else if (conveyance.hasUnnamed(before)) {
      held = Subjects.MIXED;
    } else {
      held = conveyance.members(parameters).join(gate().zone().learnt().subjects());
    }
    written.stream()
        .filter(table -> table.handsOver || (table.filled && held.hasMembers()))
        .forEach(tables::add);
  }

  Outcome around(Work<Outcome> statement) throws SQLException {
    if (tables.isEmpty()) {
      return statement.run();
    }
    OptionalLong only = held.only();
    boolean[] filled = new boolean[tables.size()];
    for (int i = 0; i < filled.length; i++) {
      filled[i] = tables.get(i).filled && held.hasMembers();
    }
    session
        .own()
        .run(
            ENTER,
            only.isPresent() ? String.valueOf(only.getAsLong()) : ALL,
            tables.stream().mapToLong(table -> table.whole.table().oid()).toArray(),
            tables.stream().map(table -> table.whose.column()).toArray(String[]::new),
            filled);
    Outcome outcome = statement.run();
    marked = session.own().run(LEAVE);
    return outcome;
  }

  /** Has the tables admit the marks. Takes the inputs' labels as they are afterwards. */
  void settle(Plans plans, RowLabels after) throws SQLException {
    // Once it has marked a row, the marks among its inputs may be its own.
    boolean sparedAll = !held.hasMembers() || marked.equals(List.of(SPARED));
    if (anyFilled
        && sparedAll
        && !held.equals(Subjects.MIXED)
        && conveyance.hasGainedUnnamed(after)) {
      throw Stop.INPUT_ROSE.exception();
    }
    for (Written table : tables) {
      if (marked.contains(String.valueOf(table.whole.table().oid()))) {
        Label mark = Strangers.marked(gate(), table.whole.store(), Label.PUBLIC);
        new TableLabels(session, plans, table.whole).raiseHighWater(mark);
      }
    }
  }

  private Gate gate() {
    return session.readers().gate();
  }
}
