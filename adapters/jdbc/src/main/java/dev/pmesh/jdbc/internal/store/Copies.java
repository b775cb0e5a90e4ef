package dev.pmesh.jdbc.internal.store;

import dev.pmesh.sql.Relation;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A database's record of what guards have copied from table to table. It says nothing of members,
 * so that an erasure can read it under whichever policy is in force by then.
 */
public final class Copies {
  private static final String NOTE =
      "SELECT pmesh.note_copy(?::text::regclass, ?, ?::text[], ?, ?, ?::text[], ?::text[], ?::text[])";

  /** How a statement gave a table's rows their values. The names are stored. */
  public enum Kind {
    CREATE,
    INSERT,
    UPDATE
  }

  /** What a scan has to do with a written row. The names are stored. */
  public enum Tie {
    /** The row may have its values. Each scan has this link, with no columns. */
    READ,
    /** The row has a column from one row of the scan, and no value of rows that differ there. */
    COPIED,
    /** The same, since the column equals one that is. */
    JOINED,
    /** The row has the column, and may have values of any row of the scan. */
    MIXED,
    /** An update gave the column other values. There is no scan. */
    SET
  }

  /** From a column of a source table to one of the written table, by their names at that time. */
  public record Link(
      Tie tie, int scan, int source, String sourceName, String sourceColumn, String column) {}

  /** One kind of write to the table with an id. */
  public record Entry(int table, Kind kind, List<Link> links) {}

  private Copies() {}

  /**
   * Call it in the transaction that has written.
   *
   * @return whether an earlier one has committed the same, so that no further call is needed
   */
  public static boolean note(Access transaction, Relation table, Kind kind, List<Link> links)
      throws SQLException {
    return transaction
        .list(
            NOTE,
            row -> row.getBoolean(1),
            table.sqlName(),
            kind.name(),
            texts(links, link -> link.tie.name()),
            links.stream().mapToInt(Link::scan).toArray(),
            links.stream().mapToInt(Link::source).toArray(),
            texts(links, Link::sourceName),
            texts(links, Link::sourceColumn),
            texts(links, Link::column))
        .get(0);
  }

  private static String[] texts(List<Link> links, Function<Link, String> part) {
    return links.stream().map(part).toArray(String[]::new);
  }

  public static List<Entry> all(Access access) throws SQLException {
    return access.list("SELECT * FROM pmesh.copies ORDER BY tbl, id", Copies::entry);
  }

  private static Entry entry(ResultSet row) throws SQLException {
    List<String> ties = Table.strings(row.getArray("links"));
    Integer[] scans = (Integer[]) row.getArray("scans").getArray();
    Integer[] sources = (Integer[]) row.getArray("sources").getArray();
    List<String> names = Table.strings(row.getArray("source_names"));
    List<String> from = Table.strings(row.getArray("source_columns"));
    List<String> to = Table.strings(row.getArray("columns"));
    return new Entry(
        row.getInt("tbl"),
        Kind.valueOf(row.getString("kind")),
        IntStream.range(0, ties.size())
            .mapToObj(
                i ->
                    new Link(
                        Tie.valueOf(ties.get(i)),
                        scans[i],
                        sources[i],
                        names.get(i),
                        from.get(i),
                        to.get(i)))
            .toList());
  }

  /** Removes the entries of dropped tables from which no table descends. */
  public static void prune(Access access) throws SQLException {
    access.run(
        """
        WITH RECURSIVE needed (id) AS (
          SELECT id FROM pmesh.tables
          UNION SELECT unnest(sources) FROM pmesh.copies JOIN needed ON tbl = needed.id)
        DELETE FROM pmesh.copies WHERE NOT EXISTS (SELECT FROM needed WHERE needed.id = tbl)""");
  }
}
