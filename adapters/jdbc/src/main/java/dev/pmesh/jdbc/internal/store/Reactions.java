package dev.pmesh.jdbc.internal.store;

import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** A table's own triggers, and the foreign keys that refer to it, as the catalog has them. */
record Reactions(List<Trigger> triggers, List<ForeignKey> keys) {
  private static final String TRIGGERS =
      """
      SELECT tgname, nspname, proname, tgtype, tgdeferrable OR tgconstraint <> 0 AND tgtype & 16 > 0,
        CASE WHEN lanname IN ('c', 'internal') THEN prosrc ELSE '' END,
        string_to_array(encode(tgargs, 'escape'), '\\000'),
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = tgrelid AND attnum = ANY (tgattr)),
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = tgrelid
          AND tgqual::text ~ (':varattno (0|' || attnum || ') ')),
        array_remove(ARRAY[tgoldtable, tgnewtable]::text[], NULL)
      FROM pg_trigger JOIN pg_proc f ON f.oid = tgfoid JOIN pg_namespace n ON n.oid = pronamespace
      JOIN pg_language l ON l.oid = prolang
      WHERE tgrelid = ANY (pmesh.parts(?::int8::oid)) AND NOT tgisinternal AND nspname <> 'pmesh'
        AND tgparentid = 0 AND (tgenabled <> 'D' OR pg_partition_root(tgrelid) IS NOT NULL)
      ORDER BY 1""";

  private static final String KEYS =
      """
      SELECT nspname, relname, confdeltype, confupdtype, conrelid = c.oid,
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = conrelid AND attnum = ANY (conkey)),
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = confrelid AND attnum = ANY (confkey))
      FROM pg_constraint k JOIN pg_class c ON c.oid = pmesh.root(conrelid) JOIN pg_namespace n ON n.oid = relnamespace
      WHERE conparentid = 0 AND confrelid = ANY (pmesh.parts(?::int8::oid)) ORDER BY k.oid""";

  /**
   * A trigger.
   *
   * @param type the bits of {@code tgtype}
   * @param unruly whether it may wait for the commit, or cannot be kept from a label's update
   * @param symbol that of a function in C, or empty
   * @param of the columns of UPDATE OF
   * @param tested those that its condition reads
   * @param transitions the names under which it sees the changed rows
   */
  record Trigger(
      String name,
      String function,
      int type,
      boolean unruly,
      String symbol,
      List<String> arguments,
      List<String> of,
      List<String> tested,
      List<String> transitions) {

    boolean firesOn(Kind kind, Set<String> set) {
      return kind == Kind.UPDATE
          ? (type & 16) > 0 && (of.isEmpty() || !Collections.disjoint(of, set))
          : (type & (kind == Kind.INSERT ? 4 : 8)) > 0;
    }

    boolean isForEachRow() {
      return (type & 1) > 0;
    }

    /** Whether it can change the row, or skip it. */
    boolean precedesRow() {
      return (type & 3) == 3;
    }

    /** Throws an {@code UntraceableException} unless the guard can follow it. */
    Routine read(Purity purity, Access access, Table table) throws SQLException {
      Routine routine = new Routine();
      Optional<String> flaw = Optional.empty();
      if (unruly) {
        flaw = Optional.of("it is a constraint trigger that is deferrable or fires on updates");
      } else if (symbol.isEmpty()) {
        flaw = purity.read(access, function, routine).or(routine::hiddenConflict);
      } else if (symbol.matches("moddatetime|tsvector_update_trigger_by(id|column)")
          && !String.join("", arguments).contains("\\")) {
        // These set the first column that they are given from the others.
        List<String> fields =
            arguments.stream().filter(a -> !a.isEmpty()).map(a -> "new." + Sql.quote(a)).toList();
        routine.add(new FunctionBody(String.join(" := ", fields) + "; return new"), true);
      } else {
        flaw = Optional.of(function + " is written in C");
      }
      if (flaw.isPresent()) {
        throw refusal(table, flaw.get());
      }
      return routine;
    }

    UntraceableException refusal(Table table, String why) {
      return UntraceableException.unsupported("the trigger " + name + " of " + table.name(), why);
    }
  }

  /**
   * A foreign key of another table, with its actions as {@code pg_constraint} spells them.
   *
   * @param whole false if only one of that table's partitions has it
   */
  record ForeignKey(
      String schema,
      String table,
      String onDelete,
      String onUpdate,
      boolean whole,
      List<String> columns,
      List<String> referenced) {}

  static Reactions of(Access access, Table table) throws SQLException {
    if (!table.setsOff()) {
      return new Reactions(List.of(), List.of());
    }
    return new Reactions(
        access.list(
            TRIGGERS,
            row ->
                new Trigger(
                    row.getString(1),
                    Relation.displayName(row.getString(2), row.getString(3)),
                    row.getInt(4),
                    row.getBoolean(5),
                    row.getString(6),
                    strings(row, 7),
                    strings(row, 8),
                    strings(row, 9),
                    strings(row, 10)),
            table.oid()),
        access.list(
            KEYS,
            row ->
                new ForeignKey(
                    row.getString(1),
                    row.getString(2),
                    row.getString(3),
                    row.getString(4),
                    row.getBoolean(5),
                    strings(row, 6),
                    strings(row, 7)),
            table.oid()));
  }

  private static List<String> strings(ResultSet row, int column) throws SQLException {
    return List.of((String[]) row.getArray(column).getArray());
  }
}
