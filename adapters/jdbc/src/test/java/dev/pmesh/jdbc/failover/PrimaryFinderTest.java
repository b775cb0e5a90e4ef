package dev.pmesh.jdbc.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.jdbc.Server;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class PrimaryFinderTest {
  @AutoClose private final Server postgres = new Server(false);
  private final PostgresNode node = postgres.node("db");

  @Test
  void aLowerTermCountsOnlyAfterARestore() throws SQLException {
    node.create();
    postgres.start(node);
    PrimaryFinder finder =
        new PrimaryFinder(
            Map.of("db", new PrimaryFinder.Server(node::admin, new WatchedSockets.Traffic())));
    claim(900, 100);
    assertThat(finder.await(in(Duration.ofMinutes(1)))).isEqualTo("db");

    claim(800, 100);
    finder.doubt("db");
    assertThatThrownBy(() -> finder.await(in(Duration.ofSeconds(1)))).hasMessageContaining("none");

    claim(700, 700);
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> finder.await(in(Duration.ofSeconds(1))).equals("db"));
  }

  private void claim(long term, long origin) throws SQLException {
    try (Connection admin = node.admin();
        Statement sql = admin.createStatement()) {
      sql.execute("ALTER DATABASE pmesh SET pmesh.term = " + term);
      sql.execute("ALTER DATABASE pmesh SET pmesh.origin = " + origin);
      sql.execute(
          "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
              + " WHERE datname = 'pmesh' AND pid <> pg_backend_pid()");
    }
  }

  private static long in(Duration time) {
    return System.nanoTime() + time.toNanos();
  }
}
