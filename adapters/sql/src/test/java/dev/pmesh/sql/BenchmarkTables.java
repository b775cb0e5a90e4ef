package dev.pmesh.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.ColumnType;
import io.trino.tpch.TpchColumnType;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Makes small tables of the analytic benchmarks from their generators, and gives their DDL. */
final class BenchmarkTables {
  private static final double SCALE = 0.01;
  private static final int MAX_SALES = 20_000;

  /** At every scale there are two million, of which these have most kinds. */
  private static final int DEMOGRAPHICS = 1_400;

  private static final Map<String, String> TPCH_KEYS =
      Map.of("lineitem", "l_orderkey, l_linenumber", "partsupp", "ps_partkey, ps_suppkey");

  private BenchmarkTables() {}

  static String tpch(Oracle postgres) throws SQLException, IOException {
    StringBuilder ddl = new StringBuilder();
    for (TpchTable<?> table : TpchTable.getTables()) {
      String name = table.getTableName();
      Stream<String> columns =
          table.getColumns().stream().map(c -> c.getColumnName() + " " + type(c.getType()));
      String key = TPCH_KEYS.getOrDefault(name, table.getColumns().get(0).getColumnName());
      ddl.append(create(postgres, name, columns, key));
      postgres.load(
          name,
          Streams.stream(table.createGenerator(SCALE, 1, 1))
              .map(row -> row.toLine().replaceFirst("\\|$", "\n"))
              .collect(joining()));
    }
    postgres.run("CREATE INDEX ON lineitem (l_partkey)");
    return ddl.toString();
  }

  static String tpcds(Oracle postgres) throws SQLException, IOException {
    StringBuilder ddl = new StringBuilder();
    for (Table table : Table.getBaseTables()) {
      List<io.trino.tpcds.column.Column> columns = Arrays.asList(table.getColumns());
      boolean facts = table.hasChild() || table.isChild() || table == Table.INVENTORY;
      ddl.append(
          create(
              postgres,
              table.getName(),
              columns.stream().map(c -> c.getName() + " " + type(c.getType())),
              facts ? "" : columns.get(0).getName()));
    }
    Session session = Session.getDefaultSession().withScale(SCALE);
    for (Table table : Table.getBaseTables()) {
      if (!table.isChild() && table != Table.DBGEN_VERSION) {
        load(postgres, table, session);
      }
    }
    // With so few rows, some of the queries would divide by a sum or a count of zero.
    postgres.run(
        """
        UPDATE web_sales SET ws_ext_sales_price = 1 WHERE ws_ext_sales_price = 0;
        UPDATE store_sales SET ss_ext_sales_price = 1 WHERE ss_ext_sales_price = 0;
        UPDATE web_page SET wp_char_count = 5100;
        UPDATE household_demographics SET hd_dep_count = 6 WHERE hd_dep_count > 6
        """);
    // Many others ask about one state, county or time zone.
    postgres.run(
        """
        UPDATE store SET s_state = 'TN', s_county = 'Williamson County', s_gmt_offset = -5,
          s_store_name = 'ese', s_city = 'Midway', s_market_id = 8;
        UPDATE call_center SET cc_county = 'Williamson County'
        """);
    return ddl.toString();
  }

  /** The star schema has no generator of its own here, so it is filled from a series. */
  static String ssb(Oracle postgres) throws SQLException {
    String ddl = Fixtures.resource("star-schema.sql");
    postgres.run(ddl + Fixtures.resource("star-rows.sql"));
    return ddl;
  }

  /** A sale's generator also gives its return, if it has one. */
  private static void load(Oracle postgres, Table table, Session session)
      throws SQLException, IOException {
    List<Table> tables = table.hasChild() ? List.of(table, table.getChild()) : List.of(table);
    List<StringBuilder> lines = tables.stream().map(t -> new StringBuilder()).toList();
    long most =
        table == Table.CUSTOMER_DEMOGRAPHICS
            ? DEMOGRAPHICS
            : table.hasChild() ? MAX_SALES : Long.MAX_VALUE;
    Streams.stream(Results.constructResults(table, session))
        .limit(most)
        .forEach(
            rows -> {
              for (int i = 0; i < rows.size(); i++) {
                lines.get(i).append(line(tables.get(i), rows.get(i)));
              }
            });
    for (int i = 0; i < tables.size(); i++) {
      postgres.load(tables.get(i).getName(), lines.get(i).toString());
    }
  }

  private static String line(Table table, List<String> row) {
    List<String> values = new ArrayList<>();
    for (String value : row) {
      boolean folded =
          value != null && table.getColumns()[values.size()].getName().endsWith("cdemo_sk");
      values.add(
          folded
              ? Long.toString(Long.parseLong(value) % DEMOGRAPHICS + 1)
              : Objects.requireNonNullElse(value, ""));
    }
    return String.join("|", values) + "\n";
  }

  private static String create(Oracle postgres, String name, Stream<String> columns, String key)
      throws SQLException {
    String ddl =
        "CREATE TABLE %s (%s%s);\n"
            .formatted(
                name,
                columns.collect(joining(", ")),
                key.isEmpty() ? "" : ", PRIMARY KEY (" + key + ")");
    postgres.run(ddl);
    return ddl;
  }

  private static String type(TpchColumnType type) {
    return switch (type.getBase()) {
      case IDENTIFIER -> "bigint";
      case DOUBLE -> "numeric(15, 2)";
      default -> Ascii.toLowerCase(type.getBase().name());
    };
  }

  private static String type(ColumnType type) {
    return switch (type.getBase()) {
      case IDENTIFIER -> "bigint";
      case DECIMAL -> "numeric(15, 2)";
      case CHAR -> "char(" + type.getPrecision().orElseThrow() + ")";
      default -> Ascii.toLowerCase(type.getBase().name());
    };
  }
}
