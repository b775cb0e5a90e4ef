package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.Site.Answer;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowLabelTest extends OnDatabase {
  private static final String UPSERT =
      "INSERT INTO notes (id, body) VALUES (?, 'new') ON CONFLICT (id) DO UPDATE SET body = 'set'";

  @BeforeEach
  void fill() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'a'), (2, 'b')", "clicks");
    site.write("INSERT INTO notes (id, body) VALUES (5, 'e')", "religion");
  }

  /** After some misses the guard changes how it asks, and must give the same labels. */
  @ParameterizedTest
  @ValueSource(strings = {"", " AND n = 7", " LIMIT 0", " OFFSET 1", " AND id = id + n + 1"})
  void aLookupThatMostlyMissesStillFindsRowsAndTombstones(String filter) throws SQLException {
    site.write("DELETE FROM notes WHERE id = 2");
    String lookup = "SELECT id FROM notes WHERE id = ?" + filter;
    for (int round = 0; round < 8; round++) {
      assertThat(site.ask("app", lookup, 3L)).isEqualTo(new Site.Answer(List.of(), List.of()));
      assertThat(site.ask("app", lookup, 2L))
          .isEqualTo(new Site.Answer(List.of(), List.of("clicks")));
      assertThat(site.ask("app", lookup, 5L))
          .isEqualTo(
              new Site.Answer(filter.isEmpty() ? List.of("5") : List.of(), List.of("religion")));
    }
  }

  @Test
  void keyedReadHasOnlyTheLabelsOfRowsInRange() throws SQLException {
    for (int i = 0; i < 12; i++) {
      assertThat(site.ask("ads", "SELECT * FROM notes WHERE id = ?", 1))
          .isEqualTo(new Answer(List.of("1|a|0"), List.of("clicks")));
      assertThat(site.ask("ads", "SELECT body FROM notes WHERE id = ?", 9))
          .isEqualTo(new Answer(List.of(), List.of()));
      String range = "SELECT body FROM notes WHERE id BETWEEN ? AND ? ORDER BY id DESC";
      assertThat(site.ask("ads", range, 1, 2 + i % 3))
          .isEqualTo(new Answer(List.of("b", "a"), List.of("clicks")));
      assertBlocked(() -> site.ask("ads", range, 1, 5));
    }
    assertThat(site.ask("ads", "SELECT count(*) FROM notes WHERE id IN (1, 3)").rows())
        .containsExactly("1");
    assertThat(site.ask("matcher", "SELECT body FROM notes WHERE id = 5").label())
        .containsExactly("religion");
  }

  @Test
  void rowsThatAFilterOrLimitDropsStillCount() {
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 5 AND body = 'x'"));
    assertBlocked(
        () -> site.ask("ads", "SELECT id FROM notes WHERE id IN (1, 5) ORDER BY id LIMIT 1"));
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE body = 'a'"));
  }

  @Test
  void joinOnKeysHasTheRowsInRangeOfEveryTable() throws SQLException {
    String join =
        "SELECT m.name, n.body FROM members m JOIN notes n ON n.id = m.id"
            + " WHERE m.id BETWEEN ? AND ? ORDER BY m.id";
    assertThat(site.ask("ads", join, 1, 2))
        .isEqualTo(new Answer(List.of("Ann|a", "Bo|b"), List.of("clicks", "profile")));
    assertThat(site.ask("ads", join, 1, 4).rows()).hasSize(2);
    assertBlocked(() -> site.ask("ads", join, 1, 5));
  }

  @Test
  void writeRaisesItsOwnRowAndNoOther() throws SQLException {
    assertThat(site.write("UPDATE notes SET body = 'x' WHERE id = 1", "location"))
        .isEqualTo(new Answer(List.of("1"), List.of("clicks", "location")));
    site.write("UPDATE notes SET n = n + 1", "profile");
    assertThat(site.labelOf("notes", 1)).containsExactly("clicks", "location", "profile");
    assertThat(site.labelOf("notes", 2)).containsExactly("clicks", "profile");
    assertThat(site.labelOf("notes", 5)).containsExactly("profile", "religion");
  }

  @Test
  void upsertThatRevealsNothingTaintsNothing() throws SQLException {
    assertThat(site.ask("ads", UPSERT, 5)).isEqualTo(new Answer(List.of("1"), List.of()));
    assertThat(site.ask("ads", UPSERT, 6)).isEqualTo(new Answer(List.of("1"), List.of()));
    assertThat(site.labelOf("notes", 5)).containsExactly("religion");
    assertThat(site.labelOf("notes", 6)).isEmpty();
    assertBlocked(() -> site.ask("ads", UPSERT + " RETURNING n", 5));
    String orNothing = "INSERT INTO notes (id) VALUES (?) ON CONFLICT (id) DO NOTHING";
    assertBlocked(() -> site.ask("ads", orNothing, 5));
    assertThat(site.ask("ads", orNothing, 1))
        .isEqualTo(new Answer(List.of("0"), List.of("clicks")));
  }

  @Test
  void writeWhoseCountIsForbiddenChangesNothing() throws SQLException {
    String update = "UPDATE notes SET body = 'x' WHERE id = ?";
    assertThat(site.ask("ads", update, 1).rows()).containsExactly("1");
    assertBlocked(() -> site.ask("ads", update, 5));
    assertBlocked(() -> site.ask("ads", "DELETE FROM notes WHERE id BETWEEN 1 AND 5"));
    assertThat(site.admin("SELECT body FROM notes ORDER BY id")).containsExactly("x", "b", "e");
  }

  @Test
  void staleHighWaterLabelDoesNotLetAForbiddenWriteCommit() throws SQLException {
    site.create("CREATE TABLE t_x (id int PRIMARY KEY, body text)");
    String update = "UPDATE t_x SET body = 'ads' WHERE id = ?";
    site.write("INSERT INTO t_x VALUES (1, 'a')");
    site.ask("ads", update, 1);
    site.write("INSERT INTO t_x VALUES (2, 'b')", "clicks");
    site.write("INSERT INTO t_x VALUES (3, 'c')", "religion");
    assertThat(site.ask("ads", update, 2).label()).containsExactly("clicks");
    assertBlocked(() -> site.ask("ads", update, 3));
    assertThat(site.admin("SELECT body FROM t_x ORDER BY id")).containsExactly("ads", "ads", "c");
  }

  @Test
  void deletedRowLeavesItsLabelToReadsAndReinserts() throws SQLException {
    site.write("DELETE FROM notes WHERE id = 5", "location");
    assertThat(site.labelOf("notes", 5)).containsExactly("location", "religion");
    assertBlocked(() -> site.ask("ads", "SELECT count(*) FROM notes WHERE id BETWEEN 4 AND 6"));
    site.write("INSERT INTO notes (id) VALUES (4), (5)");
    assertThat(site.labelOf("notes", 4)).isEmpty();
    assertThat(site.labelOf("notes", 5)).containsExactly("location", "religion");
    site.write("DELETE FROM notes WHERE id BETWEEN 4 AND 5");
    site.ask("ads", UPSERT, 5);
    assertThat(site.labelOf("notes", 5)).containsExactly("location", "religion");
  }

  @Test
  void changedKeyLeavesOneTombstoneAndTakesAnother() throws SQLException {
    site.write("UPDATE notes SET id = 7 WHERE id = 5");
    site.write("UPDATE notes SET id = 5 WHERE id = 1");
    assertThat(site.labelOf("notes", 7)).containsExactly("religion");
    assertThat(site.labelOf("notes", 5)).containsExactly("clicks", "religion");
    assertThat(site.labelOf("notes", 1)).containsExactly("clicks");
  }

  @Test
  void tombstonesFollowKeysOfOtherTypes() throws SQLException {
    site.create(
        """
        CREATE TABLE t_text (id varchar(9) PRIMARY KEY); CREATE TABLE t_uuid (id uuid PRIMARY KEY);
        CREATE TABLE t_num (id numeric PRIMARY KEY); CREATE TABLE t_none (id int)""");
    UUID uuid = new UUID(10, 11);
    for (String row :
        List.of(
            "t_text VALUES ('k')",
            "t_uuid VALUES ('" + uuid + "')",
            "t_num VALUES (1.0)",
            "t_none VALUES (1)")) {
      site.write("INSERT INTO " + row, "religion");
      site.write("DELETE FROM " + row.substring(0, row.indexOf(' ')));
    }
    assertThat(site.labelOf("t_text", "k")).containsExactly("religion");
    assertThat(site.labelOf("t_text", "other")).isEmpty();
    assertThat(site.labelOf("t_uuid", uuid)).containsExactly("religion");
    assertThat(site.labelOf("t_uuid", new UUID(1, 2))).isEmpty();
    assertThat(site.labelOf("t_num", 1)).containsExactly("religion");
    assertThat(site.labelOf("t_none", 1)).containsExactly("religion");
  }

  @Test
  void derivedRowsInheritTheirInputsLabel() throws SQLException {
    site.write("INSERT INTO notes (id, body) SELECT id + 10, name FROM members WHERE id = 1");
    site.write("INSERT INTO notes (id, body) SELECT id + 10, faith FROM members WHERE id = 2");
    site.write("UPDATE notes SET body = (SELECT body FROM notes WHERE id = 5) WHERE id = 1");
    site.write("UPDATE members SET city = faith WHERE id = 1");
    assertThat(site.labelOf("notes", 11)).containsExactly("profile");
    assertThat(site.labelOf("notes", 12)).containsExactly("profile", "religion");
    assertThat(site.labelOf("notes", 1)).containsExactly("clicks", "religion");
    assertThat(site.labelOf("members", 1)).containsExactly("profile", "religion");
    assertThat(site.labelOf("members", 2)).containsExactly("profile");
  }

  @Test
  void batchLabelsEachRowApart() throws SQLException {
    try (Scope zone = site.enter("matcher", "location");
        PreparedStatement update =
            site.connection("matcher").prepareStatement("UPDATE notes SET n = ? WHERE id = ?")) {
      for (int id : new int[] {5, 9, 1}) {
        update.setInt(1, 10 * id);
        update.setLong(2, id);
        update.addBatch();
      }
      assertThat(update.executeBatch()).containsExactly(1, 0, 1);
      assertThat(site.zoneLabel()).containsExactly("clicks", "location", "religion");
    }
    assertThat(site.labelOf("notes", 1)).containsExactly("clicks", "location");
    assertThat(site.admin("SELECT n FROM notes ORDER BY id")).containsExactly("10", "0", "50");
  }

  @Test
  void blockedBatchChangesNothing() throws SQLException {
    try (Scope zone = site.enter("ads");
        PreparedStatement same =
            site.connection("ads").prepareStatement("DELETE FROM notes WHERE id = ?");
        Statement mixed = site.connection("ads").createStatement()) {
      for (int id : new int[] {1, 5}) {
        same.setInt(1, id);
        same.addBatch();
        mixed.addBatch("DELETE FROM notes WHERE id = " + id);
      }
      assertBlocked(same::executeBatch);
      assertBlocked(mixed::executeBatch);
      assertThat(site.admin("SELECT count(*) FROM notes")).containsExactly("3");
      mixed.addBatch("DELETE FROM notes WHERE id IN (1, 2)");
      mixed.addBatch("INSERT INTO notes (id) VALUES (3)");
      assertThat(mixed.executeBatch()).containsExactly(2, 1);
    }
  }

  @Test
  void bitStringsAndBytesPassThrough() throws SQLException {
    site.create("CREATE TABLE t_bits (id bigint PRIMARY KEY, payload bytea, truth varbit)");
    String upsert =
        "INSERT INTO t_bits AS t (id, payload, truth) VALUES (?, ?, ?) ON CONFLICT (id)"
            + " DO UPDATE SET payload = excluded.payload, truth = bitor(t.truth, excluded.truth)";
    try (Scope zone = site.enter("app");
        PreparedStatement write = site.connection("app").prepareStatement(upsert)) {
      byte[] reused = new byte[1];
      for (int i = 0; i < 20; i++) {
        reused[0] = (byte) i;
        write.setLong(1, i % 2);
        write.setBytes(2, reused);
        write.setObject(3, i < 2 ? "x1" : "x8", Types.OTHER);
        write.addBatch();
      }
      assertThat(write.executeBatch()).hasSize(20).containsOnly(1);
    }
    assertThat(site.ask("app", "SELECT payload, truth FROM t_bits ORDER BY id").rows())
        .containsExactly("\\x12|1001", "\\x13|1001");
  }
}
