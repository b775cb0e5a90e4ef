package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A keeper holds its lock while it waits for the end of a replay, so that wait must end. */
class SettlingTest {
  @TempDir Path dir;

  @Test
  void theWaitEndsIfTheReplayIsPausedOrTheServerPromoted() throws Exception {
    Credentials store =
        Authority.open(dir.resolve("ca")).issue(new Identity(Role.STORE, "db"), dir.resolve("db"));
    PostgresNode node = PostgresNode.of("a", dir.resolve("a"), "127.0.0.1", Ports.free(), store);
    node.create();
    Server server = new Server(node, List.of("b", "c"));
    try {
      server.start(Map.of());
      await().atMost(Duration.ofMinutes(1)).until(server::answers);
      assertThat(server.settle().replayed()).isPositive();

      try (Connection admin = node.admin();
          Statement statement = admin.createStatement()) {
        statement.execute("SELECT pg_wal_replay_pause()");
        assertThatThrownBy(server::settle).hasMessageContaining("paused");
        statement.execute("SELECT pg_wal_replay_resume(), pg_promote()");
      }
      assertThatThrownBy(server::settle).hasMessageContaining("promoted by hand");
    } finally {
      server.kill();
    }
  }
}
