package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.sql.Limits;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the driver can do in bulk, it can do under the guard. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BulkTest extends OnDatabase {
  @Test
  void queryOfManyKeysDoesNotFillTheSocketBothWays() throws SQLException {
    site.create("CREATE TABLE t_bios (id uuid PRIMARY KEY, bio text)");
    site.write(
        "INSERT INTO t_bios SELECT lpad(to_hex(n), 32, '0')::uuid, repeat('x', 1000) FROM generate_series(1, 20000) n",
        "clicks");
    Object keys = LongStream.range(0, 300_000).mapToObj(n -> new UUID(0, n)).toArray(UUID[]::new);
    Site.Answer answer = site.ask("app", "SELECT bio FROM t_bios WHERE id = ANY (?)", keys);
    assertThat(answer.rows().size()).isEqualTo(20_000);
    assertThat(answer.label()).containsExactly("clicks");
  }

  @Test
  void batchOfManyRowsDoesNotEither() throws SQLException {
    site.create("CREATE TABLE t_lines (id bigint PRIMARY KEY, body text)");
    site.connection("app").setAutoCommit(false);
    List<long[]> entries =
        LongStream.range(0, 60)
            .mapToObj(n -> LongStream.range(n * 5000, (n + 1) * 5000).toArray())
            .toList();
    String insert = "INSERT INTO t_lines SELECT unnest(?::bigint[])";
    assertThat(site.batch("app", insert, entries)).hasSize(60).containsOnly(5000);
  }

  @Test
  void everyParameterIsTheCallers() throws SQLException {
    Object[] keys = IntStream.range(0, Limits.PARAMETERS).boxed().toArray();
    String columns = String.join(", ", Collections.nCopies(Limits.PARAMETERS / 3, "(?, ?, ?)"));
    try (Scope zone = site.enter("app", "clicks")) {
      assertThat(Site.run(site.connection("app"), "INSERT INTO notes VALUES " + columns, keys))
          .containsExactly("21845");
    }
    assertThat(site.labelOf("notes", 3)).containsExactly("clicks");
    for (int count : new int[] {32_767, Limits.PARAMETERS}) {
      String listed =
          " FROM notes WHERE id IN (" + String.join(",", Collections.nCopies(count, "?")) + ")";
      Object[] some = List.of(keys).subList(0, count).toArray();
      // Every third key is there, and the first round deletes those that it finds.
      String found = count == Limits.PARAMETERS ? "10922" : "10923";
      Site.Answer expected = new Site.Answer(List.of(found), List.of("clicks"));
      assertThat(site.ask("app", "SELECT count(*)" + listed, some)).isEqualTo(expected);
      assertThat(site.ask("app", "DELETE" + listed, some)).isEqualTo(expected);
    }
  }

  @Test
  void batchMayBeginAndEndATransactionOnlyAtItsEnds() throws SQLException {
    String insert = "INSERT INTO notes (id) VALUES (%d)";
    script("BEGIN", insert.formatted(1), insert.formatted(2));
    site.write("ROLLBACK");
    assertFails("42000", () -> script(insert.formatted(3), "COMMIT", insert.formatted(3)));
    script("BEGIN", insert.formatted(4), "COMMIT");
    assertThat(site.admin("SELECT id FROM notes")).containsExactly("4");
  }

  @Test
  void limitOnRowsHoldsForThoseThatAWriteReturns() throws SQLException {
    try (Scope zone = site.enter("app");
        PreparedStatement insert =
            site.connection("app")
                .prepareStatement(
                    "INSERT INTO notes (id) VALUES (1), (2), (3) RETURNING id",
                    ResultSet.TYPE_SCROLL_INSENSITIVE,
                    ResultSet.CONCUR_READ_ONLY)) {
      insert.setMaxRows(2);
      ResultSet rows = insert.executeQuery();
      assertThat(Site.rows(rows)).containsExactly("1", "2");
      assertThat(rows.previous() && rows.isLast()).isTrue();
      assertThat(rows.getInt(1)).isEqualTo(2);
      assertThat(rows.absolute(3)).isFalse();
    }
    assertThat(site.admin("SELECT count(*) FROM notes")).containsExactly("3");
  }

  private void script(String... statements) throws SQLException {
    try (Scope zone = site.enter("app");
        Statement batch = site.connection("app").createStatement()) {
      for (String statement : statements) {
        batch.addBatch(statement);
      }
      batch.executeBatch();
    }
  }
}
