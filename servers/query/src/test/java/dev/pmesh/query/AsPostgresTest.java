package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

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
    String copied = psql("marketer", "COPY t_twice TO STDOUT");
    assertThat(copied).startsWith("1");
    ExpectedFailure.of("copy-generated", () -> assertThat(copied).isEqualTo("1\n"));
  }

  @Test
  void deferredConstraintFailsBeforeTheCountIsSent() throws Exception {
    create("t_once (n int UNIQUE INITIALLY DEFERRED)");
    String replies = answer("INSERT INTO t_once VALUES (1), (1)");
    assertThat(replies).endsWith("EZ");
    ExpectedFailure.of("early-tag", () -> assertThat(replies).isEqualTo("EZ"));
  }

  @Test
  void messageWithATypoDoesNothing() throws Exception {
    create("t_typo (n int)");
    assertThat(answer("BEGIN; INSERT INTO t_typo VALUES (1); COMMIT; SELECT 1 +")).endsWith("EZ");
    List<String> stored = direct("SELECT n FROM public.t_typo");
    ExpectedFailure.of("script-typo", () -> assertThat(stored).isEmpty());
  }

  @Test
  void rollbackUndoesASetting() throws Exception {
    String shown = psql("marketer", "BEGIN; SET TimeZone = 'Asia/Tokyo'; ROLLBACK; SHOW TimeZone");
    assertThat(shown).contains("ROLLBACK");
    ExpectedFailure.of("K33", () -> assertThat(shown).endsWith("UTC\n"));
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
      SQLException error =
          catchThrowableOfType(SQLException.class, () -> write.execute(insert.formatted(1, rows)));
      ExpectedFailure.of("engine-large-writes", () -> assertThat((Throwable) error).isNull());
      assertThat(error.getSQLState()).isEqualTo("54000");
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
