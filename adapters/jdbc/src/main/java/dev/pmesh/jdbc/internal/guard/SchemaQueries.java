package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.schema.SchemaQuery;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Admits a query about the schema, once the server confirms that none of its names leads to rows.
 */
final class SchemaQueries {
  private static final String FORBIDDEN =
      """
      SELECT 'schema ' || nspname FROM pg_namespace WHERE nspname = ANY (?::name[])
      UNION ALL SELECT relname FROM pg_class
        WHERE relname = ANY (?::name[]) AND relnamespace = 'pg_catalog'::regnamespace
      UNION ALL SELECT 'function ' || proname FROM pg_proc
        WHERE proname = ANY (?::name[]) AND pronamespace = 'pg_catalog'::regnamespace
          AND (provolatile <> 'i' OR oid >= 16384)
      LIMIT 1
      """;

  private SchemaQueries() {}

  static Analysis admit(SchemaQuery query, Access access) throws SQLException {
    String[] strangers = query.strangers().toArray(String[]::new);
    List<String> found =
        access.run(FORBIDDEN, query.qualifiers().toArray(String[]::new), strangers, strangers);
    if (!found.isEmpty()) {
      throw UntraceableException.unsupported(found.get(0) + " in a query about the schema");
    }
    Map<String, String> definitions = new HashMap<>();
    for (String view : query.views()) {
      definitions.put(view, access.run("SELECT pg_get_viewdef(?::regclass)", view).get(0));
    }
    return query.analysis(definitions);
  }
}
