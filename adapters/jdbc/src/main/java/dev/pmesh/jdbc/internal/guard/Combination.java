package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.LastCommit;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A batch of a self-labelled write as one statement over arrays, which needs one result. It fails
 * unless it writes as many rows as there are entries. No entry can write two, so each has then
 * written a row of its own, as it would have one by one.
 */
final class Combination {
  private static final String ENTRY = "pmesh_entry";
  private static final int COUNT = -5;

  /** Not one row for each entry, bad data, a broken constraint, or a type that does not fit. */
  private static final List<String> GIVES_WAY = List.of("21", "22", "23", "42");

  /** A miss wastes about as much as this many hits save. */
  private static final int MISS = 4;

  private static final int MAX_DEBT = 64;
  private static final int MAX_FORMS = 8;

  private final WritePlan plan;
  private final boolean possible;
  private final Map<Form, Sql> rendered = new ConcurrentHashMap<>();

  // While misses prevail, most batches are not tried. These are mere hints, so races do no harm.
  private int debt;
  private int rest;

  /** Where it runs. */
  enum Setting {
    /** In a transaction of the guard's. */
    OWN,
    /** In the caller's, so that it also gives the rows' {@link WrittenKeys}. */
    TRACKED,
    /** As a {@link ShortWrite}. */
    ALONE,
    /** The same, and it also gives its {@linkplain LastCommit#POSITION position}. */
    WITNESSED
  }

  private record Form(List<ArrayType> types, Setting setting) {}

  Combination(WritePlan plan) {
    this.plan = plan;
    Relation table = plan.write().table();
    this.possible =
        plan.write().flat()
            && key().stream()
                .map(Combination::value)
                .allMatch(v -> v.text().equals("?") || v.parameters().isEmpty())
            && plan.analysis().parameterCount() > 0
            // Whether a unique value is free depends on the order in which rows change.
            && !(plan.updates()
                && plan.table()
                    .mayClashIn(plan.isTriggered() ? table.columnNames() : plan.write().columns()))
            && !plan.wastesSequence()
            // A foreign key is checked at the end of a statement, and would find later entries.
            && !plan.table().neighbours().contains(List.of(table.schema(), table.name()));
  }

  /** Null if these entries are to be written one by one. */
  @Nullable Entries entries(List<Parameters> entries, boolean typedStrings) {
    if (rest > 0) {
      rest--;
      return null;
    }
    Entries arrays =
        possible && entries.size() > 1
            ? Entries.of(entries, plan.analysis().parameterCount())
            : null;
    return arrays == null || (!typedStrings && arrays.hasStrings()) ? null : arrays;
  }

  /** Whether the entries must be written one by one to learn their counts or their own error. */
  boolean givesWayAfter(SQLException error) {
    boolean givesWay = GIVES_WAY.stream().anyMatch(String.valueOf(error.getSQLState())::startsWith);
    if (givesWay) {
      rest = debt;
      debt = Math.min(debt + MISS, MAX_DEBT);
    }
    return givesWay;
  }

  void noteHit() {
    if (debt > 0) {
      debt--;
    }
  }

  /**
   * Gives the labels of the written rows with semicolons between, and one more column. After {@link
   * ShortPlan}'s parameters, it takes the number of entries and their arrays.
   */
  Sql sql(Runner runner, Entries entries, Setting setting) throws SQLException {
    Form form = new Form(entries.types(), setting);
    Sql known = rendered.get(form);
    if (known == null) {
      known = render(form, entries.casts(runner, plan.analysis().render(Rewrite.NONE)));
      if (rendered.size() < MAX_FORMS) {
        rendered.put(form, known);
      }
    }
    return known;
  }

  /** Whether {@link #sql} needs nothing of the server. */
  boolean isReadyFor(Entries entries, Setting setting) {
    return rendered.containsKey(new Form(entries.types(), setting));
  }

  private Sql render(Form form, Map<Integer, String> casts) {
    boolean tracked = form.setting == Setting.TRACKED;
    boolean alone = form.setting == Setting.ALONE || form.setting == Setting.WITNESSED;
    IntFunction<Sql> element =
        number -> Sql.of("(" + ENTRY + ".p" + number + casts.getOrDefault(number, "") + ")");
    Sql entries = from(form.types, lock(element));
    Rewrite source =
        new Rewrite() {
          @Override
          public Sql parameter(int number) {
            return element.apply(number);
          }

          @Override
          public Sql entries() {
            return entries;
          }
        };
    String key = new WrittenKeys(plan.table()).returned(plan.write().alias(), false, false);
    return Sql.concat(
        "WITH w (label) AS (",
        plan.render(tracked ? ", " + key : "", source),
        Sql.of(") SELECT CASE WHEN n <> ?::int THEN pmesh.fail('21000') WHEN ", COUNT),
        alone
            ? Sql.concat(ShortPlan.settled(Sql.of("replace(label, ';', ',')")), " IS NOT NULL")
            : "true",
        " THEN label END, " + (form.setting == Setting.WITNESSED ? LastCommit.POSITION : "keys"),
        " FROM (SELECT count(*) n, ",
        tracked ? "string_agg(" + WrittenKeys.COLUMN + ", ',') keys, " : "NULL keys, ",
        "string_agg(DISTINCT label COLLATE \"C\", ';') AS label FROM w",
        // The server tests this once, before the write begins.
        alone ? " WHERE (SELECT " + ShortPlan.IMPATIENT + ")) written" : ") written");
  }

  private static Sql from(List<ArrayType> types, Sql lock) {
    List<Sql> arrays = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (int number = 1; number <= types.size(); number++) {
      // The subquery hides an array's length from the planner, which then keeps one plan.
      arrays.add(Sql.of("(SELECT ?::" + types.get(number - 1).sent() + "[])", COUNT - number));
      names.add("p" + number);
    }
    return Sql.builder()
        .add("(SELECT " + ENTRY + ".* FROM unnest(")
        .join(", ", arrays)
        .add(") " + ENTRY + " (" + String.join(", ", names) + ")")
        .add(lock)
        .add(" OFFSET 0) " + ENTRY)
        .build();
  }

  /**
   * Locks each entry's row in turn. The join may take rows in any order, and callers rely on that
   * of their entries to avoid deadlocks.
   */
  private Sql lock(IntFunction<Sql> element) {
    List<KeyRange.Bound> key = new ArrayList<>();
    for (KeyRange.Bound bound : key()) {
      Sql given = value(bound);
      Sql value = given.parameters().isEmpty() ? given : element.apply(given.parameters().get(0));
      key.add(new KeyRange.Bound(bound.column(), new KeyRange.OneOf(List.of(value))));
    }
    return key.isEmpty()
        ? Sql.of("")
        : Sql.concat(
            ", LATERAL (SELECT FROM " + plan.write().table().sqlName() + " r WHERE ",
            new KeyRange(key).predicate("r"),
            plan.deletes() ? " FOR UPDATE) locked" : " FOR NO KEY UPDATE) locked");
  }

  /** What names the row to lock. An insert needs none, as it takes its rows in their order. */
  private List<KeyRange.Bound> key() {
    return plan.analysis().kind() == Kind.INSERT
        ? List.of()
        : Objects.requireNonNull(plan.footprint().inputs().get(plan.target()).range()).bounds();
  }

  private static Sql value(KeyRange.Bound single) {
    return ((KeyRange.OneOf) single.values()).values().get(0);
  }
}
