package dev.pmesh.jdbc.guard;

import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A batch of a self-labelled write as one statement over arrays, which needs one result and no
 * round trip to commit. It fails unless it writes as many rows as there are entries. No entry can
 * write two, so each has then written a row of its own, as it would have one by one.
 */
final class Combination {
  private static final String ENTRY = "pmesh_entry";
  private static final int COUNT = -4;

  /** Not one row for each entry, bad data, a broken constraint, or a type that does not fit. */
  private static final List<String> GIVES_WAY = List.of("21", "22", "23", "42");

  private static final int BATCHES_TO_REST = 32;

  private final WritePlan plan;
  private final @Nullable Sql lock;
  private final boolean possible;
  private volatile @Nullable Rendered last;

  /** A mere hint, so races on it do no harm. */
  private int rest;

  private record Form(List<ArrayType> types, boolean deadline, boolean ceiling) {}

  private record Rendered(Form form, Sql sql) {}

  Combination(WritePlan plan) {
    this.plan = plan;
    this.lock = plan.analysis().kind() == Kind.INSERT ? Sql.of("") : lock();
    Relation table = plan.write().table();
    this.possible =
        plan.write().flat()
            && lock != null
            && plan.analysis().parameterCount() > 0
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
    return arrays == null || (!typedStrings && arrays.types().contains(ArrayType.VARCHAR))
        ? null
        : arrays;
  }

  /** Whether the entries must be written one by one to learn their counts or their own error. */
  boolean givesWayAfter(SQLException error) {
    boolean givesWay = GIVES_WAY.stream().anyMatch(String.valueOf(error.getSQLState())::startsWith);
    rest = givesWay ? BATCHES_TO_REST : rest;
    return givesWay;
  }

  /**
   * Gives the joined label of the written rows. After {@link WritePlan}'s three parameters, it
   * takes the number of entries and their arrays.
   */
  Sql sql(List<ArrayType> types, boolean deadline, boolean ceiling) {
    Form form = new Form(types, deadline, ceiling);
    Rendered known = last;
    if (known == null || !known.form.equals(form)) {
      known = new Rendered(form, render(form));
      last = known;
    }
    return known.sql;
  }

  private Sql render(Form form) {
    Sql entries = from(form.types);
    Rewrite source =
        new Rewrite() {
          @Override
          public Sql parameter(int number) {
            return element(number);
          }

          @Override
          public Sql entries() {
            return entries;
          }
        };
    return Sql.concat(
        "WITH w (label) AS (",
        plan.render(form.deadline, form.ceiling, "", source),
        ") SELECT CASE WHEN count(*) = ",
        Sql.of("?::int", COUNT),
        plan.isBlind() ? " THEN '-'" : " THEN string_agg(DISTINCT label COLLATE \"C\", ',')",
        " ELSE pmesh.fail('21000') END FROM w");
  }

  private Sql from(List<ArrayType> types) {
    List<Sql> arrays = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (int number = 1; number <= types.size(); number++) {
      // The subquery hides an array's length from the planner, which then keeps one plan.
      arrays.add(Sql.of("(SELECT ?::" + types.get(number - 1) + "[])", COUNT - number));
      names.add("p" + number);
    }
    return Sql.builder()
        .add("(SELECT " + ENTRY + ".* FROM unnest(")
        .join(", ", arrays)
        .add(") " + ENTRY + " (" + String.join(", ", names) + ")")
        .add(Objects.requireNonNull(lock))
        .add(" OFFSET 0) " + ENTRY)
        .build();
  }

  /**
   * Locks each entry's row in turn. The join may take rows in any order, and callers rely on that
   * of their entries to avoid deadlocks. Null if a key is computed from a parameter.
   */
  private @Nullable Sql lock() {
    List<KeyRange.Bound> key = new ArrayList<>();
    KeyRange range = Objects.requireNonNull(plan.footprint().inputs().get(plan.target()).range());
    for (KeyRange.Bound bound : range.bounds()) {
      Sql value = ((KeyRange.OneOf) bound.values()).values().get(0);
      if (value.text().equals("?")) {
        value = element(value.parameters().get(0));
      } else if (!value.parameters().isEmpty()) {
        return null;
      }
      key.add(new KeyRange.Bound(bound.column(), new KeyRange.OneOf(List.of(value))));
    }
    return Sql.concat(
        ", LATERAL (SELECT FROM " + plan.write().table().sqlName() + " r WHERE ",
        new KeyRange(key).predicate("r"),
        plan.deletes() ? " FOR UPDATE) locked" : " FOR NO KEY UPDATE) locked");
  }

  private static Sql element(int parameter) {
    return Sql.of(ENTRY + ".p" + parameter);
  }
}
