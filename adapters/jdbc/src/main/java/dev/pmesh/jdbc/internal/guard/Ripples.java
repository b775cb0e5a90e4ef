package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Effects;
import dev.pmesh.jdbc.internal.store.Effects.Manner;
import dev.pmesh.jdbc.internal.store.Effects.Source;
import dev.pmesh.jdbc.internal.store.Firing;
import dev.pmesh.jdbc.internal.store.Queries.Work;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Labels what a statement writes beyond the rows that it labels itself: by MERGE, inside WITH, or
 * through its {@link Effects}. Each such table takes the label of all that had a say in it. Only
 * the rows that a cascade deletes are known, and get tombstones. See journal/ordinary-sql.md.
 */
final class Ripples {
  private static final String ENTER =
      "SELECT current_setting('search_path'), set_config('pmesh.guard', 'wide', true),"
          + " set_config('pmesh.gone', '', true), CASE WHEN ? THEN set_config('search_path', 'public', true) END";

  private static final Sql LEAVE =
      Sql.of(
          "SELECT set_config('pmesh.guard', 'on', true), set_config('search_path', ?, true);"
              + " SELECT e ->> 0, e ->> 1, e ->> 2"
              + " FROM json_array_elements(('[' || ltrim(current_setting('pmesh.gone'), ',') || ']')::json) e",
          -1);

  /** The statement's inputs, and then all that its effects read. */
  private final Footprint footprint;

  private final List<Ripple> ripples = new ArrayList<>();
  private final List<Firing> firings;
  private final Map<Table, Set<String>> assigned = new HashMap<>();
  private final boolean needsPath;

  /** The deciders are places among the footprint's inputs. */
  private record Ripple(Input whole, Manner manner, List<Integer> deciders) {}

  /** Rows that cascades have deleted, with the label that they had. */
  private record Gone(int table, String label, String keys) {
    void bury(Session session, WrittenKeys written, String writer) throws SQLException {
      session.runner().runOwn(written.bury(), writer, "[" + keys + "]", label);
    }
  }

  Ripples(Plans plans, Access access, Analysis analysis, Footprint own, Effects effects)
      throws SQLException {
    List<Source> sources = List.copyOf(effects.all());
    List<Input> inputs = new ArrayList<>(own.inputs());
    sources.forEach(source -> inputs.add(plans.input(source)));
    footprint = new Footprint(inputs, own.views(), own.relations(), own.check());
    firings = effects.firings();
    needsPath = effects.needsPath();
    int first = own.inputs().size();
    boolean byKey = goesByKeyAlone(analysis) && effects.early().isEmpty();
    for (Map.Entry<Table, Manner> written : effects.written().entrySet()) {
      Table table = written.getKey();
      IntStream deciders =
          IntStream.concat(
              IntStream.range(0, byKey && written.getValue() != Manner.ANY ? 0 : first),
              effects.deciders(table).stream().mapToInt(source -> first + sources.indexOf(source)));
      Input whole = plans.whole(access, table.relation());
      ripples.add(new Ripple(whole, written.getValue(), deciders.boxed().toList()));
      assigned.put(table, effects.assigned(table));
    }
  }

  /** If so, what a row refers to decides its fate, whatever the row at the far end holds. */
  private static boolean goesByKeyAlone(Analysis analysis) {
    if (analysis.kind() != Analysis.Kind.DELETE
        || analysis.scans().size() > 1
        || !analysis.views().isEmpty()) {
      return false;
    }
    Scan scan = analysis.scans().get(0);
    return scan.uses().entrySet().stream()
        .filter(use -> !use.getValue().equals(Set.of(Scan.Clause.RETURNING)))
        .allMatch(use -> scan.table().primaryKey().contains(use.getKey()));
  }

  Footprint footprint() {
    return footprint;
  }

  List<Input> written() {
    return ripples.stream().map(Ripple::whole).toList();
  }

  Conveyance conveyance(Policy policy, Plan plan) {
    return new Conveyance(policy, plan, firings, assigned);
  }

  private List<IndirectMarks.Written> ofMembers(Policy policy) throws SQLException {
    List<IndirectMarks.Written> tables = new ArrayList<>();
    for (Ripple ripple : ripples) {
      Whose whose = footprint.sources(policy).whose().get(ripple.whole.table());
      if (whose != null) {
        tables.add(
            new IndirectMarks.Written(
                ripple.whole,
                whose,
                ripple.manner == Manner.ANY,
                assigned.getOrDefault(ripple.whole.table(), Set.of()).contains(whose.column())));
      }
    }
    return tables;
  }

  Outcome around(
      Session session, Plans plans, Plan plan, Parameters parameters, Work<Outcome> statement)
      throws SQLException {
    Runner runner = session.runner();
    Gate gate = session.readers().gate();
    RowLabels before = probe(session, parameters);
    Label ahead = gate.zone().label().join(read(session, before).check(gate.zone()));
    Policy policy = gate.policy();
    IndirectMarks marks =
        new IndirectMarks(session, conveyance(policy, plan), ofMembers(policy), parameters, before);
    session.transaction().conflicts().raise(plans, footprint.relations(), ahead);
    session.transaction().conflicts().link(plans, footprint.relations(), false);
    session.database().noteWrite();
    return session
        .transaction()
        .atomically(
            () -> {
              session.transaction().limitIdling();
              String path = session.own().run(ENTER, needsPath).get(0);
              Outcome outcome = marks.around(statement);
              List<Gone> gone = new ArrayList<>();
              for (ResultSet rows = Runner.trailing(runner.run(LEAVE, parameters, path));
                  rows.next(); ) {
                gone.add(new Gone(rows.getInt(1), rows.getString(2), rows.getString(3)));
              }
              RowLabels after = probe(session, parameters);
              Clearance read = read(session, after);
              var unused = read.check(gate.zone());
              marks.settle(plans, after);
              for (Ripple ripple : ripples) {
                int id = ripple.whole.table().id();
                label(
                    session,
                    plans,
                    ripple,
                    read,
                    gone.stream().filter(g -> g.table == id).toList());
              }
              return outcome;
            });
  }

  private RowLabels probe(Session session, Parameters parameters) throws SQLException {
    RowLabels rows = session.transaction().ownWrites(footprint);
    return rows.addList(session.runner().probe(footprint, parameters));
  }

  /** None of it reaches the service. */
  private Clearance read(Session session, RowLabels rows) {
    return new Clearance(session.readers().nobody(), footprint, rows);
  }

  private void label(Session session, Plans plans, Ripple ripple, Clearance read, List<Gone> gone)
      throws SQLException {
    Gate gate = session.readers().gate();
    Input whole = ripple.whole;
    Label grounds = read.part(footprint.inputs().size());
    for (int decider : ripple.deciders) {
      grounds = grounds.join(read.part(decider));
    }
    TableLabels table = new TableLabels(session, plans, whole);
    WrittenKeys keys = new WrittenKeys(whole.table());
    if (ripple.manner != Manner.LISTED) {
      table.wroteAnyRow(grounds);
      for (Gone rows : gone) {
        rows.bury(session, keys, rows.label);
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
      for (Gone rows : gone) {
        rows.bury(session, keys, StoredLabel.text(label));
        if (session.transaction().isCallers() && !keys.byPlace()) {
          Label covered = whole.held(gate.policy(), label);
          session.transaction().decision().wrote(whole, covered, gate.zone(), rows.keys);
        } else if (session.transaction().isCallers()) {
          session.transaction().decision().wroteAnyRow(whole, label, gate.zone());
        }
      }
    }
    for (int decider : ripple.deciders) {
      footprint.origins(gate).count(decider, whole.store(), read.part(decider));
    }
  }
}
