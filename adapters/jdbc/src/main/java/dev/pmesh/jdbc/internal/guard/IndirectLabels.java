package dev.pmesh.jdbc.internal.guard;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Booleans;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Clearance;
import dev.pmesh.jdbc.internal.guard.check.Origins;
import dev.pmesh.jdbc.internal.guard.plan.Conveyance;
import dev.pmesh.jdbc.internal.guard.plan.IndirectWrites;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Steps;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.guard.plan.WrittenKeys;
import dev.pmesh.jdbc.internal.store.Effects.Manner;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Labels one run's {@link IndirectWrites}. Each such table takes the label of all that had a say in
 * it. Only the rows that a cascade deletes are known, and get tombstones. The tables' triggers give
 * {@code Strangers}' mark to the rows that need it.
 */
final class IndirectLabels {
  private static final String WATCH =
      "SELECT current_setting('search_path'), set_config('pmesh.guard', 'wide', true),"
          + " set_config('pmesh.gone', '', true), CASE WHEN ? THEN set_config('search_path', 'public', true) END";
  private static final Sql GONE =
      Sql.of(
          "SELECT set_config('pmesh.guard', 'on', true), set_config('search_path', ?, true);"
              + " SELECT e ->> 0, e ->> 1, e ->> 2"
              + " FROM json_array_elements(('[' || ltrim(current_setting('pmesh.gone'), ',') || ']')::json) e",
          -1);

  /** See {@code pmesh.mark_row}. */
  private static final String MARK =
      """
      SELECT set_config('pmesh.marked', '{}', true), set_config('pmesh.marking', jsonb_object_agg(
        rel, jsonb_build_array(col, CASE WHEN filled THEN ?::text END))::text, true)
      FROM unnest(?::int8[], ?::text[], ?::boolean[]) given (rel, col, filled)""";

  private static final String MARKED =
      "SELECT unnest(current_setting('pmesh.marked')::int8[]) FROM set_config('pmesh.marking', '', true)";

  /** In place of a table that has had a row marked: some row has been left as it is. */
  private static final String SPARED = "0";

  /** Rows that cascades have deleted, with the label that they had. */
  private record Gone(int table, String label, String keys) {}

  /** A table whose rows may be marked. It is not filled if only a change of hands marks them. */
  private record Marking(Input whole, Whose whose, boolean filled) {}

  private final Session session;
  private final Gate gate;
  private final Plans plans;
  private final IndirectWrites writes;
  private final Parameters values;
  private final Conveyance conveyance;
  private final List<Marking> markings = new ArrayList<>();
  private final boolean anyFilled;

  /** The members whose data goes into the rows. */
  private final Subjects held;

  private String path = "";

  /** Takes the labels of the statement's inputs and its effects', and raises those of the locks. */
  IndirectLabels(Session session, Plans plans, Steps steps, RowLabels before) throws SQLException {
    this.session = session;
    this.gate = session.readers().gate();
    this.plans = plans;
    this.writes = requireNonNull(steps.plan().indirect());
    this.values = steps.values();
    Label ahead = gate.zone().label().join(read(before).check(gate.zone()));
    conveyance = writes.conveyance(gate.policy(), steps.plan());
    Map<Table, Whose> whose = writes.footprint().sources(conveyance.policy()).whose();
    anyFilled =
        writes.targets().stream()
            .anyMatch(it -> it.manner() == Manner.ANY && whose.containsKey(it.whole().table()));
    if (!anyFilled) {
      held = Subjects.NOBODY;
    } else if (conveyance.hasUnnamed(before)) {
      held = Subjects.MIXED;
    } else {
      held = conveyance.members(values).join(steps.entries().get(0).members());
    }
    for (IndirectWrites.Written written : writes.targets()) {
      Table table = written.whole().table();
      Whose own = whose.get(table);
      boolean filled = written.manner() == Manner.ANY && held.hasMembers();
      if (own != null
          && (filled || writes.assigned().getOrDefault(table, Set.of()).contains(own.column()))) {
        markings.add(new Marking(written.whole(), own, filled));
      }
    }
    session.transaction().conflicts().raise(plans, writes.footprint().relations(), ahead);
    session.transaction().conflicts().link(plans, writes.footprint().relations(), false);
    session.database().noteWrite();
  }

  /** Call before the statement, in its transaction. */
  void watch() throws SQLException {
    session.transaction().limitIdling();
    path = session.own().run(WATCH, writes.needsPath()).get(0);
    if (!markings.isEmpty()) {
      OptionalLong only = held.only();
      session
          .own()
          .run(
              MARK,
              only.isPresent() ? String.valueOf(only.getAsLong()) : "all",
              markings.stream().mapToLong(table -> table.whole.table().oid()).toArray(),
              markings.stream().map(table -> table.whose.column()).toArray(String[]::new),
              Booleans.toArray(markings.stream().map(Marking::filled).toList()));
    }
  }

  /** Call after it. */
  void label() throws SQLException {
    List<String> marked = markings.isEmpty() ? List.of(SPARED) : session.own().run(MARKED);
    List<Gone> gone = new ArrayList<>();
    for (ResultSet rows = Runner.trailing(session.runner().run(GONE, values, path));
        rows.next(); ) {
      gone.add(new Gone(rows.getInt(1), rows.getString(2), rows.getString(3)));
    }
    RowLabels after = session.probe(writes.footprint(), values);
    Clearance read = read(after);
    var unused = read.check(gate.zone());
    // Once it has marked a row, the marks among its inputs may be its own.
    boolean sparedAll = !held.hasMembers() || marked.equals(List.of(SPARED));
    if (anyFilled
        && sparedAll
        && !held.equals(Subjects.MIXED)
        && conveyance.hasGainedUnnamed(after)) {
      throw Stop.INPUT_ROSE.exception();
    }
    for (Marking table : markings) {
      if (marked.contains(String.valueOf(table.whole.table().oid()))) {
        var unusedMark = new TableLabels(session, plans, table.whole).mark(Label.PUBLIC);
      }
    }
    for (IndirectWrites.Written written : writes.targets()) {
      int id = written.whole().table().id();
      label(written, read, gone.stream().filter(rows -> rows.table == id).toList());
    }
  }

  private void label(IndirectWrites.Written written, Clearance read, List<Gone> gone)
      throws SQLException {
    Input whole = written.whole();
    Label grounds = read.part(writes.footprint().inputs().size());
    for (int decider : written.deciders()) {
      grounds = grounds.join(read.part(decider));
    }
    TableLabels table = new TableLabels(session, plans, whole);
    WrittenKeys keys = new WrittenKeys(whole.table());
    if (written.manner() != Manner.LISTED) {
      table.wroteAnyRow(grounds);
      for (Gone rows : gone) {
        session.runner().runOwn(keys.bury(), rows.label, "[" + rows.keys + "]", rows.label);
      }
    } else {
      // Taking a member's rows away needs no consent.
      grounds = Whose.nobodys(gate.policy(), grounds);
      Label label = Whose.nobodys(gate.policy(), gate.zone().label()).join(grounds);
      if (gone.isEmpty() && table.everyReadHas(grounds)) {
        return;
      }
      table.admit(label);
      table.leftAnyRow(label, grounds);
      String text = StoredLabel.text(label);
      for (Gone rows : gone) {
        session.runner().runOwn(keys.bury(), text, "[" + rows.keys + "]", rows.label);
        if (session.transaction().isCallers() && !keys.byPlace()) {
          session.transaction().decision().wrote(gate, whole, label, rows.keys);
        } else if (session.transaction().isCallers()) {
          session.transaction().decision().wroteAnyRow(whole, label, gate.zone());
        }
      }
    }
    for (int decider : written.deciders()) {
      Origins.of(gate, writes.footprint()).count(decider, whole.store(), read.part(decider));
    }
  }

  /** None of it reaches the service. */
  private Clearance read(RowLabels rows) {
    return new Clearance(session.readers().nobody(), writes.footprint(), rows);
  }
}
