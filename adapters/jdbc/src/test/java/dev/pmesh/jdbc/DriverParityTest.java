package dev.pmesh.jdbc;

import static java.sql.ResultSet.CONCUR_READ_ONLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each use of JDBC gives under the guard what the driver gives on a database never enrolled. */
class DriverParityTest extends OnDatabase {
  private static final String TABLE =
      "CREATE TABLE t_log (id serial PRIMARY KEY, body text UNIQUE);"
          + " INSERT INTO t_log (body) VALUES ('a'), ('b'), ('c')";
  private static final String LATER =
      "CREATE TYPE mood AS ENUM ('low'); ALTER TABLE t_log ADD later mood DEFAULT 'low'";
  private static final String ALL = "SELECT id FROM t_log ORDER BY 1";
  private static final String INSERT = "INSERT INTO t_log (body) VALUES (?)";

  private interface Use {
    List<?> on(Connection connection) throws SQLException;
  }

  @Test
  void batchWithAConflictSkipsNoValueOfASequence() throws SQLException {
    site.create("CREATE TABLE t_tags (tag int PRIMARY KEY, n serial)");
    site.batch(
        "app", "INSERT INTO t_tags (tag) VALUES (?) ON CONFLICT (tag) DO NOTHING", List.of(1, 1));
    assertThat(site.admin("SELECT n FROM t_tags")).containsExactly("1");
  }

  @Test
  void metadataShowsNothingOfTheGuards() throws SQLException {
    assertSame(
        connection -> {
          DatabaseMetaData about = connection.getMetaData();
          return List.of(
              column(about.getColumns(null, null, "t_log", null), "COLUMN_NAME"),
              column(about.getColumns(null, "public", "t_log", "%"), "ORDINAL_POSITION"),
              column(about.getColumns(null, null, "t_log", "later"), "ORDINAL_POSITION"),
              column(about.getColumns(null, null, "t_log", "later"), "NULLABLE"),
              column(about.getColumns(null, null, "t_log", null), "COLUMN_DEF"),
              column(about.getColumns(null, null, "t_log", null), "TYPE_NAME"),
              column(about.getColumns(null, null, null, "pmesh%"), "TABLE_NAME"),
              column(about.getTables(null, null, "t%", new String[] {"TABLE"}), "TABLE_NAME"),
              column(about.getSchemas(), "TABLE_SCHEM"),
              column(about.getFunctions(null, null, "bury"), "FUNCTION_NAME"),
              column(about.getPrimaryKeys(null, null, "tombstones"), "COLUMN_NAME"),
              column(about.getPrimaryKeys(null, null, "t_log"), "KEY_SEQ"),
              column(about.getTableTypes(), "TABLE_TYPE"),
              List.of(column(about.getTypeInfo(), "TYPE_NAME").contains("int4")));
        });
  }

  @Test
  void resultsScrollAndOutliveACommit() throws SQLException {
    assertSame(
        connection -> {
          connection.setAutoCommit(false);
          Statement scrolling =
              connection.createStatement(ResultSet.TYPE_SCROLL_INSENSITIVE, CONCUR_READ_ONLY);
          scrolling.setFetchSize(1);
          ResultSet rows = scrolling.executeQuery(ALL);
          List<Object> seen = new ArrayList<>(List.of(rows.last(), rows.getRow(), rows.getType()));
          seen.addAll(List.of(rows.absolute(1), rows.getInt(1), scrolling.getResultSetType()));

          int hold = ResultSet.HOLD_CURSORS_OVER_COMMIT;
          PreparedStatement asked =
              connection.prepareStatement(ALL, ResultSet.TYPE_FORWARD_ONLY, CONCUR_READ_ONLY, hold);
          connection.setHoldability(hold);
          for (PreparedStatement held : List.of(asked, connection.prepareStatement(ALL))) {
            held.setFetchSize(1);
            for (rows = held.executeQuery(); rows.next(); connection.commit()) {
              seen.addAll(List.of(rows.getInt(1), rows.getType(), held.getResultSetHoldability()));
            }
          }
          return seen;
        });
  }

  @Test
  void batchesGiveTheirKeysAndFailAsBatches() throws SQLException {
    assertSame(
        connection -> {
          List<Object> seen = new ArrayList<>();
          PreparedStatement insert = connection.prepareStatement(INSERT, new String[] {"id"});
          for (boolean autoCommit : new boolean[] {true, false}) {
            connection.setAutoCommit(autoCommit);
            for (String body : List.of("x", "y")) {
              insert.setString(1, body + autoCommit);
              insert.addBatch();
            }
            seen.add(Arrays.toString(insert.executeBatch()));
            seen.add(column(insert.getGeneratedKeys(), "id"));
          }
          Statement mixed = connection.createStatement();
          mixed.addBatch("DELETE FROM t_log WHERE id = 1");
          mixed.addBatch("INSERT INTO t_log (body) VALUES ('b')");
          try {
            mixed.executeBatch();
          } catch (BatchUpdateException e) {
            seen.addAll(List.of(e.getSQLState(), e.getUpdateCounts().length));
          }
          return seen;
        });
  }

  @Test
  void statementsEndAsTheDriversDo() throws SQLException {
    assertSame(
        connection -> {
          PreparedStatement noKeys = connection.prepareStatement(INSERT, new String[0]);
          noKeys.setString(1, "x");
          List<Object> seen = new ArrayList<>(List.of(noKeys.executeUpdate()));
          seen.add(noKeys.getGeneratedKeys().next());
          Statement query = connection.createStatement();
          ResultSet rows = query.executeQuery(ALL);
          seen.addAll(List.of(query.getMoreResults(), rows.isClosed(), query.getUpdateCount()));
          seen.addAll(List.of(query.enquoteLiteral("it's"), query.enquoteIdentifier("a b", false)));
          query.closeOnCompletion();
          query.executeQuery(ALL).close();
          seen.add(query.isClosed());
          return seen;
        });
  }

  private void assertSame(Use use) throws SQLException {
    site.create(TABLE);
    site.admin(LATER);
    site.mesh.apply(Site.POLICY + "  t_log: []\n  t_log.later: []\n");
    try (Connection plain =
            server.plain(Site.newDatabase(server), Role.OPERATOR, "ops").getConnection();
        Scope zone = site.enter("ads")) {
      Site.run(plain, TABLE + "; " + LATER);
      assertThat(use.on(site.connection("ads"))).isNotEmpty().isEqualTo(use.on(plain));
    }
  }

  private static List<String> column(ResultSet rows, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(String.valueOf(rows.getObject(name)));
    }
    return values;
  }
}
