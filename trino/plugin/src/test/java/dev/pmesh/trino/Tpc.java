package dev.pmesh.trino;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The queries of TPC-H and TPC-DS, from Spark's tests, in Trino's dialect. */
final class Tpc {
  private Tpc() {}

  static SortedMap<String, String> queries(String suite) throws IOException {
    SortedMap<String, String> queries =
        new TreeMap<>(
            Comparator.comparing((String name) -> Integer.valueOf(name.replaceAll("\\D", "")))
                .thenComparing(name -> name));
    for (ClassPath.ResourceInfo file : ClassPath.from(Tpc.class.getClassLoader()).getResources()) {
      Matcher name = Pattern.compile(suite + "/(q\\w+)\\.sql").matcher(file.getResourceName());
      if (name.matches()) {
        queries.put(
            name.group(1),
            Resources.toString(file.url(), UTF_8)
                .replace('`', '"')
                .replaceAll("(?i)interval (\\d+) days?", "INTERVAL '$1' DAY")
                .replaceAll("(?i)(?<!date |cast\\()('\\d{4}-\\d\\d?-\\d\\d?')", "DATE $1")
                .replace("cast(DATE ", "cast(")
                .replaceAll("c_last_review_date\\b", "c_last_review_date_sk")
                .replaceAll(";\\s*$", ""));
      }
    }
    return queries;
  }

  /** Copies a generator's tables into a schema of the lake. */
  static void load(Connection client, String from, String to) throws SQLException {
    Mesh.run(client, "CREATE SCHEMA " + to);
    for (String table : Mesh.run(client, "SHOW TABLES FROM " + from)) {
      if (!table.equals("dbgen_version")) {
        Mesh.run(client, "CREATE TABLE %s.%s AS SELECT * FROM %s.%2$s".formatted(to, table, from));
      }
    }
  }
}
