package dev.pmesh.sql.schema;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tables in {@code public} that a query about the schema must leave out, by how their names
 * begin. The longest prefix that fits decides.
 *
 * @param hidden these prefixes hide a table
 * @param shown this one does not
 */
public record HiddenTables(List<String> hidden, String shown) {
  public static final HiddenTables NONE = new HiddenTables(List.of(), "");

  /** For each catalog that tells of tables, the columns that have the id of one or of its index. */
  private static final Map<String, List<String>> BY_ID =
      Map.of(
          "pg_class", List.of("oid"),
          "pg_attribute", List.of("attrelid"),
          "pg_attrdef", List.of("adrelid"),
          "pg_constraint", List.of("conrelid"),
          "pg_depend", List.of("objid", "refobjid"),
          "pg_description", List.of("objoid"),
          "pg_index", List.of("indrelid"),
          "pg_policy", List.of("polrelid"),
          "pg_statistic_ext", List.of("stxrelid"),
          "pg_trigger", List.of("tgrelid"));

  private static final List<String> VIEWS = List.of("pg_tables", "pg_indexes");

  private static final List<String> STANDARD =
      List.of(
          "columns", "constraint_column_usage", "key_column_usage", "table_constraints", "tables");

  public boolean isEmpty() {
    return hidden.isEmpty();
  }

  public boolean hides(@Nullable String schema, String table) {
    return "public".equals(schema)
        && hidden.stream()
            .filter(table::startsWith)
            .anyMatch(prefix -> !table.startsWith(shown) || prefix.startsWith(shown));
  }

  /** What the rows of a catalog must meet, or null if it needs no condition. */
  @Nullable String condition(String catalog) {
    return condition(catalog, "");
  }

  /** The same, with a prefix for each of the catalog's columns. */
  @Nullable String condition(String catalog, String of) {
    if (isEmpty()) {
      return null;
    } else if (BY_ID.containsKey(catalog)) {
      String ids =
          ids("c.oid || ARRAY(SELECT indexrelid FROM pg_catalog.pg_index WHERE indrelid = c.oid)");
      return BY_ID.get(catalog).stream()
          .map(column -> of + column + " NOT IN " + ids)
          .collect(Collectors.joining(" AND "));
    } else if (catalog.equals("pg_type")) {
      return of
          + "oid NOT IN "
          + ids(
              "ARRAY[reltype, (SELECT typarray FROM pg_catalog.pg_type t WHERE t.oid = reltype)]");
    } else if (VIEWS.contains(catalog)) {
      return "NOT " + hiding(of + "schemaname", of + "tablename");
    }
    return STANDARD.contains(catalog)
        ? "NOT " + hiding(of + "table_schema", of + "table_name")
        : null;
  }

  private String ids(String ofOneTable) {
    return "(SELECT unnest(%s) FROM pg_catalog.pg_class c WHERE relkind IN ('r', 'p') AND %s)"
        .formatted(ofOneTable, hiding("relnamespace::regnamespace::text", "relname"));
  }

  private String hiding(String schema, String table) {
    return hidden.stream()
        .map(
            prefix ->
                startsWith(table, prefix)
                    + (prefix.startsWith(shown) ? "" : " AND NOT " + startsWith(table, shown)))
        .collect(Collectors.joining(" OR ", "((", ") AND " + schema + " = 'public')"));
  }

  private static String startsWith(String column, String prefix) {
    return "starts_with(" + column + "::text, '" + prefix.replace("'", "''") + "')";
  }
}
