package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.jdbc.PreferQueryMode;

/** The engine does what PostgreSQL does around errors, migrations and waits. */
class AsPostgresTest extends OnEngine {
  @Test
  void firstWriteAfterAMigrationHasTheColumnsThatWereDescribed() throws Exception {
    create("t_grown (id int PRIMARY KEY)");

    assertThat(psql("marketer", "INSERT INTO t_grown VALUES (1) RETURNING *")).startsWith("1\n");
    direct("ALTER TABLE public.t_grown ADD tag text DEFAULT 'new'");
    assertThat(psql("marketer", "INSERT INTO t_grown VALUES (2) RETURNING *"))
        .startsWith("2|new\n");
  }

  @Test
  void unsupportedFeatureLeavesTheTransactionItsSavepoint() throws SQLException {
    create("t_saved (id int)");
    try (Connection client = connect("marketer")) {
      client.setAutoCommit(false);
      run(client, "INSERT INTO t_saved VALUES (1)");
      Savepoint savepoint = client.setSavepoint();
      assertThatThrownBy(() -> run(client, "SELECT count(*) FROM t_saved FOR UPDATE"))
          .hasFieldOrPropertyWithValue("SQLState", "0A000");
      client.rollback(savepoint);
      client.commit();
    }
    assertThat(direct("SELECT id FROM public.t_saved")).containsExactly("1");
  }

  @Test
  void timeoutEndsADescriptionThatWaitsForALock() throws Exception {
    create("t_locked (id int)");
    String insert = "INSERT INTO t_locked VALUES (1) RETURNING id";
    assertThat(psql("marketer", insert)).startsWith("1\n");
    try (Connection holder = warehouse.admin()) {
      holder.setAutoCommit(false);
      run(holder, "LOCK public.t_locked");
      assertThat(psql("marketer", "SET statement_timeout = '1s';\n" + insert))
          .contains("canceling statement");
    }
  }

  @Test
  void tableIsNotCreatedByAMessageThatMayYetFail() throws Exception {
    String create = "CREATE TABLE t_made AS SELECT 1 a";
    assertThat(answer(create + "; SELECT 1 / 0")).isEqualTo("EZ");
    assertThat(answer(create)).isEqualTo("CZ");
  }

  @Test
  void encodingMayComeInQuotes() throws SQLException {
    try (Connection client = connect("marketer")) {
      run(client, "SET client_encoding = '''utf-8'''");
      assertThat(run(client, "SHOW client_encoding")).containsExactly("UTF8");
      assertThatThrownBy(() -> run(client, "SET client_encoding = 'latin1'"))
          .hasFieldOrPropertyWithValue("SQLState", "22023");
    }
  }

  @Test
  void copyLeavesOutGeneratedColumns() throws Exception {
    create("t_twice (n int, twice int GENERATED ALWAYS AS (2 * n) STORED)");
    ask("marketer", "INSERT INTO t_twice VALUES (1)");
    assertThat(psql("marketer", "COPY t_twice TO STDOUT")).isEqualTo("1\n");
    assertThat(psql("marketer", "COPY t_twice (n) TO STDOUT")).isEqualTo("1\n");
    assertThat(psql("marketer", "COPY (SELECT twice FROM t_twice) TO STDOUT")).isEqualTo("2\n");
    assertThat(answer("COPY t_twice (twice) TO STDOUT")).isEqualTo("EZ");
  }

  @Test
  void deferredConstraintFailsBeforeTheCountIsSent() throws Exception {
    create("t_once (n int UNIQUE INITIALLY DEFERRED)");
    assertThat(answer("INSERT INTO t_once VALUES (1), (1)")).isEqualTo("EZ");
    assertThat(answer("INSERT INTO t_once VALUES (1), (1) RETURNING n")).isEqualTo("TDDEZ");
    assertThat(answer("INSERT INTO t_once VALUES (1) RETURNING n")).isEqualTo("TDCZ");
  }

  @Test
  void messageWithATypoDoesNothing() throws Exception {
    create("t_typo (n int)");
    assertThat(answer("BEGIN; INSERT INTO t_typo VALUES (1); COMMIT; SELECT 1 +")).isEqualTo("EZ");
    try (RawClient client = new RawClient("marketer")) {
      client.query("BEGIN; INSERT INTO t_typo VALUES (2)");
      assertThat(client.types()).isEqualTo("CCZ");
      client.query("COMMIT; SELEC 1");
      assertThat(client.types()).isEqualTo("EZ");
    }
    // Only the syntax is checked ahead.
    assertThat(answer("BEGIN; INSERT INTO t_typo VALUES (3); COMMIT; SELECT nothing FROM t_typo"))
        .isEqualTo("CCCEZ");
    assertThat(direct("SELECT n FROM public.t_typo")).containsExactly("3");
  }

  @Test
  void alsoIfItIsInASettingOrATransactionStatement() throws Exception {
    for (String typo :
        List.of(
            "SET TimeZone = = 'UTC'",
            "RESET TimeZone now",
            "BEGIN ISOLATION LEVEL SERIALISABLE",
            "START TRANSACTON",
            "SAVEPOINT a b",
            "ROLLBACK TO",
            "COMMIT NOW",
            "DEALLOCATE")) {
      assertThat(answer("SELECT 1; COMMIT; " + typo)).as(typo).isEqualTo("EZ");
    }
    assertThat(
            answer(
                """
                BEGIN; COMMIT; SET TimeZone = 'UTC'; SET TIME ZONE 'UTC'; RESET ALL; DEALLOCATE ALL;
                BEGIN WORK ISOLATION LEVEL SERIALIZABLE, READ ONLY; SAVEPOINT a; ROLLBACK TO a;
                ROLLBACK WORK TO SAVEPOINT a; RELEASE a; END TRANSACTION; START TRANSACTION;
                SET TRANSACTION READ ONLY; SHOW TimeZone; ABORT; BEGIN; ROLLBACK"""))
        .doesNotContain("E");
  }

  @Test
  void psqlDescribesAQueryWithoutRunningIt() throws Exception {
    create("t_described (n int, price numeric(5, 2), names varchar(3)[])");
    assertThat(psql("marketer", "SELECT *, 1 / 0 AS \"it's\" FROM t_described \\gdesc"))
        .isEqualTo("n|integer\nprice|numeric(5,2)\nnames|character varying(3)[]\nit's|integer\n");
    // What lets that through reaches no row.
    String types = "SELECT format_type(t, NULL), faith FROM (VALUES (23)) v (t), ";
    for (String table : List.of("members", "public.members")) {
      assertThat(psql("marketer", types + table)).contains("ERROR").doesNotContain("quaker");
    }
  }

  @Test
  void typoAfterARollbackLeavesTheTransactionFailed() throws Exception {
    try (RawClient client = new RawClient("marketer")) {
      client.query("BEGIN; SELECT 1");
      assertThat(client.types()).isEqualTo("CTDCZ");
      client.query("ROLLBACK; SELECT 1 +");
      assertThat(client.types()).isEqualTo("EZ");
      client.query("ROLLBACK; SELECT 1 +");
      assertThat(client.types()).isEqualTo("EZ");
      client.query("ROLLBACK; SELECT 1");
      assertThat(client.types()).isEqualTo("CTDCZ");
      // This one fails before it has a connection.
      client.query("BEGIN; SHOW nothing");
      assertThat(client.types()).isEqualTo("CEZ");
      client.query("ROLLBACK; SELECT 1 +");
      assertThat(client.types()).isEqualTo("EZ");
      client.query("ROLLBACK; SELECT 1");
      assertThat(client.types()).isEqualTo("CTDCZ");
    }
  }

  @Test
  void statementOfPlpgsqlIsATypo() throws Exception {
    for (String word : List.of("RETURN", "NULL", "PERFORM 1", "RAISE")) {
      assertThat(answer("SELECT 1; COMMIT; " + word)).as(word).isEqualTo("EZ");
    }
  }

  @Test
  void allIsDiscardedOnlyOutsideATransaction() throws Exception {
    assertThat(answer("DISCARD ALL")).isEqualTo("CZ");
    assertThat(answer("BEGIN; DISCARD ALL")).isEqualTo("CEZ");
  }

  @Test
  void checkOfAMessageTakesNoValidStatementForATypo() throws Exception {
    create("t_into (\"into\" int)");
    assertThat(answer("INSERT INTO t_into VALUES (1); TABLE t_into")).isEqualTo("CTDCZ");
    assertThat(answer("SELECT 1 AS into; SELECT x.into FROM t_into x")).isEqualTo("TDCTDCZ");
    assertThat(answer("SELECT 1; TABLE t_into +")).isEqualTo("EZ");
  }

  @Test
  void rollbackUndoesASetting() throws Exception {
    String tokyo = "SET TimeZone = 'Asia/Tokyo'";
    String oslo = "SET TimeZone = 'Europe/Oslo'";
    assertThat(zoneAfter("BEGIN; " + tokyo + "; ROLLBACK")).isEqualTo("UTC");
    assertThat(zoneAfter("BEGIN; " + tokyo + "; COMMIT")).isEqualTo("Asia/Tokyo");
    assertThat(zoneAfter(tokyo + "; SHOW nothing")).isEqualTo("UTC");
    assertThat(zoneAfter(tokyo + "; SELECT 1 / 0")).isEqualTo("UTC");
    assertThat(zoneAfter(tokyo + "; COMMIT; BEGIN; " + oslo + "; ROLLBACK"))
        .isEqualTo("Asia/Tokyo");
    String nested = "BEGIN; %s; SAVEPOINT a; %s; SAVEPOINT a; RELEASE a; ROLLBACK TO a; COMMIT";
    assertThat(zoneAfter(nested.formatted(tokyo, oslo))).isEqualTo("Asia/Tokyo");
  }

  private static String zoneAfter(String message) throws SQLException {
    var source =
        QueryClient.dataSource(
            "query",
            List.of("127.0.0.1:" + engine.port()),
            mesh.credentials(Role.PLAIN, "marketer"));
    source.setPreferQueryMode(PreferQueryMode.SIMPLE);
    try (Connection client = source.getConnection()) {
      run(client, "SET TimeZone = 'UTC'");
      Throwable unused = catchThrowable(() -> client.createStatement().execute(message));
      return run(client, "SHOW TimeZone").get(0);
    }
  }

  @Test
  void writeWithNoResultIsNotTooLarge() throws Exception {
    create("t_long (id text PRIMARY KEY)");
    int connections = 2_000;
    long rows = QueryEngine.portionLimit(connections) / 500;
    try (QueryEngine small = startEngine(connections);
        Connection client =
            QueryClient.dataSource(
                    "query",
                    List.of("127.0.0.1:" + small.port()),
                    mesh.credentials(Role.PLAIN, "marketer"))
                .getConnection();
        Statement write = client.createStatement()) {
      String insert =
          "INSERT INTO t_long SELECT lpad(n::text, 1000) FROM generate_series(%d, %d) n";
      write.execute(insert.formatted(0, 0));
      assertThat(write.executeUpdate(insert.formatted(1, rows))).isEqualTo(rows);
      client.setAutoCommit(false);
      assertThat(write.executeUpdate("DELETE FROM t_long WHERE id <> lpad('0', 1000)"))
          .isEqualTo(rows);
      client.commit();
      assertThat(direct("SELECT count(*) FROM public.t_long")).containsExactly("1");
    }
  }

  /** The types of the replies to one message. */
  private static String answer(String sql) throws IOException {
    try (RawClient client = new RawClient("marketer")) {
      client.query(sql);
      return client.types();
    }
  }

  private static void create(String table) throws SQLException {
    try (Connection admin = warehouse.admin()) {
      run(admin, "CREATE TABLE public." + table);
      Enrolment.enrol(admin, "warehouse");
    }
  }
}
