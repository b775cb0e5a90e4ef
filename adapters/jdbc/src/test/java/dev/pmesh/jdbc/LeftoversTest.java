package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.jdbc.Site.Answer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a write tells through the rows that it leaves alone. Member 1 is the only Quaker. */
class LeftoversTest extends OnDatabase {
  private static final String OTHERS =
      " id IN (SELECT id FROM members WHERE faith IS DISTINCT FROM 'quaker')";
  private static final String ALL = "SELECT id FROM notes ORDER BY 1";

  @BeforeEach
  void fill() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2), (3), (9)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM notes WHERE" + OTHERS,
        "UPDATE notes SET n = 1 WHERE" + OTHERS,
        "UPDATE notes SET id = id + 10 WHERE" + OTHERS,
        "UPDATE notes SET n = 1 FROM members m WHERE m.id = notes.id AND faith = 'sikh'",
        "INSERT INTO notes SELECT id FROM members WHERE faith = 'sikh'"
            + " ON CONFLICT (id) DO UPDATE SET n = 1"
      })
  void aChoiceAmongAllRowsLabelsTheTable(String write) throws SQLException {
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 1").rows()).hasSize(1);
    site.write(write);
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 1"));
    assertBlocked(() -> permitted("ads", ALL));
    assertThat(site.ask("matcher", "SELECT id FROM notes WHERE id = 1"))
        .isEqualTo(new Answer(List.of("1"), List.of("profile", "religion")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM notes WHERE id BETWEEN 1 AND 3 AND" + OTHERS,
        "DELETE FROM notes WHERE id = 1 AND" + OTHERS,
        "UPDATE notes SET n = 1 WHERE id IN (1, 2) AND" + OTHERS,
        "INSERT INTO notes VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE notes."
            + "id IN"
            + " (SELECT id FROM members WHERE faith = 'sikh')"
      })
  void aChoiceWithinARangeLabelsOnlyItsRows(String write) throws SQLException {
    site.write(write);
    assertThat(site.labelOf("notes", 1)).containsExactly("profile", "religion");
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 9").rows()).hasSize(1);
  }

  @Test
  void aRowThatBreaksANewCheckHasItsTableTakeTheLabel() throws SQLException {
    site.admin("ALTER TABLE notes ADD CHECK (id <> 1) NOT VALID");
    site.write("DELETE FROM notes WHERE id = 9 AND" + OTHERS);
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 3").rows()).hasSize(1);
    assertThat(site.write("DELETE FROM notes WHERE id IN (1, 2) AND" + OTHERS).rows())
        .containsExactly("1");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 1"));
  }

  @Test
  void soDoesOneThatAWriteOfItsKeySpares() throws SQLException {
    site.admin("ALTER TABLE members ADD CHECK (id <> 1) NOT VALID");
    String delete = "DELETE FROM members WHERE id = ? AND faith = 'jain'";
    assertThat(site.ask("app", delete, 2).rows()).containsExactly("0");
    assertThat(site.labelOf("members", 3)).doesNotContain("religion");
    assertThat(site.ask("app", delete, 1).rows()).containsExactly("0");
    assertThat(site.labelOf("members", 1)).contains("religion");
  }

  @Test
  void suchARowIsAlsoLabelledIfASecretDecidesToKeepIt() throws SQLException {
    site.admin("ALTER TABLE notes ADD CHECK (id <> 1) NOT VALID");
    Connection app = site.connection("app");
    try (Scope scope = site.enter("app")) {
      app.setAutoCommit(false);
      Site.run(app, "DELETE FROM notes WHERE id = 1");
      Site.run(app, "SELECT faith FROM members WHERE id = 1");
      app.rollback();
    }
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 1"));
    assertThat(site.ask("matcher", "SELECT id FROM notes WHERE id = 1").rows()).hasSize(1);
  }

  @Test
  void aRowThatItsOwnSecretSparesTakesThatLabel() throws SQLException {
    String rename = "UPDATE members SET name = 'x' WHERE id = ? AND faith = 'sikh'";
    assertThat(site.ask("app", rename, 1).rows()).containsExactly("0");
    assertThat(site.labelOf("members", 1)).contains("religion");
    assertThat(site.labelOf("members", 3)).doesNotContain("religion");
    try (Scope scope = site.enter("app");
        PreparedStatement batch = site.connection("app").prepareStatement(rename)) {
      for (int id : new int[] {2, 3}) {
        batch.setInt(1, id);
        batch.addBatch();
      }
      assertThat(batch.executeBatch()).containsExactly(1, 0);
    }
    assertThat(site.labelOf("members", 3)).contains("religion");
  }

  @Test
  void whatOnlyGoesIntoTheWrittenRowsLabelsNoOther() throws SQLException {
    site.write("UPDATE members SET city = faith WHERE name = 'Bo' RETURNING faith");
    site.write("UPDATE notes SET n = 1 WHERE n = 7", "religion");
    site.write("INSERT INTO notes SELECT id + 10 FROM members WHERE faith = 'sikh'");
    assertThat(site.labelOf("members", 1)).containsExactly("profile");
    assertThat(site.labelOf("notes", 1)).isEmpty();
  }

  @Test
  void aTransactionGoesOnAfterItsChoiceAndARollbackLeavesTheTableOpen() throws SQLException {
    Connection connection = site.connection("matcher");
    connection.setAutoCommit(false);
    try (Scope scope = site.enter("matcher")) {
      Site.run(connection, "DELETE FROM notes WHERE" + OTHERS);
      connection.rollback();
      assertThat(Site.run(connection, ALL)).hasSize(4);
      connection.commit();
    }
    assertThat(site.labelOf("notes", 9)).isEmpty();
    try (Scope scope = site.enter("matcher")) {
      Site.run(connection, "DELETE FROM notes WHERE" + OTHERS);
      assertThat(Site.run(connection, ALL)).containsExactly("1", "9");
      connection.commit();
    }
    assertThat(site.labelOf("notes", 9)).contains("religion");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM notes WHERE id = 2",
        "UPDATE notes SET id = 12 WHERE id = 2",
        "UPDATE notes SET n = 1 WHERE id IN (2, 3)",
        "UPDATE notes SET n = 1 WHERE id % 2 = 0"
      })
  void aZoneThatTakesRowsOutOfSightLabelsThePermittedRest(String write) throws SQLException {
    site.write(write, "clicks");
    assertThat(permitted("ads", ALL).label()).containsExactly("clicks");
    site.write("INSERT INTO notes (id) VALUES (4)");
    site.write(write.replace("2", "4"), "religion");
    assertBlocked(() -> permitted("ads", ALL));
    assertThat(permitted("matcher", ALL).label()).contains("religion");
    List<String> survivor = site.labelOf("notes", 1);
    ExpectedFailure.of("skipped-write-unlabelled", () -> assertThat(survivor).contains("religion"));
  }

  @Test
  void optOutsAndDeletesOfHiddenRowsLeaveThePermittedRowsOpen() throws SQLException {
    site.write("UPDATE notes SET n = 1 WHERE id = 2", "no_ads");
    site.write("INSERT INTO notes VALUES (3) ON CONFLICT (id) DO UPDATE SET n = 1", "no_ads");
    site.write("INSERT INTO notes (id) VALUES (4), (5)", "religion");
    site.write("DELETE FROM notes WHERE id BETWEEN 3 AND 4", "religion", "location");
    assertThat(permitted("ads", ALL)).isEqualTo(new Answer(List.of("1", "9"), List.of()));

    site.write("DELETE FROM notes WHERE id = 9", "religion");
    assertBlocked(() -> permitted("ads", ALL));
    assertThat(permitted("ads", "SELECT id FROM notes WHERE id BETWEEN 1 AND 8").rows())
        .containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE notes SET n = 1 WHERE id = %d",
        "INSERT INTO notes VALUES (%d) ON CONFLICT (id) DO UPDATE SET n = 1",
        "UPDATE notes SET n = 1 WHERE id = %d; DELETE FROM notes WHERE id = %<d"
      })
  void aLoopThatHidesRowsByKeyDoesNotLeaveThePermittedRest(String writes) throws SQLException {
    for (int id = 1; id <= 3; id++) {
      try (Scope member = site.enter("app")) {
        Connection app = site.connection("app");
        if (!Site.run(app, "SELECT faith FROM members WHERE id = ?", id).contains("quaker")) {
          for (String write : Splitter.on(';').split(writes.formatted(id))) {
            Site.run(app, write);
          }
        }
      }
    }

    assertBlocked(() -> permitted("ads", ALL));
    assertThat(permitted("ads", "SELECT id FROM notes WHERE id BETWEEN 5 AND 9").rows())
        .containsExactly("9");
  }

  @Test
  void onlyThePolicyMakesARiseAnOptOut() throws SQLException {
    site.write("UPDATE notes SET n = 1 WHERE id = 2", "no_ads", "clicks");
    site.write("UPDATE notes SET n = 2 WHERE id = 2", "religion");
    assertThat(permitted("ads", ALL))
        .isEqualTo(new Answer(List.of("1", "3", "9"), List.of("clicks")));

    site.mesh.apply(Site.POLICY.replace("opt_outs: [no_ads]", ""));

    assertBlocked(() -> permitted("ads", ALL));
  }

  @Test
  void aRowThatAHiddenTombstoneKeepsOutOfSightIsNoOmission() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (4)", "religion");
    site.write("DELETE FROM notes WHERE id = 4", "religion");
    assertThat(permitted("ads", ALL).rows()).hasSize(4);

    site.write("INSERT INTO notes (id) VALUES (4)");
    assertBlocked(() -> permitted("ads", ALL));
    site.write("DELETE FROM notes WHERE id = 4", "religion");
    assertBlocked(() -> permitted("ads", ALL));
  }

  @Test
  void norIsOneThatAnOpenUpsertWouldHaveMade() throws SQLException {
    String upsert = "INSERT INTO notes (id) VALUES (4) ON CONFLICT (id) DO UPDATE SET n = 1";
    site.write(upsert, "religion");
    site.write(upsert, "religion", "location");
    site.write("UPDATE notes SET n = 2 WHERE id = 4");
    assertThat(permitted("ads", ALL)).isEqualTo(new Answer(List.of("1", "2", "3", "9"), List.of()));

    site.write(upsert, "clicks");

    assertBlocked(() -> permitted("ads", ALL));
    assertThat(site.labelOf("notes", 4)).containsExactly("clicks", "location", "religion");
  }

  @Test
  void aTableWithoutAKeyRemembersItsDeletes() throws SQLException {
    site.create("CREATE TABLE t_heap (id int)");
    site.write("INSERT INTO t_heap VALUES (1), (2)");
    site.write("INSERT INTO t_heap VALUES (3), (4)", "religion");
    site.write("DELETE FROM t_heap WHERE id > 2", "religion");
    assertThat(permitted("ads", "SELECT id FROM t_heap").rows()).hasSize(2);
    site.write("DELETE FROM t_heap WHERE id = 2", "religion");
    assertBlocked(() -> permitted("ads", "SELECT id FROM t_heap"));
  }

  private Answer permitted(String service, String query) throws SQLException {
    try (Connection connection = site.source(service).getConnection();
        Scope scope = site.enter(service)) {
      connection.unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
      return new Answer(Site.run(connection, query), site.zoneLabel());
    }
  }
}
