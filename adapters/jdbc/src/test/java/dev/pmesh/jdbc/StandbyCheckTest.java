package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.policy.Policy;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StandbyCheckTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void aFrozenOrDeadStandbyIsNamedWithTheCure() throws Exception {
    try (Server server = new Server()) {
      PostgresNode a = server.node("a").standbyNames(List.of("b"));
      PostgresNode b = server.node("b");
      a.create();
      server.start(a);
      b.cloneFrom(a.address());
      Child standby = server.start(b);
      try (Connection operator = a.admin()) {
        await().atMost(PATIENCE).until(() -> problems(operator).isEmpty());
        standby.pause();
        try {
          assertThat(problems(operator)).contains("standby \"b\" has confirmed no commit");
        } finally {
          standby.resume();
        }
        await().atMost(PATIENCE).until(() -> problems(operator).isEmpty());
        standby.kill();
        await().atMost(PATIENCE).until(() -> problems(operator).contains("is not streaming"));
        assertThat(problems(operator)).contains("every write hangs", "start it");
      }
    }
  }

  @Test
  void aKeptPrimaryMustWaitForItsStandbys() throws Exception {
    try (Server server = new Server()) {
      PostgresNode a = server.node("a");
      a.create();
      server.start(a);
      try (Connection operator = a.admin()) {
        assertThat(StandbyCheck.problem(operator)).isEmpty();
        Site.run(operator, "SET pmesh.term = 1");
        assertThat(StandbyCheck.problem(operator).orElse("")).contains("a failover can lose");
      }
    }
  }

  private static String problems(Connection operator) throws Exception {
    return String.join("\n", DatabaseCheck.problems(operator, Policy.EMPTY));
  }
}
