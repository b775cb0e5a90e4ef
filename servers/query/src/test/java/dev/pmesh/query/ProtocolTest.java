package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.ssl.NonValidatingFactory;

class ProtocolTest extends OnEngine {
  private static final String ENDLESS =
      " FROM generate_series(1, 20000) a, generate_series(1, 2000000) b";
  private static final short NONE = 0;

  @Test
  void psqlRunsAScript() throws Exception {
    String script =
        """
        SELECT name, id FROM members WHERE city = 'Oslo' ORDER BY 1;
        SELECT faith FROM members;
        \\echo :SQLSTATE
        BEGIN;
        INSERT INTO t_notes (id, body) VALUES (500, 'é') RETURNING body;
        SELECT leak();
        SELECT 1;
        COMMIT;
        SELECT count(*) FROM t_notes WHERE id = 500 \\; SELECT '{"a": 1}'::jsonb ? 'a';
        SET pmesh.permitted_rows TO on;
        SHOW pmesh.permitted_rows;
        """;
    assertThat(
            psql("marketer", script)
                .replaceAll("why [^']*", "why ID")
                .replaceAll("DETAIL:.*\n", ""))
        .isEqualTo(
            """
            Ann|1
            Cy|3
            ERROR:  blocked by policy; see 'pmesh why ID'
            42501
            BEGIN
            é
            INSERT 0 1
            ERROR:  function leak cannot be traced: if it depends on its arguments alone, list it under pure_functions in the policy
            ERROR:  current transaction is aborted, commands ignored until end of transaction block
            ROLLBACK
            0
            t
            SET
            on
            """);
    assertThat(psql("matchmaker", "SELECT faith FROM members WHERE id = 1")).isEqualTo("quaker\n");
  }

  @Test
  void onlyACertificateOfAClientGetsIn() {
    PGSimpleDataSource source = source(Role.PLAIN, "matchmaker");
    source.setSslfactory(NonValidatingFactory.class.getName());
    assertThatThrownBy(source::getConnection).isInstanceOf(SQLException.class);
    source.setSslMode("disable");
    assertThatThrownBy(source::getConnection)
        .hasMessageContaining("client certificate is required");
    assertThatThrownBy(source(Role.AUDITOR, "matchmaker")::getConnection)
        .hasMessageContaining("may query");
  }

  @Test
  void theCertificateAndNotTheUserNameSaysWhoAsks() throws SQLException {
    try (Connection liar = source(Role.PLAIN, "marketer").getConnection("matchmaker", "")) {
      assertThatThrownBy(() -> run(liar, "SELECT faith FROM members"))
          .hasMessageContaining("blocked");
    }
  }

  @ParameterizedTest
  @EnumSource(
      value = PreferQueryMode.class,
      names = {"SIMPLE", "EXTENDED"})
  void transactionsSavepointsAndBatchesWork(PreferQueryMode mode) throws SQLException {
    PGSimpleDataSource source = source(Role.PLAIN, "matchmaker");
    source.setPreferQueryMode(mode);
    String count = "SELECT count(*) FROM t_notes WHERE body = '" + mode + "'";
    try (Connection connection = source.getConnection();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO t_notes (body) VALUES (?)")) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);
      for (int i = 0; i < 300; i++) {
        insert.setString(1, mode.toString());
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).hasSize(300).containsOnly(1);
      Savepoint before = connection.setSavepoint();
      run(connection, "DELETE FROM t_notes");
      assertThatThrownBy(() -> run(connection, "SELECT 1 / 0"))
          .hasFieldOrPropertyWithValue("SQLState", "22012");
      connection.rollback(before);
      assertThat(ask("matchmaker", count)).containsExactly("0");
      connection.commit();
      assertThat(ask("matchmaker", count)).containsExactly("300");
      connection.setReadOnly(true);
      assertThatThrownBy(() -> run(connection, "DELETE FROM t_notes"))
          .hasMessageContaining("read-only");
    }
  }

  @Test
  void statementsSentTogetherFailTogether() throws Exception {
    try (RawClient client = new RawClient("matchmaker")) {
      client.query("INSERT INTO t_notes VALUES (-1, 'x'); SELECT 1 / 0; SELECT 2");
      assertThat(client.types()).isEqualTo("CEZ");
    }
    assertThat(ask("matchmaker", "SELECT body FROM t_notes WHERE id = -1")).isEmpty();
  }

  @Test
  void aCopyOfATableKeepsItsLabel() throws SQLException {
    assertThat(ask("matchmaker", "CREATE TABLE t_copy AS SELECT id FROM quakers"))
        .containsExactly("1");
    assertThat(ask("matchmaker", "SELECT id FROM t_copy")).containsExactly("1");
    assertThatThrownBy(() -> ask("marketer", "SELECT id FROM t_copy"))
        .hasMessageContaining("blocked");
  }

  @Test
  void aStatementCanBeDescribedWithoutRunning() throws SQLException {
    try (Connection connection = connect("marketer");
        PreparedStatement lookup =
            connection.prepareStatement(
                "SELECT name AS who, 1.5::numeric(4, 1) FROM members WHERE id = ?")) {
      assertThat(lookup.getParameterMetaData().getParameterTypeName(1)).isEqualTo("int8");
      assertThat(lookup.getMetaData().getColumnLabel(1)).isEqualTo("who");
      assertThat(lookup.getMetaData().getPrecision(1)).isEqualTo(9);
      assertThat(lookup.getMetaData().getScale(2)).isEqualTo(1);
    }
  }

  @Test
  void settingsAreHonouredOrRefused() throws SQLException {
    try (Connection connection = connect("marketer")) {
      String day = "SELECT timestamptz '2024-01-01 20:00+00'::date";
      run(connection, "SET TIME ZONE 'Asia/Tokyo'");
      assertThat(run(connection, day)).containsExactly("2024-01-02");
      run(connection, "SET timezone = 'UTC'");
      assertThat(run(connection, day)).containsExactly("2024-01-01");
      assertThatThrownBy(() -> run(connection, "SET ROLE postgres"))
          .hasMessageContaining("unrecognized");
      assertThatThrownBy(() -> run(connection, "SET search_path = pmesh"))
          .hasMessageContaining("does not support");
      run(connection, "SET statement_timeout = '200ms'");
      assertThatThrownBy(() -> run(connection, "SELECT count(*)" + ENDLESS))
          .hasFieldOrPropertyWithValue("SQLState", "57014");
    }
  }

  @Test
  void aClientCancelsItsQueryAndCarriesOn() throws Exception {
    try (Connection connection = connect("marketer");
        Statement statement = connection.createStatement()) {
      // The first rows come at once, so this waits for a later portion.
      FutureTask<ResultSet> query =
          new FutureTask<>(
              () ->
                  statement.executeQuery(
                      "SELECT n AS cancelled FROM generate_series(1, 300) n UNION ALL SELECT count(*)"
                          + ENDLESS));
      new Thread(query).start();
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  !direct(
                          "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND state_change < now() - interval '0.5 s'")
                      .isEmpty());
      statement.cancel();
      assertThatThrownBy(query::get).cause().hasFieldOrPropertyWithValue("SQLState", "57014");
      assertThat(run(connection, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void aClientThatLeavesTakesItsQueryWithIt() throws Exception {
    try (RawClient client = new RawClient("marketer")) {
      client.query("SELECT count(*) AS abandoned" + ENDLESS);
      await().atMost(PATIENCE).until(() -> backends("abandoned").contains("active"));
    }
    await().atMost(PATIENCE).until(() -> !backends("abandoned").contains("active"));
  }

  @Test
  void aResultLargerThanAnyBufferArrivesWhole() throws SQLException {
    try (Connection connection = connect("marketer");
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(777);
      ResultSet rows =
          statement.executeQuery("SELECT n, repeat('x', 1000) FROM generate_series(1, 100000) n");
      int expected = 0;
      while (rows.next()) {
        assertThat(rows.getInt(1)).isEqualTo(++expected);
      }
      assertThat(expected).isEqualTo(100_000);
    }
  }

  @Test
  void sessionsShareTheWarehousesConnectionsButNotTheirRights() throws Exception {
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Future<?>> sessions = new ArrayList<>();
    for (int i = 0; i < 4 * CONNECTIONS; i++) {
      boolean allowed = i % 2 == 0;
      sessions.add(
          threads.submit(
              () -> {
                try (Connection connection = connect(allowed ? "matchmaker" : "marketer")) {
                  for (int n = 0; n < 20; n++) {
                    String faith = "SELECT faith FROM members WHERE id = 2";
                    if (allowed) {
                      assertThat(run(connection, faith)).containsExactly("sikh");
                    } else {
                      assertThatThrownBy(() -> run(connection, faith))
                          .hasMessageContaining("blocked");
                    }
                  }
                }
                return null;
              }));
    }
    threads.shutdown();
    for (Future<?> session : sessions) {
      session.get();
    }
  }

  @Test
  void afterAnErrorMessagesAreSkippedUntilSync() throws IOException {
    try (RawClient client = new RawClient("marketer")) {
      client.send('P', "s", "SELECT name FROM members WHERE id >= $1 OR id = $1 ORDER BY 1", NONE);
      client.send(
          'B',
          "p",
          "s",
          (short) 1,
          (short) 1,
          (short) 1,
          8,
          ByteBuffer.allocate(8).putLong(2).array(),
          NONE);
      client.send('E', "p", 1);
      client.send('E', "p", 0);
      client.send('E', "missing", 0);
      client.send('E', "p", 0);
      client.send('S');
      assertThat(client.types()).isEqualTo("12DsDCEZ");
      client.query(" ; ");
      assertThat(client.types()).isEqualTo("IZ");
    }
  }

  @Test
  void damagedMessagesGetAnErrorThatIsNotAnInternalOne() throws IOException {
    SplittableRandom random = new SplittableRandom(7);
    try (RawClient client = new RawClient("marketer")) {
      client.send('P', "", "SELECT $1, $2, $3", (short) 3, 1700, 1007, 1184);
      for (int i = 0; i < 1_000; i++) {
        byte[] junk = new byte[4 * random.nextInt(7)];
        random
            .ints(random.nextInt(4), 0, 24)
            .filter(at -> at < junk.length)
            .forEach(at -> junk[at] = (byte) random.nextInt(256));
        if (i % 2 == 0) {
          client.send(
              'B',
              "",
              "",
              (short) 1,
              (short) 1,
              (short) 3,
              junk.length,
              junk,
              junk.length,
              junk,
              junk.length,
              junk,
              NONE);
        } else {
          client.send("BDE".charAt(random.nextInt(3)), (Object) junk);
        }
        client.send('S');
        assertThat(client.untilReady()).noneMatch(reply -> reply.body().contains("XX000"));
      }
    }
  }

  @Test
  void anOversizedMessageIsRefusedBeforeItIsRead() throws IOException {
    try (RawClient client = new RawClient("marketer")) {
      client.sendBytes(ByteBuffer.allocate(5).put((byte) 'Q').putInt(1 << 30).array());
      assertThat(client.read().body()).contains("FATAL", "08P01");
    }
  }

  @Test
  void aRowBeyondAConnectionsShareOfTheHeapFailsOnlyItsQuery() throws Exception {
    int connections = (int) (Runtime.getRuntime().maxMemory() >> 24);
    long limit = QueryEngine.portionLimit(connections);
    String sql = "SELECT repeat('x', %d)";
    try (QueryEngine crowded = startEngine(connections);
        Connection connection =
            QueryClient.dataSource(
                    "query",
                    List.of("127.0.0.1:" + crowded.port()),
                    mesh.credentials(Role.PLAIN, "marketer"))
                .getConnection()) {
      assertThatThrownBy(() -> run(connection, sql.formatted(2 * limit)))
          .hasMessage("ERROR: a portion of the result is too large; select fewer or shorter values")
          .hasFieldOrPropertyWithValue("SQLState", "54000");
      assertThat(run(connection, sql.formatted(limit / 2)).get(0)).hasSize((int) limit / 2);
    }
  }
}
