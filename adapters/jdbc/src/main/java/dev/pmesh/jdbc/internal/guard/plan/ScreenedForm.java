package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.base.Ascii;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A statement in the form that a {@link ConsentFilter} gives it. After the caller's parameters it
 * takes those of an {@link Admitted}.
 *
 * @param filtered by scan, where the others are left out
 * @param sifted the scans that leave out the rows with {@link Strangers}' data
 * @param led by scan, those whose leaders leave out the members who have such a row there
 * @param shown by scan, the members that each row names in its last columns
 * @param vouched the pinned scans for which each row then names a member, unless a row of theirs is
 *     marked
 * @param exact false if all ways to write a number are admitted alike
 * @param census the one that an {@code Admitted} of that kind is from
 */
public record ScreenedForm(
    Map<Integer, Whose> filtered,
    Map<Integer, Whose> sifted,
    Map<Integer, Led> led,
    Map<Integer, Whose> shown,
    Map<Integer, Whose> vouched,
    boolean exact,
    Admitted.Kind kind,
    Census census)
    implements Plan.Form {

  /** A scan whose rows matter only beside a sifted scan's rows of the same member. */
  record Led(int leader, Whose whose) {}

  /** Whom a hidden column of a group names. */
  public enum GroupColumn {
    /** Those without whom the row would not be there. */
    ROW,
    /** Those who add to a total. */
    TOTAL,
    /** Those whose own value the row may have, however many they are. */
    VALUE;

    /** The column, from an expression for a row's member, and a condition on the row. */
    Sql column(String member, Sql condition) {
      return Sql.concat("pmesh.few(" + member + ") FILTER (WHERE ", condition, ") AS " + label());
    }

    public String label() {
      return "pmesh_few_" + Ascii.toLowerCase(name());
    }
  }

  @Override
  public Plan of(Plan plan) {
    Analysis analysis = plan.analysis().through(rewrite -> new Screened(this, plan, rewrite));
    Footprint old = plan.footprint();
    List<Input> inputs = new ArrayList<>(old.inputs());
    filtered.forEach(
        (scan, whose) -> inputs.set(scan, inputs.get(scan).with(List.of(whose.column()))));
    Footprint footprint = new Footprint(inputs, old.views(), old.relations(), old.check());
    return plan instanceof WritePlan write
        ? write.with(analysis, footprint)
        : new ReadPlan(analysis, footprint);
  }

  private record Screened(ScreenedForm form, Plan plan, Rewrite rest)
      implements Rewrite.Forwarding {
    @Override
    public @Nullable Screen screen(Scan scan) {
      Whose whose = form.filtered.get(scan.index());
      Whose sifted = form.sifted.get(scan.index());
      if (whose == null) {
        return sifted == null
            ? rest.screen(scan)
            : new Screen(sifted.column(), Sql.of(sieve(scan, sifted)));
      }
      // The planner takes nearly all rows to pass a comparison of this form.
      return new Screen(
          whose.column(),
          Sql.concat(
              refusal(scan, whose.key(scan, form.exact)),
              " <> 1",
              sifted != null ? " AND " + sieve(scan, sifted) : ""));
    }

    /** Gives 1 or null for a row to leave out. Subqueries keep the planner from copying a list. */
    private Sql refusal(Scan scan, String key) {
      int first = plan.analysis().parameterCount() + 1;
      Sql bucket = Sql.concat("width_bucket(" + key, Sql.of(", (SELECT ?::int8[]))", first));
      return switch (form.kind) {
        case TURNS -> Sql.concat(bucket, " % 2");
        case BITS ->
            Sql.concat(
                Sql.concat("CASE WHEN " + key, Sql.of(" BETWEEN 0 AND ?::int8", first + 2)),
                Sql.concat(Sql.of(" THEN get_bit((SELECT ?::bytea), ", first + 1), key),
                Sql.concat(") ELSE ", bucket, " % 2 END"));
        // A tied scan keeps a newcomer's rows, or the server might never look at the root's.
        case COUNTED ->
            !form.census.roots().containsKey(scan.index())
                ? Sql.concat(bucket, " % 3")
                : Sql.concat(
                    Sql.concat("CASE ", bucket, " % 3 WHEN 2 THEN 0 WHEN 0 THEN CASE WHEN "),
                    form.census.within(scan),
                    // Unlike pmesh.fail, this error leaves the server free to use several
                    // processes.
                    " THEN width_bucket(0, 0, 1, (SELECT 0)) END END");
      };
    }

    private String sieve(Scan scan, Whose whose) {
      StringBuilder condition = new StringBuilder(Strangers.areAbsent(scan));
      form.led.forEach(
          (index, led) -> {
            if (led.leader == scan.index()) {
              Table table = plan.footprint().inputs().get(index).table();
              condition.append(" AND " + whose.id(scan) + " NOT IN ");
              condition.append(Strangers.membersWithAny(table, led.whose));
            }
          });
      return condition.toString();
    }

    @Override
    public List<Sql> appended() {
      List<Sql> columns = new ArrayList<>(rest.appended());
      form.shown.forEach(
          (index, whose) -> {
            Scan scan = plan.analysis().scans().get(index);
            String key =
                whose.key(
                    scan.place() == Scan.Place.NESTED ? scan.handedUp() : whose.id(scan), true);
            if (!form.filtered.containsKey(index)) {
              key = "CASE WHEN " + Strangers.areAbsent(scan) + " THEN " + key + " END";
            }
            columns.add(Sql.of(key + " AS pmesh_member_" + index));
          });
      return columns;
    }

    @Override
    public List<Sql> constants() {
      List<Sql> columns = new ArrayList<>();
      form.vouched.forEach(
          (index, whose) ->
              columns.add(
                  Sql.concat(
                      "CASE WHEN NOT ",
                      Inheritance.ofPinned(plan, plan.analysis().scans().get(index), whose),
                      Sql.of(
                          " THEN (?::int8[])[1] END AS pmesh_member_" + index,
                          plan.analysis().parameterCount() + 1))));
      return columns;
    }

    @Override
    public List<Sql> ofGroups(Supplier<Grouping> found) {
      Grouping grouping = found.get();
      Sql all = Sql.of("true");
      List<Sql> columns = new ArrayList<>();
      form.shown.forEach(
          (index, whose) -> {
            Scan scan = plan.analysis().scans().get(index);
            String key = whose.key(grouping.screened().apply(scan, whose.column()), true);
            // The server computes equal aggregates once.
            columns.add((grouping.keyed() ? GroupColumn.ROW : GroupColumn.TOTAL).column(key, all));
            if (scan.place() != Scan.Place.GROUPED && scan.place().isGrouped()) {
              grouping.totals().forEach(adds -> columns.add(GroupColumn.TOTAL.column(key, adds)));
            } else {
              columns.add(GroupColumn.VALUE.column(key, all));
            }
          });
      return columns;
    }
  }
}
