package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.List;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A label that arrives while another transaction is under way still reaches every later read. */
class LateLabelsTest extends OnDatabase {
  /** More runs than the driver and the server take to settle on a prepared plan. */
  private static final int WARM = 15;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT body FROM notes WHERE id = ?",
        "SELECT body FROM notes WHERE id IN (?, 1)",
        "UPDATE notes SET n = 1 WHERE id = ?"
      })
  void openTransactionMeetsTheFloorOfASecretDelete(String statement) throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2), (3), (4)");
    site.admin("ALTER DATABASE " + site.database + " SET plan_cache_mode = force_generic_plan");
    site.connection("ads").setAutoCommit(false);
    for (int i = 0; i < WARM; i++) {
      assertThat(site.ask("ads", statement, 4).label()).isEmpty();
    }
    site.write("DELETE FROM notes WHERE id IN (SELECT id FROM members WHERE faith = 'sikh')");
    assertStopped(() -> site.ask("ads", statement, 3));
  }

  /** A server that does take in the new stamp has the transaction run again. */
  private static void assertStopped(ThrowingCallable read) {
    assertThatThrownBy(read)
        .isInstanceOfAny(BlockedException.class, SQLTransactionRollbackException.class);
  }

  @Test
  void openTransactionOfPermittedRowsMeetsItToo() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2), (3)");
    Connection ads = site.connection("ads");
    ads.unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    ads.setAutoCommit(false);
    String lookup = "SELECT id FROM notes WHERE id = ?";
    for (int i = 0; i < WARM; i++) {
      assertThat(site.ask("ads", lookup, 3).rows()).containsExactly("3");
    }
    site.write("DELETE FROM notes WHERE id IN (SELECT id FROM members WHERE faith = 'sikh')");
    assertStopped(() -> site.ask("ads", lookup, 3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id int PRIMARY KEY", "id numeric PRIMARY KEY"})
  void insertThatWaitedForASecretRollbackHasItsLabelUntilItIsCorrected(String key)
      throws Exception {
    site.create("CREATE TABLE t_seats (" + key + ", n int)");
    site.write("INSERT INTO t_seats VALUES (2)");
    Connection first = site.connection("matcher");
    first.setAutoCommit(false);
    site.connection("app").setAutoCommit(false);
    Future<?> second;
    try (Scope scope = site.enter("matcher")) {
      Site.run(first, "INSERT INTO t_seats VALUES (1)");
      second = site.waiting(() -> site.write("INSERT INTO t_seats VALUES (1)"));
      scope.zone().join(site.mesh.label("religion"), "a faith");
      // The tombstone must come after the insert has looked for one.
      try (Connection holder = site.lock("LOCK pmesh.tombstones IN SHARE MODE")) {
        Future<?> rollback =
            site.waitingFor(
                "relation",
                () -> {
                  try (Scope same = scope.zone().bind()) {
                    first.rollback();
                    return true;
                  }
                });
        second.get();
        holder.rollback();
        rollback.get();
      }
    }
    site.write("COMMIT");
    String update = "UPDATE t_seats SET n = 1 WHERE id = ?";
    List<String> statements =
        List.of(
            "SELECT id FROM t_seats WHERE id = ?",
            "SELECT id FROM t_seats WHERE id IN (?, 2)",
            update);
    for (String statement : statements) {
      assertBlocked(() -> site.ask("ads", statement, 1));
    }
    assertThat(site.ask("ads", statements.get(0), 2).rows()).containsExactly("2");
    assertThat(site.ask("ads", update, 2).rows()).containsExactly("1");
    assertBlocked(() -> site.batch("ads", update, List.of(1, 2)));
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertBlocked(() -> site.ask("ads", statements.get(0), 1));
    try (Connection operator = site.operator()) {
      new Correction(site.mesh.enforcer("app"), operator, "not_religion")
          .rows("t_seats", List.of("1"));
    }
    site.reconnect();
    assertThat(site.ask("ads", statements.get(0), 1).rows()).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackThatACorrectionWaitedForRaisesTheHighWaterLabelAgain(boolean toSavepoint)
      throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.write("INSERT INTO notes (id) VALUES (2)", "religion");
    Connection matcher = site.connection("matcher");
    matcher.setAutoCommit(false);
    try (Connection operator = site.operator();
        Scope scope = site.enter("matcher")) {
      Site.run(matcher, "SAVEPOINT s");
      Site.run(matcher, "UPDATE notes SET n = 1 WHERE id = 1");
      Future<Long> correction =
          site.waiting(
              () ->
                  new Correction(site.mesh.enforcer("app"), operator, "not_religion")
                      .table("notes"));
      scope.zone().join(site.mesh.label("religion"), "a faith");
      Site.run(matcher, toSavepoint ? "ROLLBACK TO s" : "ROLLBACK");
      assertThat(correction.get()).isPositive();
      matcher.commit();
    }
    assertBlocked(() -> site.ask("ads", "SELECT n FROM notes WHERE id = 1"));
    assertBlocked(() -> site.ask("ads", "SELECT n FROM notes"));
    assertThat(site.ask("ads", "SELECT n FROM notes WHERE id = 2").rows()).containsExactly("0");
  }
}
