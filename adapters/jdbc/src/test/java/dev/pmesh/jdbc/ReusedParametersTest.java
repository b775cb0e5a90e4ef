package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import java.io.ByteArrayInputStream;
import java.io.Reader;
import java.io.StringReader;
import java.nio.ByteBuffer;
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
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.postgresql.geometric.PGpoint;
import org.postgresql.util.ByteStreamWriter;
import org.postgresql.util.PGobject;

class ReusedParametersTest extends OnDatabase {
  @Test
  void aBatchStoresWhatTheDriverWouldThoughItsValuesAreChangedBetweenEntries() throws SQLException {
    site.create(
        "CREATE TABLE t_values (id int, a jsonb, b bigint[], c time, d timestamp, e text, f int[][])");
    String all = "SELECT id, a, b, c, d, e, f FROM t_values ORDER BY id";
    try (Connection operator = site.operator()) {
      Site.declarePublic(operator);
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

  @Test
  void aWritersBytesAreStoredThoughTheGuardRunsTheStatementAgain() throws SQLException {
    site.create("CREATE TABLE t_files (body bytea)");
    String insert = "INSERT INTO t_files VALUES (?)";
    site.ask("app", insert, new byte[] {1});
    site.admin("ALTER TABLE notes ADD more text");
    ByteStreamWriter once =
        ByteStreamWriter.of(ByteBuffer.allocateDirect(2).put(new byte[] {2, 3}).flip());
    site.ask("app", insert, once);
    assertThat(site.admin("SELECT body FROM t_files")).containsExactly("\\x01", "\\x0203");
    assertFails("22023", () -> site.ask("app", insert, once));
  }

  @Test
  void whatAnObjectOrAMapRefersToIsReadWhenItIsSet() throws SQLException {
    site.create("CREATE TABLE t_values (j jsonb, m text, p point)");
    StringBuilder text = new StringBuilder();
    PGobject json =
        new PGobject() {
          @Override
          public String getValue() {
            return text.toString();
          }
        };
    json.setType("jsonb");
    PGpoint point = new PGpoint(0, 0);
    try (Scope request = site.enter("app");
        PreparedStatement insert =
            site.connection("app").prepareStatement("INSERT INTO t_values VALUES (?, ?, ?)")) {
      for (int i = 1; i <= 2; i++) {
        text.append(i);
        point.move(i, i);
        insert.setObject(1, json);
        insert.setObject(2, Map.of("k", text), Types.VARCHAR);
        insert.setObject(3, point);
        insert.addBatch();
      }
      insert.executeBatch();
    }
    assertThat(site.admin("SELECT j, m, p FROM t_values"))
        .containsExactly("1|{k=1}|(1,1)", "12|{k=12}|(2,2)");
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
