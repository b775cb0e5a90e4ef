package dev.pmesh.jdbc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariPoolMXBean;
import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

@Timeout(150)
class PipesOnThreeCopiesTest extends OnThreeCopies {
  private interface Reads {
    void run(Clients clients, List<PostgresNode> standbys, SlowLink link) throws Exception;
  }

  private void withASlowPrimary(Reads reads) throws Exception {
    PostgresNode leader = primary();
    List<PostgresNode> standbys =
        copies.keySet().stream().filter(node -> !node.equals(leader)).toList();
    PGSimpleDataSource source = site.plain(Role.SERVICE, "app");
    source.setApplicationName("slowed");
    try (SlowLink link = linkToPrimaryIn(source);
        Clients clients = new Clients(site)) {
      clients.use("app", SqlClient.newBuilder(source).timeout(PATIENCE));
      clients.ask("app", Clients.READ, 1L).get();
      link.delay(60);
      Site.patiently()
          .until(
              () ->
                  clients.ask("app", Clients.READ, 1L).get().label().isEmpty()
                      && hasRead(standbys));
      reads.run(clients, standbys, link);
    }
  }

  private SlowLink linkToPrimaryIn(PGSimpleDataSource source) throws Exception {
    int[] ports = source.getPortNumbers();
    int at = List.copyOf(copies.keySet()).indexOf(primary());
    SlowLink link = new SlowLink(ports[at]);
    ports[at] = link.port();
    source.setPortNumbers(ports);
    return link;
  }

  @Test
  void standbysAnswerForASilentPrimaryOnNoNewConnectionAndNeverWithAnOldRow() throws Exception {
    withASlowPrimary(
        (clients, standbys, link) -> {
          clients.put(1, "quaker").get();
          Answer first = new Answer(List.of("[quaker]"), List.of());
          assertReadsItsOwnWrites(
              link,
              () -> clients.ask("app", Clients.READ, 1L),
              first,
              () -> clients.put(1, "sikh", "religion").get(),
              new Answer(List.of("[sikh]"), List.of("religion")));

          // Each lease is over by the time it arrives.
          link.delay(500);
          for (int i = 0; i < 2; i++) {
            assertThat(clients.ask("app", Clients.READ, 99L).get().rows()).isEmpty();
          }
        });
  }

  @Test
  void theyDoSoForAnUnguardedClientToo() throws Exception {
    site.admin("CREATE TABLE public.plain (id bigint PRIMARY KEY, body text)");
    PGSimpleDataSource source = site.plain(Role.OPERATOR, "ops");
    source.setApplicationName("slowed");
    try (SlowLink link = linkToPrimaryIn(source);
        SqlClient client = SqlClient.newBuilder(source).timeout(PATIENCE).buildUnguarded()) {
      client.update("INSERT INTO plain VALUES (1, 'old')").toCompletableFuture().get();
      assertReadsItsOwnWrites(
          link,
          () -> readPlain(client),
          "[[old]]",
          () -> client.update("UPDATE plain SET body = 'new'").toCompletableFuture().get(),
          "[[new]]");

      assertNoRowIsLeftOut(client, link);
    }
  }

  /** Where a key can have two rows, a standby could find the older alone. */
  private void assertNoRowIsLeftOut(SqlClient client, SlowLink link) throws Exception {
    site.admin(
        """
        CREATE TABLE public.parent (id bigint PRIMARY KEY, body text);
        CREATE TABLE public.heir () INHERITS (public.parent);
        CREATE TABLE public.other (id bigint PRIMARY KEY, body text);
        INSERT INTO public.parent VALUES (2, 'old'); UPDATE public.plain SET body = 'last'""");
    List<String> queries =
        List.of(
            "SELECT body FROM parent WHERE id = ?",
            "SELECT body FROM plain UNION ALL SELECT body FROM other WHERE id = ?");
    for (String query : queries) {
      assertThat(client.query(query, 2L).toCompletableFuture().get()).hasSize(1);
    }
    var unused = withNoPrimary(link, () -> readPlain(client));
    try (Connection open = site.lock("SELECT pg_current_xact_id()")) {
      site.admin("INSERT INTO public.heir VALUES (2, 'new'); INSERT INTO public.other VALUES (2)");
      link.delay(400);
      var answers = queries.stream().map(query -> client.query(query, 2L)).toList();
      assertThat(answers)
          .allSatisfy(rows -> assertThat(rows.toCompletableFuture().get()).hasSize(2));
    }
  }

  private static Future<String> readPlain(SqlClient client) {
    return client
        .query("SELECT body FROM plain WHERE id = ?", 1L)
        .thenApply(String::valueOf)
        .toCompletableFuture();
  }

  @Test
  void butNotForOneWhoseCommitsWaitForNoStandby() throws Exception {
    site.admin("CREATE TABLE public.plain (id bigint PRIMARY KEY, body text)");
    site.admin("INSERT INTO public.plain VALUES (1, 'old')");
    PGSimpleDataSource source = site.plain(Role.OPERATOR, "ops");
    source.setOptions("-c synchronous_commit=off");
    try (SlowLink link = linkToPrimaryIn(source);
        SqlClient client = SqlClient.newBuilder(source).timeout(PATIENCE).buildUnguarded()) {
      client.update("UPDATE plain SET body = 'old'").toCompletableFuture().get();
      link.delay(60);
      // Time for the standbys' pipes to open, and for the row to count as old.
      for (int i = 0; i < 50; i++) {
        assertThat(readPlain(client).get()).isEqualTo("[[old]]");
        Thread.sleep(20);
      }
      List<String> senders = site.admin("SELECT pid FROM pg_stat_replication");
      for (String sender : senders) {
        signal("-STOP", sender);
      }
      try {
        client.update("UPDATE plain SET body = 'new'").toCompletableFuture().get();
        link.delay(500);
        assertThat(readPlain(client).get()).isEqualTo("[[new]]");
      } finally {
        for (String sender : senders) {
          signal("-CONT", sender);
        }
      }
    }
  }

  private <T> void assertReadsItsOwnWrites(
      SlowLink link, Supplier<Future<T>> read, T before, ThrowingRunnable write, T after)
      throws Exception {
    PostgresNode leader = primary();
    List<PostgresNode> standbys = copies.keySet().stream().filter(n -> !n.equals(leader)).toList();
    assertThat(withNoPrimary(link, read)).isEqualTo(before);
    List<String> backends = backendsOn(standbys);
    awaitOnEach(standbys, "SELECT pg_wal_replay_pause()");
    awaitOnEach(standbys, "SELECT 1 WHERE pg_get_wal_replay_pause_state() = 'paused'");
    assertThatCode(write::run).doesNotThrowAnyException();

    Future<T> late;
    try (AutoCloseable silence = link.hold()) {
      late = read.get();
      assertThatThrownBy(() -> late.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }
    assertThat(late.get()).isEqualTo(after);
    awaitOnEach(standbys, "SELECT pg_wal_replay_resume()");
    assertThat(withNoPrimary(link, read)).isEqualTo(after);
    assertThat(backendsOn(standbys)).containsExactlyElementsOf(backends);
  }

  /** Between its tries, the client can learn what the primary shows. */
  private static <T> T withNoPrimary(SlowLink link, Supplier<Future<T>> read) throws Exception {
    while (true) {
      read.get().get();
      try (AutoCloseable silence = link.hold()) {
        return read.get().get(200, TimeUnit.MILLISECONDS);
      } catch (TimeoutException notYet) {
        // The test's own limit ends this.
      }
    }
  }

  private static List<String> backendsOn(List<PostgresNode> servers) throws SQLException {
    List<String> all = new ArrayList<>();
    for (PostgresNode server : servers) {
      try (Connection admin = server.admin()) {
        // The newest, since those of the first search for the primary do not stay.
        all.addAll(
            Fixtures.run(
                admin,
                "SELECT max(backend_start) FROM pg_stat_activity WHERE application_name = 'slowed'"));
      }
    }
    return all;
  }

  @Test
  void aFailoverTakesNoConnectionOfThePool() throws Exception {
    try (Clients clients = new Clients(site)) {
      for (int i = 0; i < 3; i++) {
        clients.put(1, "quaker", "religion").get();
        clients.ask("app", Clients.READ, 1L).get();
      }
      HikariPoolMXBean pool = clients.poolOfApp();
      pool.softEvictConnections();
      requireNonNull(copies.get(primary())).kill();

      List<CompletableFuture<Answer>> reads =
          Stream.generate(() -> clients.ask("app", Clients.READ, 1L)).limit(100).toList();
      for (CompletableFuture<Answer> read : reads) {
        assertThat(read.get()).isEqualTo(new Answer(List.of("[quaker]"), List.of("religion")));
      }
      awaitNewPrimary(clients);
      clients.put(2, "sikh", "religion").get();
      assertThat(clients.ask("app", Clients.READ, 2L).get())
          .isEqualTo(new Answer(List.of("[sikh]"), List.of("religion")));
      assertThat(pool.getTotalConnections()).isZero();
    }
  }

  @Test
  void readsLeaveASlowPrimaryAndStillShowEveryAcknowledgedWrite() throws Exception {
    withASlowPrimary(
        (clients, standbys, link) -> {
          for (PostgresNode standby : standbys) {
            try (Connection admin = standby.admin()) {
              Fixtures.run(admin, "ALTER SYSTEM SET recovery_min_apply_delay = '150ms'");
              Fixtures.run(admin, "SELECT pg_reload_conf()");
            }
          }
          for (long id = 10; id < 20; id++) {
            site.write("INSERT INTO notes (id, body) VALUES (" + id + ", 'quaker')", "religion");
            assertThat(clients.ask("app", Clients.READ, id).get())
                .isEqualTo(new Answer(List.of("[quaker]"), List.of("religion")));
          }
          requireNonNull(copies.get(standbys.get(0))).pause();
          assertThat(clients.ask("app", Clients.READ, 10L).get().rows())
              .containsExactly("[quaker]");
        });
  }

  @Test
  void butNoneThatThePrimaryHasYetToShow() throws Exception {
    String row = "SELECT 1 FROM public.notes WHERE id = 10";
    withASlowPrimary(
        (clients, standbys, link) -> {
          try (Connection writer =
              site.lock("INSERT INTO notes (id, body, pmesh_label) VALUES (10, 'early', '-')")) {
            String backend = Fixtures.run(writer, "SELECT pg_backend_pid()").get(0);
            Fixtures.run(writer, "SET synchronous_commit = remote_apply");
            awaitOnEach(standbys, "SELECT pg_wal_replay_pause()");
            awaitOnEach(standbys, "SELECT 1 WHERE pg_get_wal_replay_pause_state() = 'paused'");
            Future<?> commit = site.inBackground(() -> Fixtures.run(writer, "COMMIT"));
            awaitOnEach(
                List.of(primary()),
                "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = " + backend);
            signal("-STOP", backend);
            try {
              awaitOnEach(standbys, "SELECT pg_wal_replay_resume()");
              awaitOnEach(standbys, row);
              assertThat(site.admin(row)).isEmpty();
              assertThat(clients.ask("app", Clients.READ, 10L).get().rows()).isEmpty();
            } finally {
              signal("-CONT", backend);
            }
            commit.get();
            assertThat(clients.ask("app", Clients.READ, 10L).get().rows())
                .containsExactly("[early]");
          }
        });
  }

  /** No standby answers for a row that is missing. */
  private static void awaitNewPrimary(Clients clients) throws Exception {
    assertThat(clients.ask("app", Clients.READ, 99L).get().rows()).isEmpty();
  }

  private static void signal(String signal, String process) throws Exception {
    assertThat(new ProcessBuilder("kill", signal, process).start().waitFor()).isZero();
  }

  private static void awaitOnEach(List<PostgresNode> servers, String query) throws SQLException {
    for (PostgresNode server : servers) {
      try (Connection admin = server.admin()) {
        Site.patiently().until(() -> !Fixtures.run(admin, query).isEmpty());
      }
    }
  }

  private static boolean hasRead(List<PostgresNode> standbys) throws SQLException {
    for (PostgresNode standby : standbys) {
      try (Connection admin = standby.admin()) {
        String readers =
            "SELECT 1 FROM pg_stat_activity WHERE usename = 'service:app' AND query ~ 'notes'";
        if (!Fixtures.run(admin, readers).isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statementsFollowAFailoverAndNoAcknowledgedWriteIsLost(boolean frozen) throws Exception {
    try (Clients clients = new Clients(site)) {
      clients.put(1, "quaker", "religion").get();
      clients.put(1, "quaker", "religion").get();
      clients.ask("app", Clients.READ, 1L).get();
      clients.ask("app", Clients.READ, 1L).get();
      var keeper = requireNonNull(copies.get(primary()));
      List<CompletableFuture<Answer>> writes =
          LongStream.range(100, 600).mapToObj(id -> clients.put(id, "sikh", "religion")).toList();
      writes.get(0).get();
      if (frozen) {
        keeper.pause();
      } else {
        keeper.kill();
      }
      assertThat(clients.ask("app", Clients.READ, 1L).get())
          .isEqualTo(new Answer(List.of("[quaker]"), List.of("religion")));
      awaitNewPrimary(clients);
      // That answer may have been a standby's.
      assertThat(clients.ask("app", Clients.READ, 1L).get())
          .isEqualTo(new Answer(List.of("[quaker]"), List.of("religion")));
      CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
          .exceptionally(failure -> null)
          .get();
      clients.put(2, "later", "religion").get();
      clients.pipedInTheEnd(
          () -> {
            assertThat(clients.put(3, "pipelined again", "religion").get().rows())
                .containsExactly("1");
            for (int i = 0; i < writes.size(); i++) {
              Answer found = clients.ask("app", Clients.READ, 100L + i).get();
              if (!writes.get(i).isCompletedExceptionally()) {
                assertThat(found).isEqualTo(new Answer(List.of("[sikh]"), List.of("religion")));
              } else if (!Clients.stateOf(writes.get(i)).matches("40003|08...|57P..")) {
                assertThat(found.rows()).isEmpty();
              }
            }
          });
    }
  }
}
