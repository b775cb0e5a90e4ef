package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import java.io.ByteArrayInputStream;
import java.io.Reader;
import java.io.StringReader;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLXML;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.Calendar;
import java.util.List;
import java.util.TimeZone;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PGobject;

class ReusedParametersTest extends OnDatabase {
  @Test
  void aBatchStoresWhatTheDriverWouldThoughItsValuesAreChangedBetweenEntries() throws SQLException {
    site.create(
        "CREATE TABLE t_values (id int, a jsonb, b bigint[], c time, d timestamp, e text, f int[][])");
    String all = "SELECT id, a, b, c, d, e, f FROM t_values ORDER BY id";
    try (Connection operator = site.operator()) {
      insert(operator, ", pmesh_label) VALUES (?, ?, ?, ?, ?, ?, ?, '-')");
    }
    List<String> expected = site.admin(all);
    site.admin("TRUNCATE t_values");
    try (Scope request = site.enter("app")) {
      insert(site.connection("app"), ") VALUES (?, ?, ?, ?, ?, ?, ?)");
    }
    assertThat(site.admin(all)).hasSize(2).isEqualTo(expected);
  }

  @Test
  @SuppressWarnings("JdkObsolete") // Callers do use it.
  void valuesAreReadWhenTheyAreSet() throws SQLException {
    site.create("CREATE TABLE t_values (a text[], x xml, s text, n bigint, m bigint)");
    Connection app = site.connection("app");
    StringBuffer text = new StringBuffer();
    AtomicLong number = new AtomicLong();
    try (Scope request = site.enter("app");
        PreparedStatement insert =
            app.prepareStatement("INSERT INTO t_values VALUES (?, ?, ?, ?, ?)")) {
      for (String value : List.of("a", "b")) {
        Array array = app.createArrayOf("text", new String[] {value});
        insert.setArray(1, array);
        array.free();
        SQLXML xml = app.createSQLXML();
        xml.setString("<" + value + "/>");
        insert.setSQLXML(2, xml);
        xml.free();
        insert.setObject(3, text.append(value), Types.VARCHAR);
        insert.setObject(4, number);
        insert.setObject(5, number, Types.BIGINT);
        number.incrementAndGet();
        insert.addBatch();
      }
      insert.executeBatch();
    }
    assertThat(site.admin("SELECT a, x, s, n, m FROM t_values"))
        .containsExactly("{a}|<a/>|a|0|0", "{b}|<b/>|ab|1|1");
  }

  @Test
  void streamsAreReadToTheirLength() throws SQLException {
    site.create("CREATE TABLE t_values (b bytea, s text, t text, u text)");
    try (Scope request = site.enter("app");
        PreparedStatement insert =
            site.connection("app").prepareStatement("INSERT INTO t_values VALUES (?, ?, ?, ?)")) {
      assertFails(
          "22023", () -> insert.setBinaryStream(1, new ByteArrayInputStream(new byte[3]), 4));
      assertFails(
          "22023", () -> insert.setBinaryStream(1, new ByteArrayInputStream(new byte[3]), -1));
      insert.setBinaryStream(1, new ByteArrayInputStream(new byte[] {1, 2, 3}), 2);
      Reader shared = new StringReader("abcdefg");
      insert.setCharacterStream(2, shared, 3);
      insert.setCharacterStream(3, shared, 3);
      insert.setObject(4, new ByteArrayInputStream(new byte[] {'h', 'i'}), Types.LONGVARCHAR);
      insert.execute();
    }
    assertThat(site.admin("SELECT b, s, t, u FROM t_values")).containsExactly("\\x0102|abc|def|hi");
  }

  @SuppressWarnings("JavaUtilDate") // JDBC's own types.
  private static void insert(Connection connection, String rest) throws SQLException {
    PGobject json = new PGobject();
    json.setType("jsonb");
    long[] numbers = new long[1];
    int[][] grid = new int[1][1];
    Time time = new Time(0);
    Calendar calendar = Calendar.getInstance();
    StringBuilder text = new StringBuilder();
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO t_values (id, a, b, c, d, e, f" + rest)) {
      for (int id = 1; id <= 2; id++) {
        json.setValue("[" + id + "]");
        numbers[0] = grid[0][0] = id;
        time.setTime(id * 1000L);
        calendar.setTimeZone(TimeZone.getTimeZone("GMT+" + id));
        insert.setInt(1, id);
        insert.setObject(2, json);
        insert.setObject(3, numbers);
        insert.setTime(4, time);
        insert.setTimestamp(5, new Timestamp(0), calendar);
        insert.setObject(6, text.append(id), Types.VARCHAR);
        insert.setObject(7, grid);
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }
}
