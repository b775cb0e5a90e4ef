package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.pipeline.Row;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;

/** Queries that a pipe has not prepared, or no longer has. */
class NewTextsTest extends OnDatabase {
  private static final String RARE = "SELECT n FROM notes WHERE id = ?";
  private static final String USUAL = "SELECT body AS usual FROM notes WHERE id = ?";
  private static final String OTHER = "SELECT id FROM notes WHERE id = ?";

  @Test
  void oneHoldsUpNoOther() throws Exception {
    site.write("INSERT INTO notes VALUES (1, 'hers', 7)", "religion");
    PGSimpleDataSource source = site.plain(Role.SERVICE, "app");
    try (SlowLink link = new SlowLink(source.getPortNumbers()[0]);
        Clients clients = new Clients(site)) {
      source.setPortNumbers(new int[] {link.port()});
      clients.use("app", SqlClient.newBuilder(source).poolSize(1).timeout(Duration.ofMinutes(1)));
      for (String sql : List.of(RARE, USUAL, OTHER)) {
        clients.ask("app", sql, 1L).get();
      }
      clients.piped(() -> clients.ask("app", USUAL, 1L).get());
      clients.piped(() -> clients.ask("app", OTHER, 1L).get());
      String arrived =
          "SELECT 1 FROM pg_stat_activity WHERE query LIKE '%usual%' AND pid <> pg_backend_pid()";
      assertThat(site.admin(arrived)).isEmpty();

      CompletableFuture<Answer> rare;
      CompletableFuture<Answer> usual;
      try (AutoCloseable answers = link.hold()) {
        rare = clients.ask("app", RARE, 1L);
        usual = clients.ask("app", USUAL, 1L);
        Site.patiently().until(() -> !site.admin(arrived).isEmpty());
      }

      assertThat(rare.get().rows()).singleElement().asString().contains("7");
      assertThat(usual.get().rows()).singleElement().asString().contains("hers");
      assertThat(usual.get().label()).containsExactly("religion");
    }
  }

  @Test
  void moreThanItKeepsEachGetTheirOwnAnswer() throws Exception {
    try (SqlClient client =
        SqlClient.newBuilder(site.plain(Role.OPERATOR, "ops"))
            .timeout(Duration.ofMinutes(1))
            .buildUnguarded()) {
      for (int round = 0; round < 3; round++) {
        List<CompletableFuture<List<Row>>> answers =
            IntStream.range(0, 2500)
                .mapToObj(n -> client.query("SELECT " + n + " AS n").toCompletableFuture())
                .toList();
        for (int n = 0; n < answers.size(); n++) {
          assertThat(answers.get(n).get().get(0).get("n", Integer.class)).isEqualTo(n);
        }
      }
      String kept = "SELECT count(1) AS n FROM pg_prepared_statements";
      assertThat(client.query(kept).toCompletableFuture().get().get(0).get("n", Long.class))
          .isBetween(1L, 1024L);
    }
  }
}
