package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.util.Calendar;
import java.util.List;
import java.util.TimeZone;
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
