package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;

/** A new primary is slow to let each of its hundreds of clients in. */
class SlowLoginsTest extends OnDatabase {
  @Test
  void aLoginThatOutlastsAStatementsTimeoutIsNotGivenUp() throws Exception {
    PGSimpleDataSource slow = site.plain(Role.SERVICE, "app");
    slow.setOptions("-c post_auth_delay=2");
    try (Clients clients = new Clients(site)) {
      clients.use("app", SqlClient.newBuilder(slow).timeout(Duration.ofSeconds(1)));

      Site.patiently()
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                clients.put(1, "quaker", "religion").get();
                assertThat(clients.ask("app", Clients.READ, 1L).get())
                    .isEqualTo(new Answer(List.of("[quaker]"), List.of("religion")));
              });
    }
    assertBlocked(() -> site.ask("ads", "SELECT body FROM notes WHERE id = 1"));
  }
}
