package dev.pmesh.jdbc;

import static dev.pmesh.jdbc.Clients.READ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.pipeline.Row;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.ds.PGSimpleDataSource;

@Timeout(100)
class LaggingServerTest extends OnDatabase {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int READS = 3000;
  private static final int ODD_ONE = 2000;

  @Test
  void lookupsGoTogetherAndKeepTheirOwnRowsLabelsAndBlocks() throws Exception {
    site.write("INSERT INTO notes (id, body) VALUES (0, 'open')");
    site.write("INSERT INTO notes (id, body) VALUES (1, 'seen')", "clicks");
    site.write("INSERT INTO notes (id, body) VALUES (9, 'quaker')", "religion");
    List<Answer> byId =
        List.of(
            new Answer(List.of("[open]"), List.of()),
            new Answer(List.of("[seen]"), List.of("clicks")),
            new Answer(List.of(), List.of()));
    long before = transactions();
    PGSimpleDataSource source = site.plain(Role.SERVICE, "ads");
    try (SlowLink link = divert(source);
        Clients clients = new Clients(site)) {
      clients.use("ads", SqlClient.newBuilder(source).timeout(PATIENCE));
      clients.ask("ads", READ, 0L).get();
      clients.ask("ads", READ, 0L).get();
      var reads = whileHeld(link, i -> clients.ask("ads", READ, i == ODD_ONE ? 9L : i % 3L));
      for (int i = 0; i < READS; i++) {
        if (i == ODD_ONE) {
          assertThat(Clients.failureOf(reads.get(i))).isInstanceOf(BlockedException.class);
        } else {
          assertThat(reads.get(i).get()).isEqualTo(byId.get(i % 3));
        }
      }
    }
    // A session hands in its counts as it ends.
    String sessions =
        "SELECT 1 FROM pg_stat_activity WHERE usename = 'service:ads' AND datname = current_database()";
    Site.patiently().until(() -> site.admin(sessions).isEmpty());
    assertThat(transactions() - before).isLessThan(READS * 2 / 3);
  }

  @Test
  void unguardedQueriesGoTogetherAndAnErrorStaysWithItsOwn() throws Exception {
    String sql = "SELECT " + READS + " / ?, current_timestamp";
    PGSimpleDataSource source = site.plain(Role.OPERATOR, "ops");
    try (SlowLink link = divert(source);
        SqlClient client = SqlClient.newBuilder(source).timeout(PATIENCE).buildUnguarded()) {
      client.query(sql, 1).toCompletableFuture().get();
      var reads = whileHeld(link, i -> client.query(sql, i - ODD_ONE).toCompletableFuture());
      Set<String> transactions = new HashSet<>();
      for (int i = 0; i < READS; i++) {
        if (i == ODD_ONE) {
          assertThat(Clients.stateOf(reads.get(i))).isEqualTo("22012");
        } else {
          Row row = reads.get(i).get().get(0);
          assertThat(row.get(0)).isEqualTo(READS / (i - ODD_ONE));
          transactions.add(String.valueOf(row.get(1)));
        }
      }
      assertThat(transactions.size()).isLessThan(READS * 2 / 3);
    }
  }

  private static SlowLink divert(PGSimpleDataSource source) throws IOException {
    SlowLink link = new SlowLink(source.getPortNumbers()[0]);
    source.setPortNumbers(new int[] {link.port()});
    return link;
  }

  private static <T> List<CompletableFuture<T>> whileHeld(
      SlowLink link, IntFunction<CompletableFuture<T>> read) throws Exception {
    try (AutoCloseable held = link.hold()) {
      return IntStream.range(0, READS).mapToObj(read).toList();
    }
  }

  private long transactions() throws SQLException {
    return Long.parseLong(
        site.admin("SELECT xact_commit FROM pg_stat_database WHERE datname = current_database()")
            .get(0));
  }
}
