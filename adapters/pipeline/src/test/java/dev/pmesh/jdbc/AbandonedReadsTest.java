package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.pipeline.SqlClient;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A slow statement does not outlive its pipe, so the pipes bound a client's load on its server. */
@Timeout(100)
class AbandonedReadsTest extends OnDatabase {
  private static final String SLEEP = "SELECT pg_sleep(?)::text";

  private List<String> sleeping() throws SQLException {
    return site.admin("SELECT query FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
  }

  @Test
  void theServerEndsAStatementWhosePipeIsClosed() throws Exception {
    try (Clients clients = new Clients(site);
        SqlClient client = clients.builder("app").buildUnguarded()) {
      for (int run = 0; run < 3; run++) {
        client.query(SLEEP, 0L).toCompletableFuture().get();
      }
      var unused = client.query(SLEEP, Duration.ofHours(1).toSeconds());
      Site.patiently().until(() -> !sleeping().isEmpty());
      // Only a pipe's statement names its values' types.
      assertThat(sleeping()).singleElement().asString().contains("::int8");
    }
    Site.patiently().until(() -> sleeping().isEmpty());
  }
}
