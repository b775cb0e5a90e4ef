package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Going in and out while a client with no guard is at work. */
@Tag("owner")
class GradualEnrolmentTest extends OnDatabase {
  private static final String MATCHING = "{kind: sink, purposes: [matchmaking]}";
  private static final String ADS = "{kind: sink, purposes: [ads]}";
  private static final String TABLES =
      """
      CREATE TABLE t_likes (id int PRIMARY KEY, faith text); CREATE TABLE t_later (id serial);
      CREATE VIEW liked AS SELECT id FROM t_likes; GRANT SELECT ON t_later TO PUBLIC;
      GRANT UPDATE (id) ON t_likes TO PUBLIC""";

  private static final String CATALOG =
      """
      SELECT concat_ws(' ', c.oid::regclass, relowner, relrowsecurity, relforcerowsecurity, reloptions,
        coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner)), attname, attacl,
        ARRAY(SELECT tgname FROM pg_trigger WHERE tgrelid = c.oid), ARRAY(SELECT polname FROM pg_policy WHERE polrelid = c.oid))
      FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 AND NOT attisdropped
      WHERE relname ~ '^(t_l|liked)' ORDER BY 1""";

  @Test
  void oneTableIsEnrolledUnderItsWriterAndClosedLater() throws Exception {
    site.admin(TABLES);
    apply("t_likes", MATCHING);
    AtomicInteger written = new AtomicInteger();
    AtomicBoolean stop = new AtomicBoolean();
    try (Connection old = site.operator()) {
      Future<?> writer =
          site.inBackground(
              () -> {
                for (; !stop.get(); written.incrementAndGet()) {
                  Site.run(old, "INSERT INTO t_likes VALUES (?, 'sikh')", written.get());
                }
                return true;
              });
      Site.patiently().until(() -> written.get() > 0);
      enrol("t_likes");
      int before = written.get();
      Site.patiently().until(() -> writer.isDone() || written.get() > before + 1);
      stop.set(true);
      writer.get();

      assertThat(site.ask("ads", "SELECT count(*) FROM t_likes"))
          .isEqualTo(new Site.Answer(List.of("" + written), List.of("clicks")));
      assertBlocked(() -> site.ask("ads", "SELECT faith FROM t_likes"));
      assertThatThrownBy(() -> site.ask("ads", "TABLE t_later"))
          .hasMessageContaining("not enrolled");
      site.write("INSERT INTO t_likes (id) VALUES (-1)", "religion");
      assertThat(Site.run(old, "UPDATE t_likes SET faith = '' WHERE id = -1")).containsExactly("1");
      assertThat(Site.run(old, "DELETE FROM t_likes WHERE id = 0")).containsExactly("1");
      Site.run(old, "UPDATE t_likes SET pmesh_label = '-' WHERE id = -1");
      assertFails("42501", () -> Site.run(old, "TABLE members"));
      assertBlocked(() -> site.ask("ads", "SELECT id FROM t_likes WHERE id = -1"));
      assertThat(site.problems()).isEmpty();

      apply("nothing", MATCHING);
      assertThat(site.problems()).singleElement().asString().contains("t_likes", "to close it");
      enrol();
      assertFails("42501", () -> Site.run(old, "TABLE liked"));
      assertThat(site.ask("ads", "SELECT id FROM t_likes WHERE id = 1").rows()).hasSize(1);
    }
  }

  @Test
  void aTableIsNotLeftOpenToClientsThatMayNotHaveItsData() throws SQLException {
    site.admin(TABLES);
    List<String> plain = site.admin(CATALOG);
    apply("*", ADS);

    assertThatThrownBy(() -> enrol("t_likes")).hasMessageContaining("religion");
    assertThatThrownBy(() -> enrol("t_later")).hasMessageContaining("guards may write");
    assertThat(site.admin(CATALOG)).isEqualTo(plain);

    enrol("ads_picks");
    try (Connection old = site.operator()) {
      assertThat(Site.run(old, "INSERT INTO ads_picks VALUES (1)")).containsExactly("1");
      assertFails("42501", () -> Site.run(old, "TABLE members"));
    }
    assertBlocked(() -> site.write("INSERT INTO ads_picks (id) VALUES (2)", "religion"));
  }

  /** A rollback can raise the high-water label, and write no row. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOpenTableTakesNoMoreThanItsSinkAdmitsThoughItBecomesACarrier(boolean covered)
      throws SQLException {
    site.admin(TABLES);
    apply("ads_picks", ADS);
    enrol();
    site.write("INSERT INTO ads_picks (id) VALUES (1)");
    site.mesh.apply(
        policy("ads_picks", ADS).replace("table, purposes: [ads]", "table, carrier: true"));

    site.write("INSERT INTO ads_picks (id) VALUES (2)", "clicks");
    if (covered) {
      site.admin(
          "SELECT pmesh.raise('{ads_picks}', '{%s}', '{}', '{}'), pmesh.new_epoch()"
              .formatted(StoredLabel.text(site.mesh.label("religion"))));
    }
    for (String write :
        List.of(
            "INSERT INTO ads_picks (id) VALUES (3)",
            "UPDATE ads_picks SET body = 'quaker' WHERE id = 1",
            "WITH made AS (INSERT INTO ads_picks (id) VALUES (3)) SELECT 1")) {
      assertBlocked(() -> site.write(write, "religion"));
    }
    assertBlocked(() -> site.write("INSERT INTO ads_picks SELECT id + 9, faith FROM members"));
    assertBlocked(
        () ->
            site.batch("app", "INSERT INTO ads_picks (id) VALUES (?)", List.of(3, 4), "religion"));
    try (Connection old = site.operator()) {
      Loader loader = new Loader(old, site.mesh.enforcer("app"));
      assertFails("42501", () -> loader.raise(Map.of("ads_picks", site.mesh.label("religion"))));
      assertThat(Site.run(old, "SELECT id, body FROM ads_picks")).containsOnly("1|null", "2|null");
    }
  }

  @Test
  void unenrolmentLeavesTheDatabaseAsItWasAndLabelsComeBackWithTheNextEnrolment()
      throws SQLException {
    site.admin(TABLES);
    List<String> plain = site.admin(CATALOG);
    apply("nothing", MATCHING);
    try (Connection superuser =
        server.byCertificate(site.database, Role.OPERATOR, "ops").getConnection()) {
      // Adds grants and event triggers.
      Enrolment.enrol(superuser, site.database);
    }
    site.write("INSERT INTO t_later VALUES (1)", "religion");
    List<AuditEvent> records = new ArrayList<>();

    assertThatThrownBy(() -> unenrol(records)).hasMessageContaining("no sink unguarded:");
    apply("*", ADS);
    assertThatThrownBy(() -> unenrol(records)).hasMessageContaining("religion");
    apply("*", MATCHING);
    assertThatThrownBy(() -> unenrol(List.of())).isInstanceOf(UnsupportedOperationException.class);
    assertThat(site.ask("matcher", "TABLE t_later").label()).contains("religion");

    unenrol(records);

    assertThat(records).singleElement().asString().contains("unenrolled");
    assertThat(site.admin(CATALOG)).isEqualTo(plain);
    assertThat(
            site.admin("SELECT to_regnamespace('pmesh'), (SELECT count(*) FROM pg_event_trigger)"))
        .containsExactly("null|0");
    assertThatThrownBy(() -> site.ask("ads", "TABLE t_later"))
        .hasMessageContaining("pmesh sql enrol");
    try (Connection old = site.operator()) {
      assertThat(Site.run(old, "TABLE t_later")).containsExactly("1");
    }

    apply("nothing", MATCHING);
    enrol();
    assertBlocked(() -> site.ask("ads", "TABLE t_later"));
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows())
        .containsExactly("Ann");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unenrolmentKeepsTheProtectionThatATableHasBeenGivenSince(boolean whileOpen)
      throws SQLException {
    site.admin(TABLES);
    apply(whileOpen ? "*" : "nothing", MATCHING);
    enrol();
    site.admin(
        "ALTER TABLE t_likes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t_likes USING (id < 9)");
    apply("*", MATCHING);
    enrol();
    site.admin(
        "REVOKE SELECT ON t_later FROM PUBLIC; ALTER VIEW liked SET (security_invoker = true)");

    unenrol(new ArrayList<>());

    assertThat(
            site.admin(
                """
                SELECT relname, relrowsecurity, has_table_privilege('public', oid, 'SELECT'), reloptions
                FROM pg_class WHERE relname IN ('t_likes', 't_later', 'liked') ORDER BY 1"""))
        .containsExactly(
            "liked|f|f|{security_invoker=true}", "t_later|f|f|null", "t_likes|t|f|null");
  }

  @Test
  void aValueThatIsMeantForALaterColumnIsNotTakenForALabel() throws SQLException {
    site.admin(TABLES);
    apply("*", MATCHING);
    enrol();
    site.write("INSERT INTO t_later VALUES (1)", "religion");
    site.admin("ALTER TABLE t_later ADD note text");

    try (Connection old = site.operator()) {
      for (String note : List.of("hello", "")) {
        assertThatThrownBy(() -> Site.run(old, "INSERT INTO t_later VALUES (2, ?)", note))
            .hasMessageContaining("name the columns");
      }
      Site.run(old, "INSERT INTO t_later (id, note) VALUES (2, 'hello')");
      Site.run(old, "INSERT INTO t_likes SELECT id, '', pmesh_label FROM t_later");
    }

    assertThat(site.ask("matcher", "SELECT count(*) FROM t_later").rows()).containsExactly("2");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM t_likes WHERE id = 1"));
    assertThat(site.ask("matcher", "SELECT id FROM t_likes WHERE id = 2"))
        .isEqualTo(new Site.Answer(List.of("2"), List.of("clicks", "religion")));
  }

  @Test
  void anInsertThatNamesNoColumnsNeverShiftsItsValues() throws SQLException {
    site.admin(TABLES);
    apply("*", MATCHING);
    enrol();
    // As an earlier format left it.
    site.admin("ALTER TABLE t_likes ALTER pmesh_label DROP DEFAULT");
    enrol();
    site.admin("ALTER TABLE t_later ADD a text, ADD b text; ALTER TABLE t_likes ADD a text");

    try (Connection old = site.operator()) {
      for (String rows :
          List.of(
              "t_later VALUES (1, NULL, 'b')",
              "t_later VALUES (1, '-', 'b')",
              "t_later SELECT 1, '*'",
              "t_later VALUES (1, DEFAULT, 'b')",
              "t_likes VALUES (1, '', '-')")) {
        assertThatThrownBy(() -> Site.run(old, "INSERT INTO " + rows), rows)
            .hasMessageContaining("name the columns");
      }
      Site.run(old, "INSERT INTO t_later VALUES (2)");
      Site.run(old, "INSERT INTO t_later VALUES (DEFAULT)");
      Site.run(old, "INSERT INTO t_later (id, a, b) VALUES (3, DEFAULT, 'b')");
    }

    assertThat(site.ask("ads", "SELECT id FROM t_later WHERE id = 2").rows()).hasSize(1);
    assertThat(site.admin("SELECT id, a, b FROM t_later ORDER BY id"))
        .containsExactly("1|null|null", "2|null|null", "3|null|b");
    assertThat(site.problems()).noneMatch(problem -> problem.contains("turn away"));
  }

  private void apply(String tables, String sink) {
    site.mesh.apply(policy(tables, sink));
  }

  private String policy(String tables, String sink) {
    String open = "  'unguarded:%s.%s': %s\n".formatted(site.database, tables, sink);
    return Site.POLICY.replace("sources:", open + "sources:")
        + "  t_likes: [clicks]\n  t_likes.faith: [religion]\n  t_later: []\n  ads_picks: []\n";
  }

  private void enrol(String... only) throws SQLException {
    try (Connection operator = site.operator()) {
      Enrolment.enrol(
          operator,
          site.database,
          site::operator,
          site.mesh.registry(),
          site.mesh.policy(),
          Set.of(only));
    }
  }

  private void unenrol(List<AuditEvent> audit) throws SQLException {
    try (Connection operator = site.operator()) {
      assertThat(
              Unenrolment.unenrol(
                  operator, site.mesh.registry(), site.mesh.policy(), "ops", audit::add))
          .hasSize(5);
    }
  }
}
