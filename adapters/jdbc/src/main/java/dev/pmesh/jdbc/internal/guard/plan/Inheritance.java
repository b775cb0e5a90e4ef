package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A copy from tables that have marked rows, in the form that marks a row only if a member whose
 * rows went into it has one there. The statement looks that up in its own snapshot.
 *
 * @param scans those whose marks it sees to
 * @param member how the statement names a written row's member, for the scans that are tied to her
 */
public record Inheritance(Map<Integer, Source> scans, String member) implements Plan.Form {
  private static final String ALIAS = "pmesh_marked";
  private static final int FEW = 8;

  /** If it is not tied, it is pinned. */
  record Source(Whose whose, boolean tied) {}

  /** For a write to a table under {@code subjects}. */
  public static Inheritance of(Policy policy, WritePlan plan, Parameters parameters)
      throws SQLException {
    Whose own = Objects.requireNonNull(plan.footprint().sources(policy).whose().get(plan.table()));
    String member =
        plan.analysis().kind() == Kind.INSERT
            ? plan.write().selected().getOrDefault(own.column(), "")
            : plan.write().alias() + "." + Sql.quote(own.column());
    Map<Scan, Whose> tied =
        member.isEmpty() ? Map.of() : Strangers.ofSameMember(policy, plan, own.column());
    Map<Integer, Source> scans = new TreeMap<>();
    for (Scan scan : plan.analysis().scans()) {
      Whose whose = scan.target() ? null : Strangers.whose(policy, plan, scan);
      if (whose != null
          && (tied.containsKey(scan) || areFew(plan, whose.pinned(scan, parameters)))) {
        scans.put(scan.index(), new Source(whose, tied.containsKey(scan)));
      }
    }
    return new Inheritance(scans, member);
  }

  /** Whether the statement has room to list a scan's members once more. */
  static boolean areFew(Plan plan, @Nullable List<Long> pinned) {
    return pinned != null
        && pinned.size() <= FEW
        && plan.analysis().parameterCount() < Limits.PARAMETERS / 2;
  }

  /** A condition: whether any member to whom a scan is pinned has a marked row in its table. */
  public static Sql ofPinned(Plan plan, Scan scan, Whose whose) {
    return exists(
        plan, scan, Objects.requireNonNull(scan.limits().get(whose.column())).predicate(ALIAS));
  }

  /** It reads no row while the table has no mark. */
  private static Sql exists(Plan plan, Scan scan, Sql ofMembers) {
    Table table = plan.footprint().inputs().get(scan.index()).table();
    return Sql.concat(
        "EXISTS (SELECT FROM %s %s WHERE strpos(%2$s.%s, '%s') > 0 AND %s AND "
            .formatted(
                table.relation().sqlName(),
                ALIAS,
                StoredLabel.COLUMN,
                StoredLabel.STRANGERS,
                Strangers.mayHaveAny(table)),
        ofMembers,
        ")");
  }

  @Override
  public Plan of(Plan plan) {
    WritePlan write = (WritePlan) plan;
    List<Sql> met = new ArrayList<>();
    scans.forEach(
        (index, source) -> {
          Scan scan = plan.analysis().scans().get(index);
          String column = ALIAS + "." + Sql.quote(source.whose.column());
          met.add(
              source.tied
                  ? exists(plan, scan, Sql.of(column + " = " + member))
                  : ofPinned(plan, scan, source.whose));
        });
    Sql any = Sql.builder().join(" OR ", met).build();
    return write.with(
        plan.analysis().through(rest -> new Marking(write, any, rest)), plan.footprint());
  }

  private record Marking(WritePlan plan, Sql met, Rewrite rest) implements Rewrite.Forwarding {
    @Override
    public List<Assignment> inserted() {
      return rest.inserted().stream().map(this::marked).toList();
    }

    /** An upsert's row takes the mark from the one that was proposed. */
    @Override
    public List<Assignment> updated() {
      return plan.analysis().kind() == Kind.INSERT
          ? rest.updated()
          : rest.updated().stream().map(this::marked).toList();
    }

    private Assignment marked(Assignment label) {
      Sql marked = Strangers.withMark(plan.table(), label.value());
      return new Assignment(
          label.column(),
          Sql.concat("CASE WHEN ", met, " THEN ", marked, " ELSE ", label.value(), " END"));
    }
  }
}
