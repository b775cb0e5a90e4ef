package dev.pmesh.jdbc.internal.guard;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Origins;
import dev.pmesh.jdbc.internal.guard.plan.Inheritance;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The rows that {@link Screening} leaves out although no member of theirs has refused: those with
 * {@code Strangers}' data, and those with no member. It finds them, so that they pass while
 * everybody consents, and are reported otherwise. See journal/bugs/copy-reads-as-empty.md.
 *
 * @param sifted by scan, where marked rows are left out or take their members' rows along
 * @param filtered by scan, where rows are left out by their members
 */
record UnattributedRows(
    Session session,
    Plan plan,
    Parameters parameters,
    Map<Integer, Whose> sifted,
    Map<Integer, Whose> filtered) {
  private static final String RULE = Consent.RULE + "rows of unknown members";

  /** By table and reader, the edition of the policy under which the audit last got a record. */
  private static final Map<Table, Map<String, Long>> RECORDED = new MapMaker().weakKeys().makeMap();

  /** The scans that may have such rows. It takes the labels of all rows in their ranges. */
  SortedSet<Integer> find(RowLabels stored) throws SQLException {
    SortedSet<Integer> found = new TreeSet<>();
    for (Map.Entry<Integer, Whose> each : sifted.entrySet()) {
      Scan scan = scan(each.getKey());
      if ((isMarked(stored.get(scan.index())) || isMarked(input(scan.index()).table().floor()))
          && (each.getValue().pinned(scan, parameters) == null
              || holds(Inheritance.ofPinned(plan, scan, each.getValue())))) {
        found.add(scan.index());
      }
    }
    for (Map.Entry<Integer, Whose> each : filtered.entrySet()) {
      Input input = input(each.getKey());
      String column = each.getValue().column();
      if (input.table().isNullable(column)
          && !scan(each.getKey()).limits().containsKey(column)
          && !isJoinedOn(scan(each.getKey()), column)
          && holds(anyRow(input, Sql.quote(column) + " IS NULL"))) {
        found.add(each.getKey());
      }
    }
    return found;
  }

  /** If so, a row with no member meets no other. */
  private static boolean isJoinedOn(Scan scan, String column) {
    return scan.ties().stream().anyMatch(tie -> tie.scan() >= 0 && tie.column().equals(column));
  }

  /** Whether one of them reads a copy in which every row is marked, so that none would be left. */
  boolean fillACopy(SortedSet<Integer> scans) throws SQLException {
    for (int scan : scans) {
      Input input = input(scan);
      String unmarked = "strpos(%s, '%s') = 0".formatted(StoredLabel.COLUMN, StoredLabel.STRANGERS);
      if (isMarked(input.table().floor()) && !holds(anyRow(input, unmarked))) {
        return true;
      }
    }
    return false;
  }

  /** Counts each omission, records the first since anybody's last choice, and warns the caller. */
  Outcome reported(Outcome partial, SortedSet<Integer> scans) throws SQLException {
    Gate gate = session.readers().gate();
    Policy policy = gate.policy();
    String reader = session.readers().last().name();
    for (int scan : scans) {
      Table table = input(scan).table();
      Label label = plan.footprint().sources(policy).fixed().get(scan).withoutSubjects();
      gate.count(
          Origins.of(gate, plan.footprint()).of(scan),
          session.readers().last(),
          label,
          FlowCount.Outcome.OMITTED);
      Map<String, Long> recorded = RECORDED.computeIfAbsent(table, t -> new ConcurrentHashMap<>());
      if (!Objects.equals(recorded.get(reader), policy.edition())) {
        gate.record(session.readers().omission(table, label, RULE, 1));
        recorded.put(reader, policy.edition());
      }
    }
    return partial.warning(
        "rows of %s may be left out: they have no member, or other members' data, and not all members consent"
            .formatted(
                scans.stream()
                    .map(scan -> input(scan).table().name())
                    .distinct()
                    .collect(Collectors.joining(", "))));
  }

  private static boolean isMarked(StoredLabel label) {
    return label.label().subjects().equals(Subjects.STRANGERS);
  }

  private static Sql anyRow(Input input, String condition) {
    return Sql.concat(
        "EXISTS (SELECT",
        input.rows(),
        (input.range() == null ? " WHERE " : " AND ") + condition + ")");
  }

  private boolean holds(Sql condition) throws SQLException {
    Sql query = Sql.concat("SELECT 1 WHERE ", condition);
    return session.runner().run(query, parameters).getResultSet().next();
  }

  private Scan scan(int index) {
    return plan.analysis().scans().get(index);
  }

  private Input input(int scan) {
    return plan.footprint().inputs().get(scan);
  }
}
