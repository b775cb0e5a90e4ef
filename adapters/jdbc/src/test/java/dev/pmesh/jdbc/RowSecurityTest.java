package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.reflect.Reflection;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.lang.reflect.InvocationTargetException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner's commands see every row or fail, and leave row security as they found it. */
@Tag("postgres18")
class RowSecurityTest extends OnOwnDatabase {
  private static final String POLICY =
      Site.POLICY
          + """
            notes: []
            t_tenants: []
            t_narrow: []
            t_dormant: []
            t_parts: []
          """;

  private static final String TABLES =
      """
      CREATE TABLE t_tenants (id int PRIMARY KEY, tenant text);
      INSERT INTO t_tenants VALUES (1, 'acme'), (2, 'zenith');
      CREATE TABLE t_narrow AS TABLE t_tenants; CREATE TABLE t_dormant AS TABLE t_tenants;
      CREATE TABLE t_parts (id int, tenant text) PARTITION BY LIST (id);
      CREATE TABLE t_part1 PARTITION OF t_parts FOR VALUES IN (1);
      CREATE TABLE t_part2 PARTITION OF t_parts FOR VALUES IN (2);
      CREATE TABLE t_part3 PARTITION OF t_parts FOR VALUES IN (3);
      INSERT INTO t_parts TABLE t_tenants; CREATE VIEW first_part AS TABLE t_part1;
      CREATE POLICY own ON t_tenants USING (tenant = current_setting('app.tenant', true));
      CREATE POLICY own ON t_narrow USING (id > 0);
      CREATE POLICY few ON t_narrow AS RESTRICTIVE USING (id = 1 OR tenant LIKE '%)') WITH CHECK (id < 2);
      CREATE POLICY few ON t_dormant AS RESTRICTIVE USING (false);
      CREATE POLICY own ON t_part2 USING (false);
      ALTER TABLE t_tenants ENABLE ROW LEVEL SECURITY; ALTER TABLE t_narrow ENABLE ROW LEVEL SECURITY;
      ALTER TABLE t_part1 ENABLE ROW LEVEL SECURITY; ALTER TABLE t_part2 ENABLE ROW LEVEL SECURITY""";

  private static final List<String> FILLED =
      List.of("notes", "t_tenants", "t_narrow", "t_dormant", "t_parts");

  private static final String PLAIN_DUMP = "pg_dump --schema-only | grep -v 'restrict '";

  @BeforeEach
  void fill() throws SQLException {
    unguarded(TABLES);
    site.mesh.apply(POLICY);
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.write("INSERT INTO notes (id) VALUES (2)", "religion");
  }

  @ParameterizedTest
  @CsvSource({"Dump the database, Restore it", "Dump one table, Restore that"})
  void theManualsBackupsKeepEveryRowAndLabel(String dump, String restore) throws Exception {
    enrol();
    succeed(manual(dump));
    site.write("DELETE FROM notes WHERE id = 1");

    succeed(manual(restore));

    enrol();
    assertWhole();
  }

  @Test
  void theManualsBackupOfRowsKeepsEveryRowAndLabel() throws Exception {
    enrol();
    succeed(manual("Dump only the rows"));
    try (Connection operator = site.operator()) {
      Site.declarePublic(operator);
      Site.run(
          operator, "DELETE FROM members; DELETE FROM " + String.join("; DELETE FROM ", FILLED));
      succeed(
          "PGOPTIONS='-c %s=%s' %s"
              .formatted(Loader.SETTING, Declarations.id(operator), manual("Put those back")));
    }

    enrol();
    assertWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "t_tenants"})
  void aDumpFailsIfTheOwnerHasForcedPoliciesOnItself(String open) throws Exception {
    site.mesh.apply(opening(open, POLICY));
    unguarded("ALTER TABLE t_tenants FORCE ROW LEVEL SECURITY");
    enrol();
    assertDumpFailsFor("t_tenants");
    assertThat(site.admin("TABLE t_tenants")).isEmpty();

    unguarded("ALTER TABLE t_tenants NO FORCE ROW LEVEL SECURITY");
    theManualsBackupsKeepEveryRowAndLabel("Dump the database", "Restore it");
  }

  @Test
  void aDumpAlsoFailsForATableThatIsNotEnrolled() throws Exception {
    succeed(manual("Dump the database"));
    unguarded("ALTER TABLE t_tenants FORCE ROW LEVEL SECURITY");

    assertThat(shell(manual("Dump the database")).code()).isNotZero();
  }

  @Test
  void aDumpFailsUntilEnrolmentHasMetANewPolicy() throws Exception {
    unguarded("CREATE POLICY few ON notes AS RESTRICTIVE USING (id = 1)");
    assertDumpFailsFor("notes");

    enrol();
    succeed(manual("Dump the database") + " && " + manual("Restore it"));
    assertThat(asSuperuser("TABLE notes")).hasSize(2);
  }

  @Test
  void tablesThatAreRestoredWithNoPolicyAreEnrolledWithTheirRows() throws Exception {
    unguarded("CREATE TABLE t_unlisted AS SELECT 'quaker' AS faith");
    enrol();
    succeed(manual("Dump one table") + " -t t_unlisted");
    unguarded("DROP TABLE notes, t_unlisted; DROP SCHEMA pmesh CASCADE");
    assertThat(shell(manual("Restore that")).output()).contains("pmesh_guard_only");
    site.mesh.apply(opening("notes", POLICY));

    enrol();

    assertBlocked(() -> site.ask("ads", "TABLE t_unlisted"));
    assertThat(unguarded("TABLE notes")).hasSize(2);
    assertWhole();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "t_*"})
  void enrollingAndUnenrollingLeavesAnEqualDump(String open) throws Exception {
    unguarded("ALTER TABLE t_part3 ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY");
    site.mesh.apply(opening("*", POLICY));
    unenrol();
    String before = succeed(PLAIN_DUMP);

    site.mesh.apply(opening(open, POLICY));
    enrol();
    site.mesh.apply(POLICY);
    enrol();
    for (String table : List.of("t_tenants", "t_dormant", "t_part1", "t_part2", "first_part")) {
      assertFails("42501", () -> unguarded("TABLE " + table));
    }
    succeed(manual("Dump the database") + " && " + manual("Restore it"));
    enrol();
    site.mesh.apply(opening("*", POLICY));
    unenrol();

    assertThat(succeed(PLAIN_DUMP)).isEqualTo(before);
    for (String table : FILLED) {
      assertThat(unguarded("TABLE " + table)).as(table).hasSize(2);
    }
  }

  @Test
  void commandsGoOnWhenTheStampChangesBetweenTwoOfTheirStatements() throws Exception {
    unguarded("CREATE TABLE t_late AS SELECT 1 AS id");
    site.mesh.apply(opening("*", POLICY + "  t_late: []\n"));
    Policy policy = site.mesh.policy();

    try (Connection operator = overtakenOnce(site.operator())) {
      Enrolment.enrol(operator, site.database, site::operator, site.mesh.registry(), policy);
    }
    try (Connection operator = overtakenOnce(site.operator())) {
      assertThat(Unenrolment.unenrol(operator, site.mesh.registry(), policy, "ops", record -> {}))
          .contains("notes", "t_late");
    }

    assertThat(unguarded("TABLE notes")).hasSize(2);
  }

  /** Changes the stamp right after this connection has first asked for it. */
  private Connection overtakenOnce(Connection real) {
    AtomicInteger sinceAsked = new AtomicInteger();
    return Reflection.newProxy(
        Connection.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("prepareStatement")
              && (sinceAsked.get() > 0 || arguments[0].equals("SELECT pmesh.at(NULL)"))
              && sinceAsked.incrementAndGet() == 2) {
            // An open transaction may have changed it already, and another would wait for that.
            if (real.getAutoCommit()) {
              unguarded("SELECT pmesh.new_epoch()");
            } else {
              Site.run(real, "SELECT pmesh.new_epoch()");
            }
          }
          try {
            return method.invoke(real, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  @Test
  void whatFormat5NotedOfATablesRowSecurityIsKept() throws Exception {
    unguarded("ALTER TABLE t_parts ENABLE ROW LEVEL SECURITY");
    enrol();
    unguarded(
        """
        DROP POLICY pmesh_owner ON t_tenants; DROP POLICY pmesh_was_on ON t_tenants;
        DROP POLICY pmesh_was_on ON t_parts; DROP POLICY pmesh_was_on ON t_part1;
        UPDATE pmesh.tables SET undo = ARRAY['ALTER TABLE %s NO FORCE ROW LEVEL SECURITY'] || ARRAY(
          SELECT 'ALTER TABLE %s DISABLE ROW LEVEL SECURITY' WHERE key NOT IN ('t_tenants', 't_narrow', 't_parts'));
        UPDATE pmesh.installation SET version = 5""");

    theManualsBackupsKeepEveryRowAndLabel("Dump the database", "Restore it");
    site.mesh.apply(opening("*", POLICY));
    unenrol();

    assertThat(unguarded("SELECT relname, relforcerowsecurity FROM pg_class WHERE relrowsecurity"))
        .containsOnly(
            "t_tenants|f", "t_narrow|f", "t_parts|f", "t_part1|f", "t_part2|f", "t_part3|f");
  }

  @Test
  void aDetachedPartitionKeepsItsRowsThroughUnenrolment() throws SQLException {
    enrol();
    unguarded("ALTER TABLE t_parts DETACH PARTITION t_part1");
    site.mesh.apply(opening("*", POLICY));

    assertThatThrownBy(this::unenrol).hasMessageContainingAll("t_part1", "pmesh sql enrol");
    enrol();
    unenrol();

    assertThat(unguarded("TABLE t_part1")).containsExactly("1|acme");
  }

  @Test
  void commandsGiveUpOnALockAndGoOnWhenTheyAreRunAgain() throws SQLException {
    try (Connection reader = site.lock("TABLE t_narrow; TABLE notes");
        Connection operator = site.operator()) {
      Site.run(operator, "SET statement_timeout = '1min'");
      assertFails("55P03", () -> Enrolment.add(operator, List.of("t_tenants", "t_narrow")));
      assertFails("55P03", () -> Pruning.prune(operator, "notes", Label.PUBLIC));
    }
    try (Connection superuser = superuser()) {
      Enrolment.enrol(superuser, site.database);
    }
    site.mesh.apply(opening("*", POLICY));
    try (Connection reader = site.lock("TABLE t_narrow")) {
      assertFails("55P03", this::unenrol);
    }

    unenrol();

    assertThat(unguarded("TABLE t_narrow")).containsExactly("1|acme", "2|zenith");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE MATERIALIZED VIEW kept AS TABLE members; GRANT SELECT ON kept TO LOGIN | materialized view
          ALTER ROLE LOGIN BYPASSRLS                                                    | BYPASSRLS
          CREATE TABLE back AS TABLE members; GRANT SELECT ON back TO LOGIN             | back
          ALTER TABLE t_part3 DISABLE ROW LEVEL SECURITY                                | t_part3
          """)
  void theDoctorFindsWhatALoginCanReadWithNoGuard(String change, String named) throws SQLException {
    String login = "app_" + site.database;
    asSuperuser("CREATE ROLE %1$s LOGIN; GRANT SELECT ON members TO %1$s".formatted(login));
    enrol();
    try (Connection operator = site.operator()) {
      Roles.admitLogin(operator, login);
    }
    assertThat(site.problems()).isEmpty();

    asSuperuser(change.replace("LOGIN", login));

    assertThat(site.problems()).singleElement().asString().contains(named);
  }

  private void assertDumpFailsFor(String table) throws Exception {
    for (String step : Splitter.on("&&").split(manual("Dump the database"))) {
      Ended dump = shell(step);
      assertThat(dump.code()).isNotZero();
      assertThat(dump.output()).contains(table + " hides rows");
    }
  }

  private void assertWhole() throws SQLException {
    for (String table : FILLED) {
      assertThat(asSuperuser("TABLE " + table)).as(table).hasSize(2);
    }
    assertThat(site.ask("matcher", "SELECT id FROM notes WHERE id = 2"))
        .isEqualTo(new Site.Answer(List.of("2"), List.of("religion")));
    assertBlocked(() -> site.ask("ads", "SELECT faith FROM members WHERE id = 1"));
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows())
        .containsExactly("Ann");
  }
}
