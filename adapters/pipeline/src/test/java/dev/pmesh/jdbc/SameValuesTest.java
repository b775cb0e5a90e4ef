package dev.pmesh.jdbc;

import static dev.pmesh.jdbc.Clients.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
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
  void timesAtTheEdgesAreWrittenAndReadAlikeByBothDrivers() throws Exception {
    site.create("CREATE TABLE t_edges (id int PRIMARY KEY, d date, t timestamp, z timestamptz)");
    String put =
        "INSERT INTO t_edges VALUES (1, ?, ?, ?) ON CONFLICT (id) DO UPDATE SET d = excluded.d, t = excluded.t, z = excluded.z";
    Map<String, String> readAs =
        Map.of(
            "0000-02-29T01:00Z", "[0000-02-29, 0000-02-29T01:00, 0000-02-29T01:00Z]",
            "2020-01-02T18:00+17:00", "[2020-01-02, 2020-01-02T18:00, 2020-01-02T01:00Z]",
            "2020-01-02T00:00:59.9999996Z", "[2020-01-02, 2020-01-02T00:01, 2020-01-02T00:01Z]",
            "-4713-12-01T00:00-17:00", "[-4713-12-01, -4713-12-01T00:00, -4713-12-01T17:00Z]",
            "+12000-02-29T00:00Z", "[+12000-02-29, +12000-02-29T00:00, +12000-02-29T00:00Z]");
    String read = "SELECT d, t, z FROM t_edges WHERE id = ?";
    try (Clients clients = new Clients(site)) {
      for (Map.Entry<String, String> edge : readAs.entrySet()) {
        OffsetDateTime time = OffsetDateTime.parse(edge.getKey());
        Object[] values = {time.toLocalDate(), time.toLocalDateTime(), time};
        // No pipe takes a statement that names no key.
        clients.ask("app", put, null, null, null).get();
        clients.ask("app", "UPDATE t_edges SET d = ?, t = ?, z = ?", values).get();
        List<String> stored = site.admin("SELECT d, t, z FROM t_edges");
        assertThat(clients.ask("app", "SELECT d, t, z FROM t_edges").get().rows())
            .containsExactly(edge.getValue());
        // A text that is new takes the pool.
        clients.ask("app", read, 1).get();

        clients.piped(
            () -> {
              clients.ask("app", put, values).get();
              assertThat(clients.ask("app", read, 1).get().rows()).containsExactly(edge.getValue());
            });
        assertThat(site.admin("SELECT d, t, z FROM t_edges")).isEqualTo(stored);
      }
      assertThat(stateOf(clients.ask("app", put, LocalDate.of(-5000, 1, 1), null, null)))
          .isEqualTo("22008");
      assertThat(
              clients.ask("app", "SELECT 'infinity'::date, '-infinity'::timestamptz").get().rows())
          .containsExactly(List.of(LocalDate.MAX, OffsetDateTime.MIN).toString());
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

  @Test
  void thePoolGivesAMomentInUtcAsAPipeDoes() throws Exception {
    String query = "SELECT timestamptz '2020-01-01 20:00Z', 1 * 1";
    try (SqlClient client =
        SqlClient.newBuilder(server.plain(Site.newDatabase(server), Role.OPERATOR, "ops"))
            .buildUnguarded()) {
      String inTokyo = query + " WHERE set_config('TimeZone', 'Asia/Tokyo', true) <> ''";
      assertThat(client.query(inTokyo).toCompletableFuture().get().get(0))
          .hasToString("[2020-01-01T20:00Z, 1]");
    }
  }
}
