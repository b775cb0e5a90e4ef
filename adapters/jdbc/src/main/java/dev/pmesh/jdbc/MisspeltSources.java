package dev.pmesh.jdbc;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Names;
import dev.pmesh.policy.Policy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Finds sources that name nothing in a database, but nearly name a table or column that has no
 * source. A policy cannot be checked against a schema when it is applied, and such a slip leaves
 * the column with only its table's label.
 */
final class MisspeltSources {
  private static final int MAX_SLIPS = 2;
  private static final String NAMES =
      """
      SELECT name, name || suffix FROM pmesh.tables, pmesh.name_of(rel) name,
        LATERAL (SELECT '' UNION ALL SELECT '.' || jsonb_object_keys(columns)) s (suffix)
      """;

  private MisspeltSources() {}

  /** One sentence for each. Listing the right name in the policy's sources ends it. */
  static List<String> find(Connection operator, Policy policy) throws SQLException {
    ListMultimap<String, String> byTable = ArrayListMultimap.create();
    Queries.list(operator, NAMES, row -> Map.entry(row.getString(1), row.getString(2)))
        .forEach(name -> byTable.put(plain(name.getKey()), name.getValue()));
    List<String> problems = new ArrayList<>();
    for (String source : policy.rules().sources().names()) {
      String plain = plain(source);
      String table = byTable.containsKey(plain) ? plain : plain.replaceFirst("\\.[^.]*$", "");
      List<String> names = byTable.get(table);
      if (!names.contains(source)) {
        names.stream()
            .filter(name -> policy.source(name).isEmpty() && resembles(plain, plain(name), table))
            .map(
                name ->
                    "the policy's source "
                        + source
                        + " names nothing here, and "
                        + name
                        + " has no source")
            .forEach(problems::add);
      }
    }
    return problems;
  }

  /** A short column is allowed fewer slips, or every one would resemble every other. */
  private static boolean resembles(String source, String name, String table) {
    int slips = Math.min(MAX_SLIPS, (name.length() - table.length()) / 4);
    return Names.distance(source, name) <= slips;
  }

  private static String plain(String name) {
    return name.toLowerCase(Locale.ROOT).replaceFirst("^public\\.", "");
  }
}
