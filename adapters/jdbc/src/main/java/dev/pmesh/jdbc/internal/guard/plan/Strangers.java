package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Subjects;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.Write;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which of a write's rows take in data of other members than their own. A stored label cannot name
 * those, so it is marked, and its row reaches no purpose that needs consent. See
 * journal/bugs/copy-follows-other-member.md.
 *
 * @param all whether every row does
 * @param some or else whether only the server can tell, by the member of each row that it updates
 * @param spared for an UPDATE of that kind, the member whose data goes in
 */
public record Strangers(boolean all, boolean some, long spared) {
  /** The server has met a row to mark, and the table's high-water label lacks the mark. */
  public static final String FIRST_MET = "PM020";

  static final Strangers NONE = new Strangers(false, false, 0);
  private static final Strangers ALL = new Strangers(true, false, 0);
  private static final Strangers NOT_AS_PROPOSED = new Strangers(false, true, 0);

  /** As far as can be told before the labels of its inputs are read. */
  static Strangers of(Policy policy, WritePlan plan, Parameters parameters, Subjects writer)
      throws SQLException {
    Whose whose =
        policy.consent().isUsed() && !plan.deletes()
            ? plan.footprint().sources(policy).whose().get(plan.table())
            : null;
    if (whose == null) {
      return NONE;
    }
    IndirectWrites indirect = plan.indirect();
    if (indirect != null && indirect.conveyance(policy, plan).shapesWithStrangers(whose)) {
      return ALL;
    }
    Write write = plan.write();
    Map<Scan, Whose> own = ofSameMember(policy, plan, whose.column());
    Subjects held = writer.join(ofOtherScans(policy, plan, parameters, own));
    List<Long> given = whose.inserted(write, parameters);
    List<Long> pinned = pinned(own, parameters);
    // A row that changes hands has its former member's data.
    boolean assigns = assigns(plan, whose);
    if (plan.analysis().kind() == Kind.INSERT) {
      if ((held.hasMembers() && !areAll(given != null ? given : pinned, held.only()))
          || (assigns && !write.proposed().contains(whose.column()))) {
        return ALL;
      }
      return meetsAnybody(plan, whose) && (held.hasMembers() || !own.isEmpty() || assigns)
          ? NOT_AS_PROPOSED
          : NONE;
    }
    if (assigns) {
      held = held.join(Whose.subjects(policy, given, Subjects.MIXED));
    }
    OptionalLong only = held.only();
    if (!held.hasMembers() || (only.isPresent() && areAll(pinned, only))) {
      return NONE;
    }
    return only.isEmpty() || areNot(pinned, only)
        ? ALL
        : new Strangers(false, true, only.getAsLong());
  }

  /** Whether an upsert may update a row of another member than it proposes. */
  private static boolean meetsAnybody(WritePlan plan, Whose whose) {
    Write write = plan.write();
    return plan.updates()
        && !(write.conflictOnKey() && write.table().primaryKey().contains(whose.column()));
  }

  /** The members of the rows that a write to a table under {@code subjects} changes. */
  static Subjects ofOwnRows(Policy policy, WritePlan plan, Parameters parameters)
      throws SQLException {
    Whose whose = plan.footprint().sources(policy).whose().get(plan.table());
    if (whose == null || (plan.analysis().kind() == Kind.INSERT && meetsAnybody(plan, whose))) {
      return Subjects.MIXED;
    }
    List<Long> given =
        plan.analysis().kind() == Kind.INSERT ? whose.inserted(plan.write(), parameters) : null;
    return Whose.subjects(
        policy,
        given != null ? given : pinned(ofSameMember(policy, plan, whose.column()), parameters),
        Subjects.MIXED);
  }

  /** The others whose data the write itself may put into those rows, apart from its zone's. */
  static Subjects intoOwnRows(Policy policy, WritePlan plan, Parameters parameters)
      throws SQLException {
    Whose whose = plan.footprint().sources(policy).whose().get(plan.table());
    if (whose == null) {
      return ofOtherScans(policy, plan, parameters, Map.of());
    }
    Map<Scan, Whose> own = ofSameMember(policy, plan, whose.column());
    Subjects held = ofOtherScans(policy, plan, parameters, own);
    IndirectWrites indirect = plan.indirect();
    if (indirect != null && indirect.conveyance(policy, plan).shapesWithStrangers(whose)) {
      return Subjects.MIXED;
    } else if (plan.analysis().kind() == Kind.INSERT) {
      boolean moves = assigns(plan, whose) && !plan.write().proposed().contains(whose.column());
      return moves || (meetsAnybody(plan, whose) && (assigns(plan, whose) || !own.isEmpty()))
          ? Subjects.MIXED
          : held;
    }
    return assigns(plan, whose)
        ? held.join(ofOwnRows(policy, plan, parameters))
            .join(Whose.subjects(policy, whose.inserted(plan.write(), parameters), Subjects.MIXED))
        : held;
  }

  /** The same for a MERGE or writes inside WITH, of whose scans some feed those. */
  static Subjects intoRows(Policy policy, Plan plan, Parameters parameters, Predicate<Scan> feeds)
      throws SQLException {
    // Its scans have ties only if it gives values to one table.
    Map<Scan, Whose> own = Map.of();
    String column = "";
    for (var each : plan.footprint().sources(policy).whose().entrySet()) {
      if (plan.analysis().changes().stream()
          .allMatch(
              it -> it.kind() == Kind.DELETE || it.table().equals(each.getKey().relation()))) {
        column = each.getValue().column();
        own = ofSameMember(policy, plan, column);
      }
    }
    Subjects all = Subjects.NOBODY;
    for (Scan scan : plan.analysis().scans()) {
      Whose whose = whose(policy, plan, scan);
      if (whose != null
          && feeds.test(scan)
          && !(scan.target()
              ? scan.ties().contains(new Scan.Tie(whose.column(), Scan.Tie.WRITTEN, column))
              : own.containsKey(scan))) {
        all = all.join(Whose.subjects(policy, whose.pinned(scan, parameters), Subjects.MIXED));
      }
    }
    return all;
  }

  /** Whether a SET clause names the member's column. */
  static boolean assigns(WritePlan plan, Whose whose) {
    return plan.analysis().changes().stream()
        .anyMatch(
            change -> change.kind() == Kind.UPDATE && change.columns().contains(whose.column()));
  }

  /** Whether CREATE TABLE AS gives a row under {@code subjects} other members' data. */
  public static boolean areInCopy(
      Policy policy, Plan plan, Entry entry, Target table, RowLabels rows, Attribution read)
      throws SQLException {
    Parameters parameters = entry.values();
    String column = Whose.named(policy, table.name());
    List<String> columns = Objects.requireNonNull(plan.analysis().created()).columnNames();
    if (!policy.consent().isUsed() || !columns.contains(column)) {
      return false;
    }
    Map<Scan, Whose> own = ofSameMember(policy, plan, column);
    Subjects held = entry.members().join(ofOtherScans(policy, plan, parameters, own));
    return (held.hasMembers() && !areAll(pinned(own, parameters), held.only()))
        || areAmong(policy, plan, rows, read, Set.of());
  }

  /**
   * Whether the rows that a write reads have data that no column of theirs speaks for, apart from
   * some scans'.
   */
  public static boolean areAmong(
      Policy policy, Plan plan, RowLabels rows, Attribution read, Set<Integer> seenTo)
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
          && !seenTo.contains(i)
          && sources.kept(plan.footprint().inputs().get(i).table(), read, stored).hasMembers()) {
        return true;
      }
    }
    IndirectWrites indirect = plan.indirect();
    return indirect != null && indirect.conveyance(policy, plan).shapesWithUnnamed(rows);
  }

  /** The scans of which a written row has only its own member's rows. */
  static Map<Scan, Whose> ofSameMember(Policy policy, Plan plan, String column)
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

  static @Nullable Whose whose(Policy policy, Plan plan, Scan scan) throws SQLException {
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

  /**
   * An expression for a label with the mark. It fails while the table's high-water label lacks
   * that.
   */
  static Sql withMark(Table table, Sql label) {
    return Sql.concat(
        "pmesh.joined(",
        label,
        ", CASE WHEN %s THEN '%s' ELSE pmesh.fail('%s') END)"
            .formatted(mayHaveAny(table), StoredLabel.STRANGERS, FIRST_MET));
  }

  /** A subquery for the members who have a marked row in a table. It reads none if none has. */
  static String membersWithAny(Table table, Whose whose) {
    return "(SELECT m.%1$s FROM %2$s m WHERE m.%1$s IS NOT NULL AND strpos(m.%3$s, '%4$s') > 0 AND %5$s)"
        .formatted(
            Sql.quote(whose.column()),
            table.relation().sqlName(),
            StoredLabel.COLUMN,
            StoredLabel.STRANGERS,
            mayHaveAny(table));
  }

  static String mayHaveAny(Table table) {
    return "(SELECT pmesh.covers(high_water, '%s') FROM pmesh.tables WHERE id = %d)"
        .formatted(StoredLabel.STRANGERS, table.id());
  }

  /** A condition on a scan's row. The planner would expect one in 200 to pass an equality. */
  static String areAbsent(Scan scan) {
    return "least(strpos(coalesce(%s.%s, ''), '%s'), 1) <> 1"
        .formatted(scan.alias(), StoredLabel.COLUMN, StoredLabel.STRANGERS);
  }

  /** The mark says nothing of the rows that a write leaves alone. */
  static Label unmarked(Label stored) {
    return stored.subjects().equals(Subjects.STRANGERS) ? stored.withoutSubjects() : stored;
  }
}
