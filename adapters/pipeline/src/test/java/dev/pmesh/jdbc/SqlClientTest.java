package dev.pmesh.jdbc;

import static dev.pmesh.jdbc.Clients.PUT;
import static dev.pmesh.jdbc.Clients.READ;
import static dev.pmesh.jdbc.Clients.failureOf;
import static dev.pmesh.jdbc.Clients.stateOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.pipeline.Row;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(100)
class SqlClientTest extends OnDatabase {
  private Clients clients;

  @BeforeEach
  void open() {
    clients = new Clients(site);
  }

  @AfterEach
  void close() {
    clients.close();
  }

  /** A statement's first run, and a label's first write to a table, take the pool. */
  private void warm() throws Exception {
    clients.put(-1, "first", "religion", "location", "clicks").get();
    clients.put(0, "open").get();
    clients.ask("app", READ, 0L).get();
  }

  @Test
  void whatThePoolReadsKeepsItsMember() throws Exception {
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {notes: id}\n" + Site.POLICY);
    clients.put(1, "hers").get();
    clients.put(2, "his", "clicks").get();
    site.mesh.withdraw(1, "ads");
    var gate = site.mesh.enforcer("app").gate();
    for (long member = 1; member <= 2; member++) {
      String read = "SELECT body FROM notes WHERE id = " + member + " FOR UPDATE";
      var answer =
          clients.in(
              "app",
              List.of(),
              client ->
                  client
                      .query(read)
                      .thenApply(
                          rows ->
                              gate.allows(gate.policy(), gate.zone().label(), gate.target("ads"))));
      assertThat(answer.get().rows()).containsExactly(String.valueOf(member == 2));
    }
  }

  @Test
  void underConsentAMembersRowStillTakesThePipeUntilSheWithdraws() throws Exception {
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {notes: id}\n" + Site.POLICY);
    warm();
    clients.ask("ads", READ, 0L).get();
    clients.piped(
        () -> {
          clients.put(1, "hers", "clicks").get();
          assertThat(clients.ask("ads", READ, 1L).get().rows()).containsExactly("[hers]");
        });
    site.mesh.withdraw(1, "ads");
    assertThatThrownBy(() -> clients.ask("ads", READ, 1L).get())
        .hasCauseInstanceOf(BlockedException.class);
    assertThat(clients.ask("ads", "SELECT body FROM notes WHERE id IN (?, ?)", 0L, 1L).get().rows())
        .containsExactly("[open]");
  }

  @Test
  void requestsThatShareAPipeKeepTheirOwnRowsAndLabels() throws Exception {
    List<List<String>> labels =
        List.of(List.of(), List.of("religion"), List.of("location"), List.of("clicks"));
    warm();
    try (Exits exits = Exits.guard(site.mesh.enforcer("app").gate())) {
      clients.pipedInTheEnd(
          () -> {
            List<CompletableFuture<Answer>> writes =
                IntStream.range(1, 400)
                    .mapToObj(
                        i -> clients.put(i, "note " + i, labels.get(i % 4).toArray(String[]::new)))
                    .toList();
            for (int i = 1; i < 400; i++) {
              assertThat(writes.get(i - 1).get())
                  .isEqualTo(new Answer(List.of("1"), labels.get(i % 4)));
            }
            int[] keys = new Random(1).ints(3000, 1, 500).toArray();
            List<CompletableFuture<Answer>> reads =
                Arrays.stream(keys).mapToObj(key -> clients.ask("app", READ, (long) key)).toList();
            for (int i = 0; i < keys.length; i++) {
              assertThat(reads.get(i).get())
                  .isEqualTo(
                      keys[i] < 400
                          ? new Answer(List.of("[note " + keys[i] + "]"), labels.get(keys[i] % 4))
                          : new Answer(List.of(), List.of()));
            }
          });
    }
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
    assertThat(site.labelOf("notes", 4)).isEmpty();
    assertThat(
            site.admin(
                "SELECT pid FROM pg_stat_activity WHERE usename = 'service:app' AND datname = current_database()"))
        .as("2 for reads, 8 for writes, the pool's and 3 of the guard's own")
        .hasSizeLessThanOrEqualTo(14);
  }

  @Test
  void appendsThatShareACommitKeepTheirOwnLabelsAndOutcomes() throws Exception {
    String add = "INSERT INTO notes (id, n) VALUES (?, ?)";
    warm();
    clients.ask("app", add, 1000L, 1).get();
    List<CompletableFuture<Answer>> writes =
        LongStream.range(1, 600)
            .mapToObj(
                id ->
                    clients.in(
                        "app",
                        id % 2 == 0 ? List.of() : List.of("religion"),
                        client -> client.update(add, id, id == 300 ? null : 1)))
            .toList();
    List<CompletableFuture<Answer>> again =
        LongStream.range(990, 1010).mapToObj(id -> clients.ask("app", add, id, 1)).toList();
    for (int id = 1; id < 600; id++) {
      if (id == 300) {
        assertThat(stateOf(writes.get(id - 1))).isEqualTo("23502");
      } else {
        List<String> label = id % 2 == 0 ? List.of() : List.of("religion");
        assertThat(writes.get(id - 1).get()).isEqualTo(new Answer(List.of("1"), label));
        assertThat(site.labelOf("notes", id)).isEqualTo(label);
      }
    }
    assertThat(again.stream().map(write -> write.handle((answer, e) -> e != null).join()))
        .containsOnlyOnce(true);
    assertThat(stateOf(again.get(10))).isEqualTo("23505");
    assertThat(
            site.admin(
                "SELECT count(*), count(DISTINCT xmin::text) < count(*) FROM notes WHERE id > 0"))
        .containsExactly("618|t");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 300})
  void upsertsShareCommitsAndEachCountsOnceAlsoOnBusyRows(int rows) throws Exception {
    String count =
        "INSERT INTO notes (id, n) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = notes.n + excluded.n";
    warm();
    clients.ask("app", count, 1000L, 1).get();
    String written = " FROM notes WHERE id BETWEEN 1 AND 999";

    int rounds = 0;
    do {
      rounds++;
      List<CompletableFuture<Answer>> writes =
          LongStream.range(0, 600)
              .map(i -> 1 + i % rows)
              .mapToObj(
                  id ->
                      clients.in(
                          "app",
                          id % 2 == 0 ? List.of() : List.of("religion"),
                          client -> client.update(count, id, 1)))
              .toList();
      CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new)).get();

    } while (rows > 4 && site.admin("SELECT DISTINCT xmin::text" + written).size() == rows);

    assertThat(site.admin("SELECT DISTINCT n" + written)).containsExactly("" + rounds * 600 / rows);
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
    assertThat(site.labelOf("notes", 2)).isEmpty();
  }

  @Test
  void anUpsertThatFailsNeitherUndoesNorRepeatsTheOthers() throws Exception {
    String count =
        "INSERT INTO notes (id, n) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = notes.n + excluded.n";
    warm();
    clients.ask("app", count, 1000L, 0).get();
    List<CompletableFuture<Answer>> writes =
        LongStream.range(0, 200)
            .mapToObj(i -> clients.ask("app", count, 2000 + i % 100, i == 150 ? null : 1))
            .toList();
    for (int i = 0; i < writes.size(); i++) {
      if (i == 150) {
        assertThat(Clients.failureOf(writes.get(i)))
            .hasFieldOrPropertyWithValue("SQLState", "23502");
      } else {
        writes.get(i).get();
      }
    }
    assertThat(site.admin("SELECT sum(n), max(n) FROM notes WHERE id >= 2000"))
        .containsExactly("199|2");
  }

  @Test
  void aBlockIsRecordedBeforeItIsToldAndHoldsUpNoOtherRead() throws Exception {
    warm();
    clients.put(1, "quaker", "religion").get();
    clients.ask("ads", READ, 0L).get();
    site.mesh.stallAudit();
    CompletableFuture<Answer> forbidden = clients.ask("ads", READ, 1L);
    assertThat(clients.ask("ads", READ, 0L).get().rows()).containsExactly("[open]");
    assertThat(forbidden).isNotDone();
    site.mesh.restoreAudit();
    assertBlocked(
        () -> {
          throw failureOf(forbidden);
        });
  }

  @Test
  void aCallInNoZoneIsRefusedAndSoIsOneWithNoLease() throws Exception {
    warm();
    assertThatThrownBy(() -> clients.of("app").query(READ, 0L))
        .isInstanceOf(RefusedException.class);
    CompletableFuture<Answer> late =
        clients.in(
            "app",
            List.of(),
            client -> {
              site.mesh.enforcer("app").close();
              return client.query(READ, 0L);
            });
    assertThat(failureOf(late)).isInstanceOf(RefusedException.class);
  }

  @Test
  void aWriteThatWaitsForALockDoesNotCommitAfterATightening() throws Exception {
    String pick = PUT.replace("notes", "ads_picks");
    Function<String, CompletableFuture<Answer>> write =
        body -> clients.in("app", List.of("location"), client -> client.update(pick, 1L, body));
    write.apply("first").get();
    clients.piped(
        () -> {
          write.apply("second").get();
        });
    try (Connection lock = site.lock("SELECT 1 FROM ads_picks FOR UPDATE")) {
      CompletableFuture<Answer> waiting = write.apply("late");
      site.mesh.apply(Site.TIGHTER);
      lock.rollback();
      assertBlocked(
          () -> {
            throw failureOf(waiting);
          });
    }
    assertThat(site.admin("SELECT body FROM ads_picks")).containsExactly("second");
  }

  @Test
  void aLockedTableHoldsUpNoOther() throws Exception {
    String other = "SELECT city FROM members WHERE id = ?";
    warm();
    clients.ask("app", other, 1L).get();
    try (Connection lock = site.lock("LOCK members")) {
      CompletableFuture<Answer> waiting = clients.ask("app", other, 1L);
      assertThat(clients.ask("app", READ, 0L).get().rows()).containsExactly("[open]");
      lock.rollback();
      assertThat(waiting.get()).isEqualTo(new Answer(List.of("[Oslo]"), List.of("profile")));
    }
  }

  @Test
  void anErrorStaysWithItsOwnStatementAndHasTheLabelOfWhatItTells() throws Exception {
    String add = "INSERT INTO notes (id, n) VALUES (?, ?)";
    warm();
    clients.put(1, "quaker", "religion").get();
    clients.ask("app", add, 2L, 2).get();
    CompletableFuture<Answer> tooLarge = clients.ask("app", add, 3L, 1L << 32);
    CompletableFuture<Answer> noNumber = clients.ask("app", add, 4L, "four");
    CompletableFuture<Answer> noKey = clients.ask("app", add, null, new byte[1]);
    CompletableFuture<Answer> taken =
        clients.in(
            "app",
            List.of(),
            client ->
                client.update(add, 1L, 1).handle((count, e) -> ((SQLException) e).getSQLState()));
    CompletableFuture<Answer> sound = clients.put(5, "five");
    assertThat(stateOf(tooLarge)).isEqualTo("22003");
    assertThat(stateOf(noNumber)).isEqualTo("42804");
    assertThat(stateOf(noKey)).isEqualTo("42804");
    assertThat(stateOf(clients.ask("app", add, 6L))).isNotEqualTo("40003");
    assertThat(taken.get().rows()).containsExactly("23505");
    assertThat(taken.get().label()).contains("religion");
    assertThat(sound.get()).isEqualTo(new Answer(List.of("1"), List.of()));
    assertThat(site.admin("SELECT id FROM notes WHERE id > 1 ORDER BY 1"))
        .containsExactly("2", "5");
  }

  @Test
  void aPipeAndThePoolGiveTheSameValues() throws Exception {
    site.create(
        """
        CREATE TYPE mood AS ENUM ('calm');
        CREATE TABLE t_all (id bigserial PRIMARY KEY, a bool, b int2, c int4, d float4, e float8, f numeric,
          g text, h bytea, i uuid, j date, k timestamp, l timestamptz, m varbit, n jsonb, o int[], p char(3),
          q mood DEFAULT 'calm', r inet DEFAULT '10.0.0.1', s interval DEFAULT '1 day', t time DEFAULT '24:00',
          u smallserial, v "char" DEFAULT 'x', w money DEFAULT 5)""");
    String add =
        "INSERT INTO t_all (id, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, u)"
            + " VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?::varbit, ?::jsonb, ?::int[], ?, 1)";
    @Nullable Object[][] samples = {
      {
        0L,
        true,
        (short) -2,
        3,
        1.5f,
        -0.25,
        new BigDecimal("12345678901234567890.10"),
        "Zoë's ? $1 %s 😀",
        new byte[] {0, -1},
        new UUID(1, 2),
        LocalDate.of(1500, 2, 28),
        LocalDateTime.parse("2020-01-02T03:04:05.123456789"),
        OffsetDateTime.parse("2020-01-02T03:04:05+05:30"),
        "0101",
        "{\"a\":[1]}",
        "{1,NULL}",
        "a"
      },
      {
        0L,
        false,
        null,
        null,
        Float.NaN,
        Double.NEGATIVE_INFINITY,
        Double.POSITIVE_INFINITY,
        "",
        new byte[0],
        null,
        LocalDate.MAX,
        LocalDateTime.MIN,
        OffsetDateTime.MAX,
        "",
        "null",
        "{}",
        ""
      },
      new Object[17]
    };
    String read = "SELECT * FROM t_all WHERE id = ?";
    AtomicLong ids = new AtomicLong(10);
    for (@Nullable Object[] sample : samples) {
      sample[0] = ids.getAndIncrement();
      String padding = " ".repeat(ids.intValue());
      // A text that is new takes the pool.
      clients.ask("app", add + padding, sample).get();
      String byPool = clients.ask("app", read + padding, sample[0]).get().rows().get(0);
      clients.piped(
          () -> {
            sample[0] = ids.getAndIncrement();
            clients.ask("app", add + padding, sample).get();
            assertThat(clients.ask("app", read + padding, sample[0]).get().rows())
                .containsExactly("[" + sample[0] + byPool.substring(3));
          });
    }
    assertThat(clients.ask("app", read, 10L).get().rows().get(0))
        .contains("0101, {\"a\": [1]}, {1,NULL}, a  , calm, 10.0.0.1,");
  }

  @Test
  void aWriteReturnsItsColumns() throws Exception {
    String body = PUT + " RETURNING id, body";
    String bits = PUT + " RETURNING n::bit(2)";
    for (int i = 0; i < 3; i++) {
      assertThat(clients.ask("app", body, 1L, "a").get().rows()).containsExactly("[1, a]");
      assertThat(clients.ask("app", bits, 1L, "a").get().rows()).containsExactly("[00]");
    }
    clients.piped(
        () -> {
          assertThat(clients.ask("app", body, 2L, "b").get().rows()).containsExactly("[2, b]");
        });
  }

  @Test
  void aWriterGainsTheSourcesOfTheColumnsThatItSets() throws Exception {
    for (long id = 10; id < 13; id++) {
      assertThat(
              clients
                  .ask("app", "INSERT INTO members (id, faith) VALUES (?, ?)", id, "sikh")
                  .get()
                  .label())
          .contains("religion");
    }
  }

  @Test
  void whoeverAwaitsAZonesTasksAwaitsItsStatements() throws Exception {
    List<Errand> errands = new ArrayList<>();
    SqlClient client = clients.of("app");
    try (Connection lock = site.lock("LOCK notes");
        Scope scope = site.enter("app")) {
      scope.zone().belongTo((Errand.Sender) errands::add);
      var unused = client.update(PUT, 1L, "unawaited");
      assertThat(errands).anyMatch(errand -> !errand.isOver());
    }
    Site.patiently().until(errands.get(0)::isOver);
    assertThat(site.admin("SELECT body FROM notes")).containsExactly("unawaited");
  }

  @Test
  void nothingIsPipelinedAtAHigherIsolationLevel() throws Exception {
    site.admin(
        "ALTER DATABASE " + site.database + " SET default_transaction_isolation = serializable");
    for (int i = 0; i < 4; i++) {
      assertThat(clients.put(i, "quaker", "religion").get().rows()).containsExactly("1");
    }
    assertThat(site.admin("SELECT query FROM pg_stat_activity WHERE datname = current_database()"))
        .noneMatch(query -> query.contains("($1::int8)"));
  }

  @Test
  void otherSqlAndTransactionsRunInTheAskersZone() throws Exception {
    assertThat(
            clients
                .ask(
                    "app", "SELECT count(faith) FROM members WHERE id = ANY (?)", new long[] {1, 3})
                .get())
        .isEqualTo(new Answer(List.of("[1]"), List.of("profile", "religion")));
    SqlClient.Task<List<String>> copy =
        connection -> {
          connection.setAutoCommit(false);
          List<String> faith = Fixtures.run(connection, "SELECT faith FROM members WHERE id = 1");
          Fixtures.run(connection, PUT, 1L, faith.get(0));
          connection.commit();
          return Fixtures.run(connection, PUT, 2L, "never committed");
        };
    assertThat(clients.in("app", List.of(), client -> client.withConnection(copy)).get().label())
        .contains("religion");
    assertThat(site.admin("SELECT body FROM notes")).containsExactly("quaker");
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(clients.ask("app", "SELECT 1").get().label()).isEmpty();
  }

  @Test
  void aWriteThatWaitsKeepsTheBytesAndTheLabelOfItsCall() throws Exception {
    site.create("CREATE TABLE t_blobs (id bigint PRIMARY KEY, body bytea)");
    CompletableFuture<Answer> write;
    try (AutoCloseable held = clients.holdPool("app")) {
      write =
          clients.in(
              "app",
              List.of("clicks"),
              client -> {
                byte[] buffer = {1};
                CompletionStage<Long> sent =
                    client.update("INSERT INTO t_blobs VALUES (1, ?)", buffer);
                Zone.current().join(site.mesh.label("religion"), "members");
                buffer[0] = 2;
                return sent;
              });
    }
    write.get();
    assertThat(site.ask("app", "SELECT body FROM t_blobs WHERE id = 1"))
        .isEqualTo(new Answer(List.of("\\x01"), List.of("clicks")));
  }

  @Test
  void itFollowsAChangeOfTheSchemaAndOutlivesItsConnections() throws Exception {
    warm();
    clients.ask("app", READ, 0L).get();
    site.create("ALTER TABLE notes ALTER body TYPE int USING length(body)");
    assertThat(clients.ask("app", READ, 0L).get().rows()).containsExactly("[4]");
    clients.piped(
        () -> assertThat(clients.ask("app", READ, 0L).get().rows()).containsExactly("[4]"));
    clients.pipedInTheEnd(
        () -> {
          assertThat(clients.ask("app", READ, 0L).get().rows()).containsExactly("[4]");
          site.admin(
              "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'service:app'");
          assertThat(clients.ask("app", READ, 0L).get().rows()).containsExactly("[4]");
        });
  }

  @Test
  void oneTooManyIsTurnedAwayAtOnceAndSoIsAllAfterTheClose() throws Exception {
    clients.use("app", clients.builder("app").maxWaiting(1));
    warm();
    CompletableFuture<Answer> first;
    try (AutoCloseable held = clients.holdPool("app")) {
      first = clients.ask("app", "SELECT 1");
      assertThat(stateOf(clients.ask("app", "SELECT 2"))).isEqualTo("53000");
    }
    assertThat(first.get().rows()).containsExactly("[1]");
    clients.close();
    assertThat(stateOf(clients.ask("app", READ, 0L))).isEqualTo("08003");
    assertThat(stateOf(clients.ask("app", "SELECT 1"))).isEqualTo("08003");
  }

  @Test
  void anUnguardedClientNoticesThatAColumnWasRetyped() throws Exception {
    var plain = server.plain(Site.newDatabase(server), Role.OPERATOR, "ops");
    try (SqlClient client =
            SqlClient.newBuilder(plain).timeout(Duration.ofMinutes(1)).buildUnguarded();
        Connection operator = plain.getConnection()) {
      Site.run(operator, "CREATE TABLE notes AS SELECT 1::int8 id, 7::numeric body");
      for (int run = 0; run < 3; run++) {
        client.query(READ, 1L).toCompletableFuture().get();
      }

      for (String now :
          List.of(
              "text '02134'", "int4 '7'", "inet '10.0.0.1'", "numeric '1.50'", "text 'N1 9GU'")) {
        String type = now.substring(0, now.indexOf(' '));
        Site.run(operator, "ALTER TABLE notes ALTER body TYPE " + type + " USING " + now);
        for (int run = 0; run < 6; run++) {
          assertThat(client.query(READ, 1L).toCompletableFuture().get().get(0))
              .hasToString(now.replaceAll(".*'(.*)'", "[$1]"));
        }
      }
    }
  }

  @Test
  void anUnguardedClientServesPlainTablesAndCannotReadEnrolledOnes() throws Exception {
    try (SqlClient operator =
            SqlClient.newBuilder(server.plain(Site.newDatabase(server), Role.OPERATOR, "ops"))
                .buildUnguarded();
        SqlClient service = clients.builder("app").buildUnguarded()) {
      operator
          .update("CREATE TABLE notes (id bigint PRIMARY KEY, body text)")
          .toCompletableFuture()
          .get();
      assertThat(operator.update(PUT, 1L, "open").toCompletableFuture().get()).isEqualTo(1);
      Row row = operator.query(READ, 1L).toCompletableFuture().get().get(0);
      assertThat(row.get("body", String.class)).isEqualTo("open");
      assertThatThrownBy(() -> row.get("body", Long.class))
          .hasMessage("column body holds a String, not a Long");
      assertThat(stateOf(service.query(READ, 1L).toCompletableFuture())).isEqualTo("42501");
    }
  }
}
