package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no event triggers, a column is read only if something accounts for what filled it. */
@Tag("postgres18")
class OwnersMigrationsTest extends OnOwnDatabase {
  private static final List<String> TABLES = List.of("notes", "t_parts");

  @BeforeEach
  void fill() throws SQLException {
    site.create(
        """
        CREATE FUNCTION peek() RETURNS text RETURN (SELECT faith FROM members WHERE id = 1);
        CREATE FUNCTION glance() RETURNS text STABLE RETURN (SELECT faith FROM members WHERE id = 1);
        CREATE TABLE t_parts (id int) PARTITION BY LIST (id); CREATE TABLE t_rest PARTITION OF t_parts DEFAULT""");
    site.mesh.apply(Site.POLICY + "  notes.x: []\n  t_parts.x: []\n");
    for (String table : TABLES) {
      site.write("INSERT INTO " + table + " (id) VALUES (1)");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD x text DEFAULT peek(); ALTER x SET DEFAULT ''",
        "ADD x text DEFAULT peek(), ALTER x SET DEFAULT gen_random_uuid()",
        "ADD x text DEFAULT glance(); ALTER x SET DEFAULT ''",
        "ADD x text DEFAULT glance(); ALTER x SET DEFAULT now()",
        "ADD x text DEFAULT glance(); ALTER x DROP DEFAULT",
        "ADD x text DEFAULT peek(); ALTER x DROP DEFAULT; ALTER id TYPE int8"
      })
  void aColumnWhoseDefaultWasReplacedIsRefused(String migration) throws SQLException {
    for (String table : migration.contains("TYPE") ? List.of("notes") : TABLES) {
      site.admin(commands(table, migration));
      assertThat(site.admin("SELECT x FROM " + table)).containsExactly("quaker");
      assertFails("55000", () -> site.ask("ads", "SELECT x FROM " + table));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD x varchar(9) NOT NULL DEFAULT 'a \"b\"'",
        "ADD x bool DEFAULT true",
        "ADD x numeric(4, 2) DEFAULT 1",
        "ADD x int[] DEFAULT '{1, 2}'",
        "ADD x timestamptz; ALTER x SET DEFAULT now()"
      })
  void oneThatHasItsDefaultOrNoValuesIsRead(String migration) throws SQLException {
    for (String table : TABLES) {
      site.admin(commands(table, migration));
      assertThat(site.ask("ads", "SELECT x FROM " + table).rows()).hasSize(1);
    }
  }

  @Test
  void aMigrationToolsTransactionShowsThatNoDefaultWasReplaced() throws SQLException {
    inToolsTransaction("", commands("notes", "ADD x timestamptz DEFAULT now()"));
    assertThat(site.ask("ads", "SELECT x FROM notes").rows()).hasSize(1);

    inToolsTransaction(
        "", commands("t_parts", "ADD x text DEFAULT peek(); ALTER x SET DEFAULT ''"));
    assertFails("55000", () -> site.ask("ads", "SELECT x FROM t_parts"));
  }

  @Test
  void aDeclarationCoversOnlyTheSessionsThatPresentIt() throws SQLException {
    try (Connection operator = site.operator()) {
      Loader loader = new Loader(operator, site.mesh.enforcer("app"));
      loader.declare(
          Map.of("members", Label.PUBLIC, "notes", Label.PUBLIC, "t_parts", Label.PUBLIC));
      unguarded("ALTER TABLE members ALTER city TYPE text USING faith");
      site.admin(commands("t_parts", "ADD x text DEFAULT peek(); ALTER x DROP DEFAULT"));
      Site.run(operator, "ALTER TABLE members ALTER name TYPE text USING upper(name)");
      inToolsTransaction(
          loader.declaration(), commands("notes", "ADD x text DEFAULT 'a'; ALTER x DROP DEFAULT"));
      loader.end();
    }
    assertFails("55000", () -> site.ask("ads", "SELECT city FROM members"));
    assertFails("55000", () -> site.ask("ads", "SELECT x FROM t_parts"));
    assertThat(site.ask("ads", "SELECT name FROM members").rows()).contains("ANN");
    assertThat(site.ask("ads", "SELECT x FROM notes").rows()).containsExactly("a");
  }

  @Test
  void alsoWhileTheTriggersAreOff() throws SQLException {
    try (Connection operator = site.operator()) {
      Loader loader = new Loader(operator, site.mesh.enforcer("app"));
      loader.declare(Map.of("members", Label.PUBLIC));
      Site.run(operator, "ALTER TABLE members DISABLE TRIGGER USER");
      assertFails(
          "42501", () -> unguarded("SET pmesh.operator = on; UPDATE members SET city = faith"));
      Site.run(operator, "UPDATE members SET city = upper(city)");
      Site.run(operator, "ALTER TABLE members ENABLE TRIGGER USER");
      loader.end();
    }
    assertThat(site.ask("ads", "SELECT city FROM members WHERE id = 1").rows())
        .containsExactly("OSLO");
  }

  private void inToolsTransaction(String declaration, String migration) throws SQLException {
    OperatorSessions sessions = new OperatorSessions(site.plain(Role.OPERATOR, "ops"));
    sessions.writeUnder(declaration);
    try (Connection tool = sessions.connect()) {
      tool.setAutoCommit(false);
      Site.run(tool, migration);
      tool.commit();
    }
  }

  private static String commands(String table, String migration) {
    return "ALTER TABLE " + table + " " + migration.replace(";", "; ALTER TABLE " + table);
  }
}
