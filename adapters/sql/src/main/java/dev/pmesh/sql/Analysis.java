package dev.pmesh.sql;

import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one statement touches. Immutable, and valid for as long as its relations are unchanged.
 *
 * @param scans every reading of a table, at any depth
 * @param views the views that it reads through, which the regenerated SQL spells out
 * @param pureFunctions those that it calls on the word of a policy
 * @param write null unless the kind is INSERT, UPDATE or DELETE
 * @param changes all that it says to change, whatever its kind
 * @param created the table that CREATE TABLE AS makes, with columns of unknown type; else null
 * @param outputs the names of the result's columns; empty if it returns no rows
 * @param parameterCount the number of {@code ?}, or the highest {@code $n}
 * @param locking whether it has FOR UPDATE, FOR SHARE or their like
 * @param skipsLocked whether its result tells of the locks of others, as with SKIP LOCKED
 * @param advisory whether it takes or frees an advisory lock
 * @param readsClock whether it has a literal such as {@code 'now'}, which the server fixes when it
 *     prepares the statement
 * @param listsRows whether it has rows that come from no table, and could be ids: from VALUES, a
 *     function in FROM, or an inner SELECT of no table
 * @param extensible whether it is a SELECT whose rows are plain rows of its scans, with no
 *     subquery, grouping, aggregate, window, DISTINCT, set operation or set-returning function, so
 *     that columns can be appended
 * @param oneList whether it is one SELECT, which so takes {@linkplain Rewrite#constants constants}
 * @param keyJoined whether it is extensible and only inner-joins tables on their whole primary
 *     keys, so that there is at most one result row a key. Other conditions and LIMIT may still
 *     drop rows.
 * @param lookup whether it is key-joined and asks one table for one key, with no other condition,
 *     so that it gives a row exactly if the table has that key
 */
public record Analysis(
    Kind kind,
    List<Scan> scans,
    List<Relation> views,
    List<String> pureFunctions,
    @Nullable Write write,
    List<Change> changes,
    @Nullable Relation created,
    List<String> outputs,
    int parameterCount,
    boolean locking,
    boolean skipsLocked,
    boolean advisory,
    boolean readsClock,
    boolean listsRows,
    boolean extensible,
    boolean oneList,
    boolean keyJoined,
    boolean lookup,
    Function<Rewrite, Sql> renderer) {

  public enum Kind {
    SELECT,
    INSERT,
    UPDATE,
    DELETE,
    /** MERGE, or a statement with a write inside WITH. It takes no {@link Rewrite}. */
    COMPOUND,
    /** Renders as its query alone. */
    CREATE_TABLE_AS,
    /** A query's plan, whose estimates depend on all rows. Its scans have no ranges. */
    EXPLAIN,
    /** A query about the schema. It has no scans, and its outputs are not known. */
    SCHEMA_QUERY,
    BEGIN,
    COMMIT,
    ROLLBACK,
    /** SET or RESET of a timeout. */
    SETTING,
    /** SAVEPOINT, RELEASE and ROLLBACK TO. */
    SAVEPOINT
  }

  /** The SQL to run in place of the caller's text. */
  public Sql render(Rewrite rewrite) {
    return renderer.apply(rewrite);
  }

  /** Whether it may name a column of {@code unnest}'s on the guess that there is just one. */
  public boolean mayUnnest() {
    return mayUse("unnest");
  }

  /** False only if a word in lower case is nowhere in it. */
  public boolean mayUse(String word) {
    return render(Rewrite.NONE).text().contains(word);
  }

  /** The same statement, taken to depend on all rows of its tables. A write keeps its limits. */
  public Analysis withoutRanges() {
    List<Scan> whole =
        scans.stream()
            .map(
                s ->
                    new Scan(
                        s.index(),
                        s.table(),
                        s.alias(),
                        s.uses(),
                        null,
                        s.target(),
                        s.omissible(),
                        changes.isEmpty() ? Map.of() : s.limits(),
                        s.ties(),
                        s.matches(),
                        s.place()))
            .toList();
    return with(whole, false, renderer);
  }

  /** The same statement with more to each rewrite, which may drop rows. */
  public Analysis through(UnaryOperator<Rewrite> more) {
    return with(scans, keyJoined, more.andThen(renderer));
  }

  private Analysis with(List<Scan> others, boolean stillKeyJoined, Function<Rewrite, Sql> printer) {
    return new Analysis(
        kind,
        others,
        views,
        pureFunctions,
        write,
        changes,
        created,
        outputs,
        parameterCount,
        locking,
        skipsLocked,
        advisory,
        readsClock,
        listsRows,
        extensible,
        oneList,
        stillKeyJoined,
        false,
        printer);
  }

  /** The display names of all tables that are read or written. */
  public SortedSet<String> tables() {
    SortedSet<String> names = new TreeSet<>();
    scans.forEach(scan -> names.add(scan.table().displayName()));
    if (write != null) {
      names.add(write.table().displayName());
    }
    return names;
  }

  /** All columns that are read or written, as {@code table.column}. */
  public SortedSet<String> columns() {
    SortedSet<String> names = new TreeSet<>();
    for (Scan scan : scans) {
      scan.columns().forEach(column -> names.add(scan.table().displayName() + "." + column));
    }
    if (write != null) {
      String table = write.table().displayName();
      write.columns().forEach(column -> names.add(table + "." + column));
    }
    return names;
  }
}
