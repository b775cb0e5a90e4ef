package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Rewrite.Assignment;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.Write;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Which of a write's rows take in data of other members than their own. A stored label cannot name
 * those, so it is marked, and its row reaches no purpose that needs consent. See
 * journal/bugs/copy-follows-other-member.md.
 *
 * @param all whether every row does
 * @param spared or else the member whose data goes in, if only the server knows whose rows it meets
 */
record Strangers(boolean all, OptionalLong spared) {
  /** The server has met a row to mark, and the table's high-water label lacks the mark. */
  static final String FIRST_MET = "PM020";

  private static final Strangers NONE = new Strangers(false, OptionalLong.empty());
  private static final Strangers ALL = new Strangers(true, OptionalLong.empty());

  /** As far as can be told before the labels of its inputs are read. */
  static Strangers of(Policy policy, WritePlan plan, Parameters parameters, Zone writer)
      throws SQLException {
    Whose whose =
        policy.consent().isUsed() && !plan.deletes()
            ? plan.footprint().sources(policy).whose().get(plan.table())
            : null;
    if (whose == null) {
      return NONE;
    }
    Write write = plan.write();
    boolean inserts = plan.analysis().kind() == Kind.INSERT;
    Map<Scan, Whose> own = ofSameMember(policy, plan, whose.column());
    Subjects held = writer.learnt().subjects().join(ofOtherScans(policy, plan, parameters, own));
    if (!inserts && write.values().containsKey(whose.column())) {
      // A row that changes hands has its former member's data.
      held = held.join(Whose.subjects(policy, whose.inserted(write, parameters), Subjects.MIXED));
    }
    if (!held.hasMembers()) {
      return NONE;
    }
    List<Long> members = inserts ? whose.inserted(write, parameters) : null;
    members = members != null ? members : pinned(own, parameters);
    OptionalLong only = held.only();
    if (only.isEmpty() || (inserts ? !areAll(members, only) : areNot(members, only))) {
      return ALL;
    }
    boolean certain =
        inserts
            ? !plan.updates()
                || (write.conflictOnKey() && write.table().primaryKey().contains(whose.column()))
            : areAll(members, only);
    return certain ? NONE : new Strangers(false, only);
  }

  /** Whether CREATE TABLE AS gives a row under {@code subjects} other members' data. */
  static boolean areInCopy(
      Gate gate, Plan plan, Parameters parameters, Target table, RowLabels rows, Attribution read)
      throws SQLException {
    Policy policy = gate.policy();
    String column = Whose.named(policy, table.name());
    List<String> columns = Objects.requireNonNull(plan.analysis().created()).columnNames();
    if (!policy.consent().isUsed() || !columns.contains(column)) {
      return false;
    }
    Map<Scan, Whose> own = ofSameMember(policy, plan, column);
    Subjects held =
        gate.zone().learnt().subjects().join(ofOtherScans(policy, plan, parameters, own));
    return (held.hasMembers() && !areAll(pinned(own, parameters), held.only()))
        || areAmong(policy, plan, rows, read);
  }

  /** Whether the rows that a write reads have data that no column of theirs speaks for. */
  static boolean areAmong(Policy policy, Plan plan, RowLabels rows, Attribution read)
      throws SQLException {
    Footprint.Sources sources = plan.footprint().sources(policy);
    if (plan instanceof WritePlan write
        && (write.deletes() || !sources.whose().containsKey(write.table()))) {
      return false;
    }
    for (Scan scan : plan.analysis().scans()) {
      int i = scan.index();
      Subjects stored = sources.fixed().get(i).join(rows.get(i).label()).subjects();
      if (!scan.target()
          && sources.kept(plan.footprint().inputs().get(i).table(), read, stored).hasMembers()) {
        return true;
      }
    }
    return false;
  }

  /** The scans of which a written row has only its own member's rows. */
  private static Map<Scan, Whose> ofSameMember(Policy policy, Plan plan, String column)
      throws SQLException {
    Map<Scan, Whose> same = new HashMap<>();
    Map<Integer, String> leaders = new HashMap<>(Map.of(Scan.Tie.WRITTEN, column));
    for (int before = -1; before != same.size(); ) {
      before = same.size();
      for (Scan scan : plan.analysis().scans()) {
        Whose whose = whose(policy, plan, scan);
        if (whose != null
            && (scan.target()
                ? plan.analysis().kind() != Kind.INSERT
                : scan.ties().stream()
                    .anyMatch(
                        tie ->
                            tie.column().equals(whose.column())
                                && tie.leader().equals(leaders.get(tie.scan()))))) {
          same.put(scan, whose);
          leaders.put(scan.index(), whose.column());
        }
      }
    }
    return same;
  }

  private static Subjects ofOtherScans(
      Policy policy, Plan plan, Parameters parameters, Map<Scan, Whose> own) throws SQLException {
    Subjects all = Subjects.NOBODY;
    for (Scan scan : plan.analysis().scans()) {
      Whose whose = scan.target() ? null : whose(policy, plan, scan);
      if (whose != null && !own.containsKey(scan)) {
        List<Long> pinned = whose.pinned(scan, parameters);
        all = all.join(Whose.subjects(policy, pinned, Attribution.unnamed(plan, scan)));
      }
    }
    return all;
  }

  private static @Nullable Whose whose(Policy policy, Plan plan, Scan scan) throws SQLException {
    Footprint footprint = plan.footprint();
    return footprint.sources(policy).whose().get(footprint.inputs().get(scan.index()).table());
  }

  /** The members of the written rows, if the scans that lead to them list those. */
  private static @Nullable List<Long> pinned(Map<Scan, Whose> own, Parameters parameters) {
    for (Map.Entry<Scan, Whose> each : own.entrySet()) {
      Scan scan = each.getKey();
      if (scan.target() || scan.ties().stream().anyMatch(tie -> tie.scan() == Scan.Tie.WRITTEN)) {
        return each.getValue().pinned(scan, parameters);
      }
    }
    return null;
  }

  private static boolean areAll(@Nullable List<Long> members, OptionalLong one) {
    return members != null && members.stream().allMatch(m -> OptionalLong.of(m).equals(one));
  }

  private static boolean areNot(@Nullable List<Long> members, OptionalLong one) {
    return members != null && !members.contains(one.orElseThrow());
  }

  boolean arePossible() {
    return all || spared.isPresent();
  }

  /** The write in the form that marks all but the {@link #spared} member's rows. */
  static WritePlan sparing(Policy policy, Plans plans, WritePlan plan) throws SQLException {
    Whose whose = plan.footprint().sources(policy).whose().get(plan.table());
    return (WritePlan)
        plans.screened(plan, new ScreenedForm(Map.of(), Map.of(), Map.of(), true, whose));
  }

  /** With the parameter that this form adds. */
  Parameters added(WritePlan plan, Parameters parameters) {
    return parameters.withOwn(ownParameter(plan), new long[] {spared.orElseThrow()});
  }

  private static int ownParameter(WritePlan plan) {
    return plan.analysis().parameterCount() + 2;
  }

  /** The assignment of an updated row's label, in that form. */
  static Assignment mark(WritePlan plan, Whose whose, Assignment label) {
    String id = plan.write().alias() + "." + Sql.quote(whose.column());
    // A row with no member may be given one.
    String ownerless = plan.write().values().containsKey(whose.column()) ? "true" : "false";
    String marked =
        "CASE WHEN (SELECT pmesh.covers(high_water, '%1$s') FROM pmesh.tables WHERE id = %2$d) THEN '%1$s' ELSE pmesh.fail('%3$s') END"
            .formatted(StoredLabel.STRANGERS, plan.table().id(), FIRST_MET);
    return new Assignment(
        label.column(),
        Sql.concat(
            Sql.of(
                "CASE WHEN coalesce(%s = ANY (?::int8[]), %s) THEN "
                    .formatted(whose.key(id, true), ownerless),
                ownParameter(plan)),
            label.value(),
            " ELSE pmesh.joined(",
            label.value(),
            ", " + marked + ") END"));
  }

  /** A condition on a scan's row. */
  static String areAbsent(Scan scan) {
    return "strpos(concat(%s.%s), '%s') = 0"
        .formatted(scan.alias(), StoredLabel.COLUMN, StoredLabel.STRANGERS);
  }

  /** A label with the mark. It blocks the write if the table's own purposes need consent. */
  static Label marked(Gate gate, Target table, Label label) {
    Zone zone = gate.zone();
    Denial.requireNone(gate.tryMix(zone, label, table));
    if (Screening.enforced(gate.policy(), List.of(table)).isNeeded()) {
      throw gate.reject(zone, label, table, Gate.MIXING_RULE).await();
    }
    return label.about(Subjects.STRANGERS);
  }

  /** The mark says nothing of the rows that a write leaves alone. */
  static Label unmarked(Label stored) {
    return stored.subjects().equals(Subjects.STRANGERS) ? stored.withoutSubjects() : stored;
  }
}
