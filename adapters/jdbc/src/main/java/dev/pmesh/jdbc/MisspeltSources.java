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
import java.util.Set;

/**
 * Finds sources that name nothing in a database, and may have been meant for a table or column that
 * has no source. A policy cannot be checked against a schema when it is applied, and such a slip
 * leaves the column with only its table's label.
 */
final class MisspeltSources {
  private static final int MAX_SLIPS = 2;
  private static final String NAMES =
      """
      SELECT name, name || suffix FROM pmesh.tables, pmesh.name_of(rel) name,
        LATERAL (SELECT '' UNION ALL SELECT '.' || jsonb_object_keys(columns)) s (suffix)
      """;

  private static final String FORMER_NAMES =
      """
      SELECT pmesh.name_of(rel) || '.' || (former #>> '{}')
      FROM pmesh.tables, jsonb_each(columns), jsonb_array_elements(value) former
      WHERE jsonb_typeof(former) = 'string'
      """;

  private MisspeltSources() {}

  /** One sentence for each. No source can be taken back, so listing the candidates ends it. */
  static List<String> find(Connection operator, Policy policy) throws SQLException {
    ListMultimap<String, String> byTable = ArrayListMultimap.create();
    Queries.list(operator, NAMES, row -> Map.entry(row.getString(1), row.getString(2)))
        .forEach(name -> byTable.put(plain(name.getKey()), name.getValue()));
    Set<String> former = Set.copyOf(Queries.list(operator, FORMER_NAMES, row -> row.getString(1)));
    List<String> problems = new ArrayList<>();
    for (String source : policy.rules().sources().names()) {
      String plain = plain(source);
      String table = byTable.containsKey(plain) ? plain : plain.replaceFirst("\\.[^.]*$", "");
      List<String> names = byTable.get(table);
      if (names.contains(source) || former.contains(source)) {
        continue;
      }
      List<String> bare = names.stream().filter(name -> policy.source(name).isEmpty()).toList();
      List<String> near =
          bare.stream().filter(name -> resembles(plain, plain(name), table)).toList();
      String problem = "the policy's source " + source + " names nothing here, and ";
      near.forEach(name -> problems.add(problem + name + " has no source"));
      List<String> columns =
          bare.stream().filter(name -> !plain(name).equals(table)).sorted().toList();
      boolean explained =
          names.stream().anyMatch(name -> resembles(plain, plain(name), table))
              || policy.rules().destinations().find(source).isPresent();
      if (!explained && !columns.isEmpty()) {
        problems.add(
            problem
                + "may be meant for one of "
                + String.join(", ", columns)
                + ". Give each a source, which may be []");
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
