package dev.pmesh.sql;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a guard adds to a statement as it is regenerated. Each hook adds nothing by default. */
public interface Rewrite {
  Rewrite NONE = new Rewrite() {};

  /** Only {@linkplain #appended appends} a column. */
  static Rewrite appending(Sql column) {
    return new Rewrite() {
      @Override
      public List<Sql> appended() {
        return List.of(column);
      }
    };
  }

  /** A value for a column, usually one that the catalog hides. */
  record Assignment(String column, Sql value) {}

  /**
   * A condition that rows must meet before the statement sees them, on columns qualified by {@link
   * Scan#alias()}. On a target it is added to the WHERE clause.
   */
  default @Nullable Sql rowFilter(Scan scan) {
    return null;
  }

  /** A condition on one column. */
  record Screen(String column, Sql condition) {}

  /**
   * Like {@link #rowFilter}, for a scan that is no target. It leaves the planner free, so the
   * statement's own expressions may still run on the other rows, and fail there.
   */
  default @Nullable Screen screen(Scan scan) {
    return null;
  }

  /** What stands for one of the caller's parameters. */
  default Sql parameter(int number) {
    return Sql.of("?", number);
  }

  /**
   * An item for the FROM clause of a {@linkplain Write#flat flat} write, which is then made for
   * each of the item's rows.
   */
  default @Nullable Sql entries() {
    return null;
  }

  /** Added to every row that an INSERT offers. */
  default List<Assignment> inserted() {
    return List.of();
  }

  /** Added to the SET clause of an UPDATE or of ON CONFLICT DO UPDATE. */
  default List<Assignment> updated() {
    return List.of();
  }

  /**
   * Result columns after the statement's own: in a write's RETURNING list, which is added if there
   * is none, or in the select list of a query that {@link Analysis#extensible()}.
   */
  default List<Sql> appended() {
    return List.of();
  }

  /** The last columns of a query that has {@link Analysis#oneList}. They use none of its rows. */
  default List<Sql> constants() {
    return List.of();
  }

  /**
   * How a query groups its rows.
   *
   * @param keyed whether only a group with rows is in the result
   * @param totals for each count, sum and average, the condition under which a row adds to it
   * @param screened names the screened column of a scan
   */
  record Grouping(boolean keyed, List<Sql> totals, BiFunction<Scan, String, String> screened) {}

  /** Aggregates after the own columns of a query whose rows are groups. */
  default List<Sql> ofGroups(Supplier<Grouping> grouping) {
    return List.of();
  }

  /** Adds to another, and keeps each of its hooks that it does not override. */
  interface Forwarding extends Rewrite {
    Rewrite rest();

    @Override
    default Sql parameter(int number) {
      return rest().parameter(number);
    }

    @Override
    default @Nullable Sql entries() {
      return rest().entries();
    }

    @Override
    default @Nullable Sql rowFilter(Scan scan) {
      return rest().rowFilter(scan);
    }

    @Override
    default @Nullable Screen screen(Scan scan) {
      return rest().screen(scan);
    }

    @Override
    default List<Assignment> inserted() {
      return rest().inserted();
    }

    @Override
    default List<Assignment> updated() {
      return rest().updated();
    }

    @Override
    default List<Sql> appended() {
      return rest().appended();
    }

    @Override
    default List<Sql> constants() {
      return rest().constants();
    }

    @Override
    default List<Sql> ofGroups(Supplier<Grouping> grouping) {
      return rest().ofGroups(grouping);
    }
  }
}
