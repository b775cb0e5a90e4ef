package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A conflict has the labels of all that its transaction read, and of those whom it met there. */
class ConflictsTest extends OnDatabase {
  private static final String NOWAIT = "SELECT id FROM notes WHERE id = 1 FOR UPDATE NOWAIT";

  @BeforeEach
  void addRows() throws SQLException {
    site.create("CREATE TABLE t_marks (id int PRIMARY KEY, n int)");
    site.write("INSERT INTO t_marks VALUES (1, 0)");
    site.write("INSERT INTO notes (id) VALUES (1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "UPDATE t_marks SET n = 2 WHERE id = 1"})
  void aFailureToSerializeTellsOfAWriteToWhatWasOnlyRead(String last) throws SQLException {
    for (String service : new String[] {"ads", "matcher"}) {
      try (Connection loser = serializable(service);
          Connection winner = serializable("app")) {
        run(loser, service, "SELECT n FROM notes WHERE id = 1");
        run(winner, "app", "SELECT n FROM t_marks WHERE id = 1");
        run(loser, service, "UPDATE t_marks SET n = 1 WHERE id = 1");
        run(winner, "app", "UPDATE notes SET n = 1 WHERE id = 1", "religion");
        run(winner, "app", "COMMIT");

        assertTellsOfReligion(service, "40001", () -> Site.run(loser, last));
      }
    }
  }

  @Test
  void aFailureToSerializeHasTheColumnsOfEarlierStatements() throws SQLException {
    try (Connection loser = serializable("matcher");
        Connection winner = serializable("app")) {
      run(loser, "matcher", "SELECT 1 FROM members WHERE id = 2 AND faith = 'sikh'");
      run(winner, "app", "SELECT n FROM t_marks WHERE id = 1");
      run(loser, "matcher", "UPDATE t_marks SET n = 1 WHERE id = 1");
      run(winner, "app", "UPDATE members SET city = '' WHERE id = 2");
      run(winner, "app", "COMMIT");

      assertTellsOfReligion("matcher", "40001", loser::commit);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "statement", "default"})
  void aFailureToSerializeTellsOfAnothersRead(String askedBy) throws SQLException {
    if (askedBy.equals("default")) {
      site.admin(
          "ALTER DATABASE " + site.database + " SET default_transaction_isolation = serializable");
    }
    try (Connection loser = serializable("ads");
        Connection winner =
            askedBy.equals("call") ? serializable("app") : site.source("app").getConnection()) {
      run(
          winner,
          "app",
          askedBy.equals("statement") ? "BEGIN ISOLATION LEVEL SERIALIZABLE" : "BEGIN");
      run(loser, "ads", "SELECT n FROM notes WHERE id = 1");
      run(winner, "app", "SELECT n FROM t_marks WHERE id = 1", "religion");
      run(loser, "ads", "UPDATE t_marks SET n = 1 WHERE id = 1");
      run(winner, "app", "UPDATE notes SET n = 1 WHERE id = 1");
      run(winner, "app", "COMMIT");

      assertTellsOfReligion("ads", "40001", loser::commit);
    }
  }

  @Test
  void aLockHasTheLabelOfItsZoneAndClosesNoScan() throws SQLException {
    hold("SELECT 1 FROM notes WHERE id = 1 FOR SHARE", "religion");

    assertNowaitTellsOfReligion();
    assertThat(site.ask("ads", "SELECT count(*) FROM notes").label()).isEmpty();
  }

  @Test
  void aLockHasTheLabelOfTheColumnThatChoseItsRow() throws SQLException {
    hold("SELECT 1 FROM notes JOIN members USING (id) WHERE faith = 'quaker' FOR SHARE OF notes");

    assertNowaitTellsOfReligion();
  }

  @Test
  void aLockHasTheLabelOfTheRowThatChoseItsRow() throws SQLException {
    site.write("INSERT INTO t_marks VALUES (2, 1)", "religion");
    hold("SELECT 1 FROM notes, t_marks m WHERE m.id = 2 AND notes.id = m.n FOR SHARE OF notes");

    assertNowaitTellsOfReligion();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLockHasTheLabelOfWhatALaterCountToldItsHolder(boolean ofABatch) throws SQLException {
    site.write("INSERT INTO t_marks VALUES (2, 1)", "religion");
    hold("SELECT 1 FROM notes WHERE id = 1 FOR SHARE");
    assertFails("55P03", () -> site.ask("ads", NOWAIT));

    String update = "UPDATE t_marks SET n = 2 WHERE n = 1 AND id = ?";
    if (ofABatch) {
      site.batch("app", update, List.of(1, 2));
    } else {
      site.ask("app", update, 2);
    }

    assertNowaitTellsOfReligion();
  }

  @Test
  void aTableNeedNotBeAllowedToHoldWhatThoseWhoLockItKnow() throws SQLException {
    site.write("INSERT INTO ads_picks VALUES (1, '')");
    hold("SELECT 1 FROM ads_picks FOR SHARE", "religion");

    Connection matcher = site.connection("matcher");
    String query = NOWAIT.replace("notes", "ads_picks");
    assertTellsOfReligion("matcher", "55P03", () -> Site.run(matcher, query));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aForeignKeyLocksTheRowAtItsFarEnd(boolean bySource) throws SQLException {
    site.create("CREATE TABLE t_links (note bigint REFERENCES notes)");
    if (bySource) {
      site.mesh.apply(Site.POLICY + "  t_links.note: [religion]\n");
    }
    hold("INSERT INTO t_links VALUES (1)", bySource ? "clicks" : "religion");

    assertNowaitTellsOfReligion();
  }

  @Test
  void aConflictAmongThoseWhoKnowNothingForbiddenCanBeRetried() throws SQLException {
    site.create("CREATE TABLE t_links (note bigint REFERENCES notes, faith text)");
    site.mesh.apply(Site.POLICY + "  t_links.faith: [religion]\n");
    site.write("SELECT 1 FROM notes", "religion");
    site.write("INSERT INTO t_marks VALUES (2, 1)", "religion");
    site.write("SELECT 1 FROM t_marks FOR SHARE", "religion");
    hold("SELECT 1 FROM notes FOR SHARE", "clicks");
    Connection ads = site.connection("ads");
    ads.setAutoCommit(false);
    site.ask("ads", "SELECT n FROM t_marks WHERE id = 1");
    ads.rollback();

    try (Scope zone = site.enter("ads")) {
      assertFails("55P03", () -> Site.run(ads, NOWAIT));
      assertThat(site.zoneLabel()).containsExactly("clicks");
    }
  }

  @Test
  void aCorrectionLowersTheLabelOfLocksUntilTheNextIsTaken() throws SQLException {
    String lock = "SELECT 1 FROM notes FOR SHARE";
    site.write(lock, "religion");
    try (Connection operator = site.operator()) {
      new Correction(site.mesh.enforcer("app"), operator, "not_religion").table("notes");
    }
    hold(lock);
    assertFails("55P03", () -> site.ask("ads", NOWAIT));

    site.write(lock, "religion");
    assertNowaitTellsOfReligion();
  }

  private void assertNowaitTellsOfReligion() throws SQLException {
    for (String service : new String[] {"ads", "matcher"}) {
      Connection connection = site.connection(service);
      assertTellsOfReligion(service, "55P03", () -> Site.run(connection, NOWAIT));
    }
  }

  private void assertTellsOfReligion(String service, String state, ThrowingCallable work) {
    try (Scope zone = site.enter(service)) {
      if (service.equals("ads")) {
        assertWithheld(work);
      } else {
        assertFails(state, work);
        assertThat(site.zoneLabel()).contains("religion");
      }
    }
  }

  /** Runs a statement in a transaction that stays open. */
  private void hold(String sql, String... categories) throws SQLException {
    site.connection("app").setAutoCommit(false);
    site.write(sql, categories);
  }

  private void run(Connection connection, String service, String sql, String... categories)
      throws SQLException {
    try (Scope zone = site.enter(service, categories)) {
      Site.run(connection, sql);
    }
  }

  private Connection serializable(String service) throws SQLException {
    Connection connection = site.source(service).getConnection();
    connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
    connection.setAutoCommit(false);
    return connection;
  }
}
