package dev.pmesh.sql;

import java.util.List;

/**
 * The only rows of a table that can influence a statement: bounds on its primary key.
 *
 * @param bounds one for each of the key's leading columns; at least one
 * @param parameters those in the bounds. The range holds only for runs that give each a value which
 *     its {@link KeyType} takes.
 */
public record KeyRange(List<Bound> bounds, List<Parameter> parameters) {
  public KeyRange {
    bounds = List.copyOf(bounds);
    parameters = parameters.stream().distinct().toList();
  }

  /** For printing bounds that were derived from a range which holds. */
  public KeyRange(List<Bound> bounds) {
    this(bounds, List.of());
  }

  /**
   * A parameter that stands for a key.
   *
   * @param cast whether the statement casts it to the key's type
   */
  public record Parameter(int number, KeyType type, boolean cast) {}

  /** What one key column is limited to. Each value is a literal or a parameter of its type. */
  public sealed interface Values {}

  /** Equality, with one value, or {@code IN}. */
  public record OneOf(List<Sql> values) implements Values {}

  /** {@code = ANY (array)}. */
  public record AnyOf(Sql array) implements Values {}

  /** {@code BETWEEN}, or a pair of inequalities. */
  public record Between(Sql low, boolean lowIncluded, Sql high, boolean highIncluded)
      implements Values {}

  public record Bound(String column, Values values) {}

  /** Whether this names at most one row of the table. */
  public boolean isSingleRow(Relation table) {
    return bounds.size() == table.primaryKey().size()
        && bounds.stream().allMatch(b -> b.values instanceof OneOf one && one.values.size() == 1);
  }

  /** The condition that holds for the rows in range, on the key columns of {@code quotedAlias}. */
  public Sql predicate(String quotedAlias) {
    Sql.Builder sql = Sql.builder();
    String and = "";
    for (Bound bound : bounds) {
      String column = quotedAlias + "." + Sql.quote(bound.column);
      sql.add(and).add(column);
      and = " AND ";
      if (bound.values instanceof OneOf one) {
        sql.add(one.values.size() == 1 ? " = (" : " IN (").join(", ", one.values).add(")");
      } else if (bound.values instanceof AnyOf any) {
        sql.add(" = ANY (").add(any.array).add(")");
      } else if (bound.values instanceof Between range) {
        sql.add(range.lowIncluded ? " >= (" : " > (").add(range.low).add(") AND ").add(column);
        sql.add(range.highIncluded ? " <= (" : " < (").add(range.high).add(")");
      }
    }
    return sql.build();
  }
}
