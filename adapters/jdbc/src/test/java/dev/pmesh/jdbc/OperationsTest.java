package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an operator does: enrol, load, keep roles in step, check, and correct. */
class OperationsTest extends OnDatabase {
  @Test
  void enrolmentRepeatsOnlyUnderTheSameName() throws SQLException {
    try (Connection operator = site.operator()) {
      Site.run(operator, "CREATE SCHEMA \"a b\"; CREATE TABLE \"a b\".\"it's?\" AS SELECT 1 AS id");
      assertThat(Enrolment.enrol(operator, site.database))
          .containsExactly(new Enrolment.Enrolled("a b.it's?", true));
      assertThat(Enrolment.enrol(operator, site.database)).isEmpty();
      assertFails("55000", () -> Enrolment.enrol(operator, "another"));
    }
  }

  @Test
  void severalOperatorsCanAdmitTheSameServicesAtOnce() throws Exception {
    List<String> services = IntStream.range(0, 30).mapToObj(i -> "worker" + i).toList();
    Callable<Boolean> admit =
        () -> {
          try (Connection operator = site.operator()) {
            Roles.admit(operator, services);
            return true;
          }
        };
    ExecutorService pool = Executors.newCachedThreadPool();
    for (Future<Boolean> done : pool.invokeAll(List.of(admit, admit, admit))) {
      done.get();
    }
    pool.shutdown();
    try (Connection operator = site.operator()) {
      List<String> admitted = Roles.follow(operator, site.mesh.policy());
      assertThat(admitted).hasSize(30);
      // The other tests share this server's roles.
      Site.run(operator, "DROP ROLE \"" + String.join("\", \"", admitted) + "\"");
    }
  }

  @Test
  void aServiceWithANameTooLongForARoleKeepsNoOtherFromBeingShutOut() throws SQLException {
    Policy next =
        Policy.EMPTY.next(Site.POLICY.replace("  matcher: {", "  " + "m".repeat(56) + ": {"));
    try (Connection operator = site.operator()) {
      assertThat(Roles.follow(operator, next)).containsExactly("service:matcher");
    }
    assertFails("55000", () -> site.ask("matcher", "SELECT id FROM notes"));
    assertThat(site.ask("app", "SELECT id FROM notes").rows()).isEmpty();
    List<String> roles = site.admin("SELECT rolname FROM pg_roles WHERE rolname ~ 'm{20}'");
    ExpectedFailure.of("long-name-keeps-role", () -> assertThat(roles).hasSize(1));
  }

  @Test
  void aDatabaseThatGuardsRefuseIsAProblem() throws SQLException {
    var check = new ShardCheck(site.plain(Role.OPERATOR, "ops"), site.mesh.registry());
    assertThat(check.problems()).isEmpty();
    // The first step of an unenrolment, and what a restore brings last.
    site.admin("REVOKE SELECT ON pmesh.state FROM PUBLIC");
    assertFails("55000", () -> site.ask("app", "SELECT id FROM notes"));
    assertThat(check.problems()).singleElement().asString().contains("pmesh sql enrol");

    site.create("SELECT");
    assertThat(check.problems()).isEmpty();
    assertThat(site.ask("app", "SELECT id FROM notes").rows()).isEmpty();
  }

  @Test
  void loadedRowsAreReadUnderTheirLabels() throws SQLException {
    Label religion = site.mesh.label("religion");
    try (Connection operator = site.operator()) {
      Loader loader = new Loader(operator, site.mesh.enforcer("app"));
      loader.raise(Map.of("notes", religion, "ads_picks", Label.PUBLIC));
      String insert = "INSERT INTO notes (id, pmesh_label) VALUES (1, ?), (2, ?)";
      Site.run(operator, insert, StoredLabel.text(religion), StoredLabel.text(Label.PUBLIC));
      assertFails("42P01", () -> loader.raise(Map.of("nothing", religion)));
      assertFails("23502", () -> Site.run(operator, "INSERT INTO notes (id) VALUES (3)"));
    }
    assertThat(site.labelOf("notes", 1)).containsExactly("religion");
    assertThat(site.labelOf("notes", 2)).isEmpty();
    assertBlocked(() -> site.ask("ads", "SELECT count(*) FROM notes"));
  }

  @Test
  void prunedTombstonesLeaveTheirLabelsOnTheTable() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.write("INSERT INTO notes (id) VALUES (2)", "clicks");
    site.write("INSERT INTO notes (id) VALUES (3)", "clicks", "religion");
    site.write("DELETE FROM notes WHERE id BETWEEN 1 AND 3");
    try (Connection operator = site.operator()) {
      assertThat(Pruning.prune(operator, "notes", Label.PUBLIC)).isEqualTo(1);
      assertThat(site.labelOf("notes", 1)).isEmpty();
      assertThat(Pruning.prune(operator, "notes", site.mesh.label("clicks", "no_ads")))
          .isEqualTo(1);
      assertFails("42P01", () -> Pruning.prune(operator, "nothing", Label.PUBLIC));
    }
    assertThat(site.admin("SELECT slot FROM pmesh.tombstones")).containsExactly("3");
    assertThat(site.labelOf("notes", 2)).containsExactly("clicks");
    assertThat(site.labelOf("notes", 3)).containsExactlyInAnyOrder("clicks", "religion");
    site.write("INSERT INTO notes (id) VALUES (2)");
    assertThat(site.labelOf("notes", 2)).containsExactly("clicks");
  }

  @Test
  void checkFindsEachReaderWithoutAnEnforcer() throws SQLException {
    try (Connection operator = site.operator()) {
      assertThat(DatabaseCheck.problems(operator, site.mesh.policy())).isEmpty();
      Site.run(
          operator, "CREATE ROLE \"plain:bi\" LOGIN NOINHERIT; CREATE VIEW v AS TABLE members");
      try (Connection plain = site.plain(Role.PLAIN, "bi").getConnection()) {
        assertFails("42501", () -> Site.run(plain, "SELECT * FROM members"));
      }
      assertThat(DatabaseCheck.problems(operator, site.mesh.policy())).isEmpty();
      operator.setAutoCommit(false);
      for (String opening :
          List.of(
              "GRANT SELECT (faith) ON members TO \"plain:bi\"",
              "GRANT SELECT ON v TO \"plain:bi\"",
              "CREATE TABLE p (id bigint); ALTER TABLE notes INHERIT p;"
                  + " GRANT SELECT ON p TO \"plain:bi\"",
              "GRANT pmesh_guard TO \"plain:bi\"",
              "GRANT pg_read_all_data TO \"plain:bi\"",
              "ALTER ROLE \"plain:bi\" REPLICATION",
              "CREATE FUNCTION f() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT 1';"
                  + " REVOKE ALL ON FUNCTION f FROM PUBLIC; GRANT ALL ON FUNCTION f TO \"plain:bi\"",
              "SET log_statement = 'all'",
              // What ALTER ROLE stores, from version 17 on.
              "INSERT INTO pg_db_role_setting VALUES (0, 'pg_monitor'::regrole, '{event_triggers=off}')",
              "DROP EVENT TRIGGER pmesh_ddl")) {
        Site.run(operator, opening);
        assertThat(DatabaseCheck.problems(operator, site.mesh.policy())).as(opening).hasSize(1);
        operator.rollback();
      }
      Site.run(
          operator, "CREATE FUNCTION f() RETURNS int SECURITY DEFINER LANGUAGE sql AS 'SELECT 1'");
      assertThat(DatabaseCheck.problems(operator, site.mesh.policy()))
          .satisfiesExactly(
              stranger -> assertThat(stranger).contains("plain:bi", "can call f()"),
              services -> assertThat(services).contains("service:ads", "can call f()"));
      operator.rollback();
      Site.run(operator, "GRANT SELECT ON v TO PUBLIC");
      assertThat(DatabaseCheck.problems(operator, site.mesh.policy()))
          .singleElement()
          .asString()
          .contains("plain:bi", "can read v");
      operator.rollback();
    }
  }

  @Test
  void checkFindsSettingsOfRolesAndDatabasesThatLogValues() throws SQLException {
    String role = "ROLE \"service:app\"";
    try (Connection operator = site.operator()) {
      operator.setAutoCommit(false);
      for (String scope :
          List.of(
              role,
              role + " IN DATABASE " + site.database,
              "ROLE ALL",
              "DATABASE " + site.database)) {
        for (List<String> setting :
            List.of(
                List.of("log_statement", "'ALL'", "'None'"),
                List.of("log_min_duration_statement", "'1s'", "-1"),
                List.of("auto_explain.log_min_duration", "0", "-1"),
                List.of("debug_print_parse", "yes", "false"))) {
          String change = "ALTER " + scope + " SET " + setting.get(0) + " = ";
          Site.run(operator, change + setting.get(1));
          assertThat(DatabaseCheck.problems(operator, site.mesh.policy()))
              .as(change)
              .singleElement()
              .asString()
              .contains(setting.get(0), "log can hold values");
          Site.run(operator, change + setting.get(2));
        }
        assertThat(DatabaseCheck.problems(operator, site.mesh.policy())).isEmpty();
        operator.rollback();
      }
    }
  }

  @Test
  void checkFindsAServiceWithAnotherWayToTheData() throws SQLException {
    String definer =
        "CREATE FUNCTION f() RETURNS text SECURITY DEFINER LANGUAGE sql"
            + " AS 'SELECT faith FROM members'";
    try (Connection operator = site.operator()) {
      operator.setAutoCommit(false);
      for (Map.Entry<String, String> way :
          List.of(
              Map.entry(definer, "can call f()"),
              Map.entry("GRANT pg_monitor TO \"service:ads\"", "pg_read_all_stats"),
              Map.entry("ALTER ROLE \"service:ads\" REPLICATION", "can copy the whole server"),
              Map.entry("GRANT SELECT ON pg_statistic TO \"service:ads\"", "pg_statistic"),
              Map.entry(
                  "GRANT EXECUTE ON FUNCTION pg_read_binary_file(text) TO \"service:ads\"",
                  "pg_read_binary_file"))) {
        Site.run(operator, way.getKey());
        assertThat(DatabaseCheck.problems(operator, site.mesh.policy()))
            .as(way.getKey())
            .satisfiesOnlyOnce(line -> assertThat(line).contains("service:ads", way.getValue()));
        operator.rollback();
      }
      Site.run(operator, definer + "; REVOKE EXECUTE ON FUNCTION f FROM PUBLIC");
      assertThat(DatabaseCheck.problems(operator, site.mesh.policy())).isEmpty();
      operator.rollback();
    }
  }

  @Test
  void serviceThatLeavesThePolicyLosesItsAccess() throws SQLException {
    site.mesh.apply(Site.POLICY.replace("matcher: {kind: service", "matcher: {kind: sink"));
    try (Connection operator = site.operator();
        Connection former = GuardRole.take(site.plain(Role.SERVICE, "matcher").getConnection())) {
      assertThat(Site.run(former, "SELECT * FROM public.members")).isNotEmpty();
      assertThat(DatabaseCheck.problems(operator, site.mesh.policy()))
          .singleElement()
          .asString()
          .contains("service:matcher");
      assertThat(Roles.follow(operator, site.mesh.policy())).containsExactly("service:matcher");
      assertFails("57P01", () -> Site.run(former, "SELECT * FROM public.members"));
      assertFails("55000", () -> site.source("matcher").getConnection());
      assertThat(DatabaseCheck.problems(operator, site.mesh.policy())).isEmpty();
    }
  }

  @Test
  void correctionNeedsAnApprovedDeclassifierAndTheAudit() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2)", "religion", "location");
    try (Connection operator = site.operator()) {
      Correction byAds = new Correction(site.mesh.enforcer("ads"), operator, "not_religion");
      assertBlocked(() -> byAds.rows("notes", List.of("1")));
      Correction correction = new Correction(site.mesh.enforcer("app"), operator, "not_religion");
      site.mesh.failAudit();
      assertThatThrownBy(() -> correction.table("notes")).isInstanceOf(RefusedException.class);
      assertThat(site.labelOf("notes", 1)).contains("religion");
      site.mesh.restoreAudit();
      assertThat(correction.rows("notes", List.of("1", "9"))).isOne();
    }
    assertThat(site.labelOf("notes", 1)).containsExactly("clicks", "location");
    assertThat(site.labelOf("notes", 2)).containsExactly("location", "religion");
    assertThat(site.mesh.audit())
        .filteredOn(event -> event.kind() == AuditEvent.Kind.CORRECTION)
        .extracting(AuditEvent::source, AuditEvent::destination, AuditEvent::count)
        .containsExactly(tuple("notes", "not_religion", 1L));
  }

  @Test
  void correctedTableOpensToScansUntilItIsWrittenAgain() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2)", "religion");
    site.write("DELETE FROM notes WHERE id = 2");
    try (Connection operator = site.operator()) {
      new Correction(site.mesh.enforcer("app"), operator, "not_religion").table("notes");
    }
    assertThat(site.ask("ads", "SELECT count(*) FROM notes").rows()).containsExactly("1");
    assertThat(site.labelOf("notes", 2)).containsExactly("clicks");
    site.write("INSERT INTO notes (id) VALUES (3)", "religion");
    assertBlocked(() -> site.ask("ads", "SELECT count(*) FROM notes"));
  }
}
