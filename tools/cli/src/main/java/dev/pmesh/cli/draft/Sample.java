package dev.pmesh.cli.draft;

import dev.pmesh.jdbc.Enrolment;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A table's columns, each with the start of its values in the first rows.
 *
 * @param unread why the rows could not be read, or nothing
 */
record Sample(String table, Map<String, List<String>> columns, String unread) {
  private static final String TABLES =
      """
      SELECT CASE nspname WHEN 'public' THEN relname::text ELSE nspname || '.' || relname END,
        array_agg(attname::text ORDER BY attnum),
        format('SELECT %%s FROM %%I.%%I LIMIT 100',
          string_agg(format('left(%%I::text, 200)', attname), ', ' ORDER BY attnum), nspname, relname)
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
      WHERE relkind IN ('r', 'p') AND NOT relispartition AND relname NOT IN %s
        AND nspname !~ '^(pg_|information_schema$|pmesh$)'
        AND attnum > 0 AND NOT attisdropped AND attname <> 'pmesh_label'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e')
      GROUP BY nspname, relname ORDER BY 1
      """
          .formatted(Enrolment.MIGRATION_HISTORIES);

  static List<Sample> ofEachTable(Connection database) throws SQLException {
    List<Sample> samples = new ArrayList<>();
    try (Statement catalog = database.createStatement();
        ResultSet table = catalog.executeQuery(TABLES)) {
      while (table.next()) {
        String[] names = (String[]) table.getArray(2).getArray();
        samples.add(read(database, table.getString(1), names, table.getString(3)));
      }
    }
    return samples;
  }

  private static Sample read(Connection database, String table, String[] names, String query) {
    Map<String, List<String>> columns = new LinkedHashMap<>();
    for (String name : names) {
      columns.put(name, new ArrayList<>());
    }
    try (Statement statement = database.createStatement()) {
      statement.setQueryTimeout(10);
      for (ResultSet row = statement.executeQuery(query); row.next(); ) {
        int at = 1;
        for (List<String> values : columns.values()) {
          String value = row.getString(at++);
          if (value != null && !value.isBlank()) {
            values.add(value);
          }
        }
      }
      return new Sample(table, columns, "");
    } catch (SQLException e) {
      return new Sample(table, columns, String.valueOf(e.getMessage()));
    }
  }
}
