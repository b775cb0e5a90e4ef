package dev.pmesh.sql;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a table. A self-join has two, and a view has those of its definition.
 *
 * @param index its place in {@link Analysis#scans()}
 * @param alias the quoted name by which the statement knows the table
 * @param uses the columns that it reads, each with the clauses that do; none for {@code count(*)}
 * @param range the rows that can influence the statement, or null if all can
 * @param target whether this is the table that an UPDATE, DELETE or upsert changes
 * @param omissible whether leaving some of its rows out of a query only takes rows from the result,
 *     or from what the outermost SELECT sums up, numbers or limits, and locks no others
 * @param limits for any column, the values outside which its rows cannot influence the statement
 * @param matches what the statement compares each column's values with, wherever they are handed:
 *     another scan's column, or {@link Tie#ANYTHING}. To list, count, group or sort them is no
 *     match
 */
public record Scan(
    int index,
    Relation table,
    String alias,
    Map<String, Set<Clause>> uses,
    @Nullable KeyRange range,
    boolean target,
    boolean omissible,
    Map<String, KeyRange> limits,
    List<Tie> ties,
    Set<Tie> matches,
    Place place) {

  /** In the first two, each row of the result has one row of the scan at most. */
  public enum Place {
    /** Its columns can be {@linkplain Rewrite#appended appended}. */
    OUTERMOST,
    /** Its {@linkplain Rewrite#screen screened} column can, under the name {@link #handedUp}. */
    NESTED,
    /** Each row of the result is a {@linkplain Rewrite#ofGroups group} of its rows. */
    GROUPED,
    /** The same, with no other aggregate than counts, sums and averages. */
    SUMMED,
    /** The same, with only counts and no GROUP BY. So the result shows no value of its rows. */
    COUNTED,
    /** It is a target, and the write has a RETURNING list. */
    RETURNED,
    LOST;

    public boolean isGrouped() {
      return this == GROUPED || this == SUMMED || this == COUNTED;
    }
  }

  public String handedUp() {
    return "pmesh_of_" + index;
  }

  /** A row matters only if its column equals the leader, a column of another scan, in some row. */
  public record Tie(String column, int scan, String leader) {
    /** In place of a scan: the new row that is made of this one, by INSERT or CREATE TABLE AS. */
    public static final int WRITTEN = -1;

    /**
     * The same, also through subqueries and set operations. Other rows of the scan may have a say
     * in the new row, as through a rank, but give it no value.
     */
    public static final int COPIED = -2;

    /** As {@link #COPIED}, but they may give it values too. */
    public static final int MIXED = -3;

    /** In a match: a constant, a computed value, or whatever an expression of the column meets. */
    public static final int ANYTHING = -4;
  }

  public enum Clause {
    SELECT,
    JOIN,
    WHERE,
    GROUP_BY,
    HAVING,
    WINDOW,
    ORDER_BY,
    SET,
    ON_CONFLICT,
    RETURNING
  }

  /** The columns that it reads. */
  public Set<String> columns() {
    return uses.keySet();
  }
}
