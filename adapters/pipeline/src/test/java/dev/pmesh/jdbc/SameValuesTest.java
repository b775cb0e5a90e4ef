package dev.pmesh.jdbc;

import static dev.pmesh.jdbc.Clients.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.pipeline.SqlClient;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A value does not depend on which driver carries it, or on how often its statement has run. */
@Timeout(100)
class SameValuesTest extends OnDatabase {
  @Test
  void aPipeDoesNotCutATimestampDownToTheServersRange() throws Exception {
    site.create("CREATE TABLE t_ends (id int PRIMARY KEY, a timestamp, b timestamptz)");
    String put =
        "INSERT INTO t_ends VALUES (1, ?, ?) ON CONFLICT (id) DO UPDATE SET a = excluded.a, b = excluded.b";
    try (Clients clients = new Clients(site)) {
      clients.ask("app", put, null, null).get();

      clients.piped(
          () -> {
            clients.ask("app", put, LocalDateTime.MAX, OffsetDateTime.MIN).get();
          });

      assertThat(site.admin("SELECT a, b FROM t_ends")).containsExactly("infinity|-infinity");
      assertThat(stateOf(clients.ask("app", put, LocalDateTime.of(400_000, 1, 1, 0, 0), null)))
          .isEqualTo("22008");
    }
  }

  @Test
  void thePoolGivesTheServersTextHoweverOftenAStatementRuns() throws Exception {
    String query = "SELECT ARRAY[1, 2 * 1], '01:02:03+05'::timetz";
    String printed = "[{1,2}, 01:02:03+05]";
    try (Clients clients = new Clients(site);
        SqlClient unguarded = clients.builder("app").buildUnguarded()) {
      for (int i = 0; i < 12; i++) {
        assertThat(clients.ask("app", query).get().rows()).containsExactly(printed);
        assertThat(unguarded.query(query).toCompletableFuture().get().get(0)).hasToString(printed);
      }
    }
  }
}
