package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Policy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However a write comes by its member, it gives no row to one who is erased. */
class ComputedMembersTest extends OnDatabase {
  private static final String ROWS =
      "SELECT count(*) FROM (SELECT id FROM notes UNION ALL SELECT who FROM t_made UNION ALL SELECT who FROM t_log UNION ALL SELECT who FROM t_parts) r WHERE id = ";

  @BeforeEach
  void eraseOne() throws SQLException {
    site.create(
        """
        CREATE TABLE t_made (n int PRIMARY KEY, who int GENERATED ALWAYS AS (n + 0) STORED);
        CREATE TABLE t_log (who int); CREATE TABLE t_events (n int);
        CREATE TABLE t_parts (who int) PARTITION BY LIST (who); CREATE TABLE t_rest PARTITION OF t_parts DEFAULT;
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN INSERT INTO t_log (who) VALUES (NEW.n); RETURN NULL; END $$;
        CREATE TRIGGER note AFTER INSERT ON t_events FOR EACH ROW EXECUTE FUNCTION note()""");
    site.mesh.apply(
        "consent: {ads: opt_out}\nsubjects: {members: id, notes: id, t_made: who, t_log: who, t_parts: who}\n"
            + Site.POLICY);
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.mesh.erase(99);
    try (Connection operator = site.operator()) {
      new Erasure(operator, site.mesh.enforcer("app").gate().policy()).repeat("ops", record -> {});
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes (id) SELECT id - 1 + %d FROM members WHERE id = 1",
        "INSERT INTO notes (id) VALUES (0 + %d)",
        "INSERT INTO notes (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 0 + %d",
        "UPDATE notes SET id = id - 1 + %d WHERE id = 1",
        "WITH w AS (INSERT INTO notes (id) VALUES (%d)) SELECT 1",
        "INSERT INTO t_made (n) VALUES (%d)",
        "INSERT INTO t_parts VALUES (0 + %d)",
        "INSERT INTO t_events VALUES (%d)"
      })
  void onlyOthersGetARow(String write) throws SQLException {
    assertBlocked(() -> site.write(write.formatted(99)));
    assertThat(site.admin(ROWS + 99)).containsExactly("0");

    site.write(write.formatted(98), "religion");
    assertThat(site.admin(ROWS + 98)).containsExactly("1");
    assertBlocked(() -> site.ask("ads", ROWS + 98));
  }

  @Test
  void aBatchIsBlockedUntilSheGrants() throws SQLException {
    String insert = "INSERT INTO notes (id) VALUES (90 + ?)";
    assertBlocked(() -> site.batch("app", insert, List.of(8, 9)));
    assertThat(site.admin("SELECT id FROM notes")).containsExactly("1");

    site.mesh.grant(99, "ads");
    assertThat(site.batch("app", insert, List.of(8, 9))).containsExactly(1, 1);
  }

  @Test
  void anErasureWaitsForARowThatIsYetToBeCommitted() throws Exception {
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    try (Scope zone = site.enter("app");
        Connection operator = site.operator()) {
      Site.run(app, "INSERT INTO notes (id) VALUES (7)");
      site.mesh.erase(7);
      Policy policy = site.mesh.enforcer("app").gate().policy();
      AtomicInteger looks = new AtomicInteger();
      Connection watched =
          Site.watched(
              operator, text -> looks.addAndGet(text.contains("virtualtransaction") ? 1 : 0));
      Future<?> erasure =
          site.inBackground(() -> new Erasure(watched, policy).erase("7", "ops", record -> {}));
      Site.patiently().until(() -> looks.get() > 10 || erasure.isDone());
      app.commit();
      erasure.get();
    }
    assertThat(site.admin(ROWS + 7)).containsExactly("0");
  }
}
