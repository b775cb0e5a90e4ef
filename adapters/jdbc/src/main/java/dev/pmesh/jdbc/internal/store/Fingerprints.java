package dev.pmesh.jdbc.internal.store;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The catalog as one {@link Schema} has read it. See {@code changes.sql}. */
public final class Fingerprints {
  private static final String DIFFER =
      """
      SELECT 1 WHERE pmesh.code_print() <> ? OR EXISTS (SELECT FROM unnest(?::int8[], ?::int8[]) was (rel, print)
        WHERE pmesh.relation_print(rel::oid) <> print)""";

  private static final String ASKED = "PM006";

  private final long code;
  private final Set<Print> read = ConcurrentHashMap.newKeySet();

  record Print(long relation, long value) {}

  Fingerprints(long code) {
    this.code = code;
  }

  void add(Table table) {
    read.addAll(table.prints());
  }

  /** Takes over what those have read, unless the database's code has changed since. */
  boolean inherit(Fingerprints earlier) {
    if (code == earlier.code) {
      read.addAll(earlier.read);
    }
    return code == earlier.code;
  }

  /** Whether the server has changed any of it. */
  boolean areOutdated(Access access) throws SQLException {
    List<Print> all = List.copyOf(read);
    long[] relations = all.stream().mapToLong(Print::relation).toArray();
    long[] values = all.stream().mapToLong(Print::value).toArray();
    return !access.run(DIFFER, code, relations, values).isEmpty();
  }

  /** Does the comparison that a read-only transaction with one snapshot has left to the guard. */
  public static void compareIfAsked(@Nullable SQLWarning warnings, Access outside)
      throws SQLException {
    for (SQLWarning warning = warnings; warning != null; warning = warning.getNextWarning()) {
      if (ASKED.equals(warning.getSQLState())) {
        outside.run("SELECT pmesh.compare(?::int8, '{}', '{}', 0)", warning.getMessage());
        return;
      }
    }
  }

  /**
   * An expression that is null, and fails with {@link Database#STALE} if the stamp, one of these
   * tables and views, or the database's own code has changed.
   */
  public String check(String stamp, Collection<Table> relations) {
    return check(stamp, relations, false, true);
  }

  /**
   * The same for a caller's statement. A plan that the server keeps mostly pays nothing for it.
   *
   * @param eachTime whether it runs code that can be replaced without the server's planning again
   */
  public String check(String stamp, Collection<Table> relations, boolean writes, boolean eachTime) {
    List<Print> prints =
        relations.stream().flatMap(table -> table.prints().stream()).distinct().toList();
    return "coalesce(pmesh.at('%s'), pmesh.unchanged(%s, ARRAY[%s]::regclass[], '{%s}', %s)%s)"
        .formatted(
            stamp,
            code,
            list(prints, print -> "'" + print.relation + "'::regclass"),
            list(prints, print -> "" + print.value),
            writes ? 1 : 0,
            eachTime ? ", (SELECT pmesh.compare(" + code + ", '{}', '{}', 0))" : "");
  }

  private static String list(List<Print> prints, Function<Print, String> text) {
    return prints.stream().map(text).collect(Collectors.joining(","));
  }
}
