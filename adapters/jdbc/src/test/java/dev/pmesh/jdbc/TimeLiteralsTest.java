package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The server fixes a literal's value when it prepares a statement, as a repeated one is. */
class TimeLiteralsTest extends OnDatabase {
  private static final int RUNS = 12;

  @Test
  void nowIsNowInEveryRun() throws SQLException {
    site.create("CREATE TABLE t_times (at timestamptz, actual timestamptz)");
    for (int i = 0; i < RUNS; i++) {
      site.write("INSERT INTO t_times VALUES ('now', now())");
      assertThat(site.ask("app", "SELECT 'now'::timestamptz = now()").rows()).containsExactly("t");
    }
    assertThat(site.admin("SELECT at FROM t_times WHERE at = actual")).hasSize(RUNS);
  }

  @Test
  void aLocalTimeIsReadInTheTimeZoneOfItsRun() throws SQLException {
    GuardedConnection connection = site.connection("app").unwrap(GuardedConnection.class);
    connection.setTimeZone("UTC");
    assertNoonIsAlways("12");
    connection.setAutoCommit(false);
    connection.setTimeZone("Asia/Tokyo");
    assertNoonIsAlways("3");
    // This takes the server back to UTC by itself.
    connection.rollback();
    connection.setTimeZone("UTC");
    assertNoonIsAlways("12");
  }

  private void assertNoonIsAlways(String hourInUtc) throws SQLException {
    String query = "SELECT extract(hour FROM '2020-01-01 12:00'::timestamptz AT TIME ZONE 'UTC')";
    for (int i = 0; i < RUNS; i++) {
      assertThat(site.ask("app", query).rows()).containsExactly(hourInUtc);
    }
  }
}
