package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key that an insert leaves free tells of what the insert read. Member 1 is a Quaker. */
class FreeKeysTest extends OnDatabase {
  private static final String OTHERS = " FROM members WHERE faith <> 'quaker'";

  @Test
  void keysThatCouldBeAnyHaveTheLabelAndRowsThatAreThereDoNot() throws SQLException {
    for (String rows :
        List.of(
            "SELECT id" + OTHERS,
            "SELECT id" + OTHERS + " ON CONFLICT DO NOTHING",
            "SELECT id" + OTHERS + " AND id BETWEEN 1 AND 2",
            "SELECT id + 1" + OTHERS + " AND id = 1",
            "SELECT id" + OTHERS + " UNION SELECT id FROM members WHERE id = 2",
            "VALUES ((SELECT min(id)" + OTHERS + "))")) {
      String table = table("id bigint PRIMARY KEY");
      site.write("INSERT INTO " + table + " VALUES (9)");
      site.write("INSERT INTO " + table + " " + rows);
      assertThat(site.labelOf(table, 1)).as(rows).contains("religion");
      assertThat(labelWhere(table, "id IN (1, 9)")).as(rows).contains("religion");
      assertThat(site.ask("ads", "SELECT id FROM " + table + " WHERE id = 9").rows()).hasSize(1);
      site.write(
          "INSERT INTO " + table + " VALUES (1) ON CONFLICT (id) DO UPDATE SET id = excluded.id");
      assertThat(site.labelOf(table, 1)).as(rows).contains("religion");
    }
  }

  @Test
  void onlyTheKeysThatItCouldHaveGivenHaveTheLabel() throws SQLException {
    for (String rows :
        List.of(
            "SELECT id" + OTHERS + " AND id = ?",
            "SELECT m.id FROM members m JOIN members n USING (id) WHERE n.id IN (?, 2) AND n.faith = ''",
            "SELECT id" + OTHERS + " AND id = ANY ('{1, NULL}') AND ? > 0",
            "SELECT ? FROM members WHERE faith = 'none' LIMIT 1")) {
      String table = table("id int PRIMARY KEY");
      site.ask("app", "INSERT INTO " + table + " " + rows, 1L);
      assertThat(site.labelOf(table, 1)).as(rows).contains("religion");
      assertThat(site.labelOf(table, 7)).as(rows).isEmpty();
    }
  }

  @Test
  void parameterOfAnotherTypeCouldGiveAnyKey() throws SQLException {
    site.ask("app", "INSERT INTO notes (id) SELECT id" + OTHERS + " AND id = ?", 1.0);
    assertThat(site.labelOf("notes", 1)).contains("religion");
  }

  @Test
  void keysUnderOneFirstValueHaveTheLabel() throws SQLException {
    String table = table("id text, k text, PRIMARY KEY (id, k)");
    site.write("INSERT INTO " + table + " VALUES ('a', 'old')");
    site.write("INSERT INTO " + table + " SELECT 'a', faith FROM members WHERE id = 1");
    assertThat(labelWhere(table, "id = 'a' AND k = 'sikh'")).contains("religion");
    assertThat(labelWhere(table, "id = 'a' AND k = 'old'")).isEmpty();
    site.write("INSERT INTO " + table + " VALUES ('a', 'sikh'), ('b', 'sikh')");
    assertThat(labelWhere(table, "id = 'a' AND k = 'sikh'")).contains("religion");
    assertThat(labelWhere(table, "id = 'b'")).isEmpty();
  }

  @Test
  void keyWhoseRowMeetsASecretOneElsewhereHasItsLabel() throws SQLException {
    String table = table("id int PRIMARY KEY, k int UNIQUE");
    site.write("INSERT INTO " + table + " VALUES (1, 1)", "religion");
    site.write("INSERT INTO " + table + " VALUES (2, 1) ON CONFLICT (k) DO NOTHING");
    assertThat(site.labelOf(table, 2)).contains("religion");
    assertThat(site.labelOf(table, 3)).isEmpty();
  }

  @Test
  void insertThatChoosesNoKeyLeavesTheOthersOpen() throws SQLException {
    String table = table("id serial PRIMARY KEY, k text");
    site.write("INSERT INTO " + table + " (k) SELECT faith FROM members");
    site.write("INSERT INTO " + table + " VALUES (4 + 4, (SELECT max(faith) FROM members))");
    assertThat(site.labelOf(table, 9)).isEmpty();
  }

  @Test
  void permittedRowsStayOpen() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (9)");
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS);
    site.write("INSERT INTO notes (id) SELECT id + 2 FROM members WHERE faith = ''", "no_ads");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertThat(site.ask("ads", "SELECT id FROM notes").rows()).containsExactly("9");
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 1").rows()).isEmpty();
  }

  @Test
  void insertsUnderOneFirstValueDoNotWaitForEachOther() throws SQLException {
    String table = table("id int, k bigint, PRIMARY KEY (id, k)");
    site.connection("app").setAutoCommit(false);
    try (Scope zone = site.enter("app")) {
      Site.run(site.connection("app"), "INSERT INTO " + table + " SELECT 1, id + 10" + OTHERS);
    }
    try (Scope zone = site.enter("matcher");
        Statement insert = site.connection("matcher").createStatement()) {
      insert.setQueryTimeout(10);
      insert.execute("INSERT INTO " + table + " SELECT 1, id + 20" + OTHERS);
    }
    try (Scope zone = site.enter("app")) {
      site.connection("app").commit();
      site.connection("app").setAutoCommit(true);
    }
    assertThat(labelWhere(table, "id = 1 AND k = 21")).contains("religion");
    assertThat(labelWhere(table, "id = 2 AND k = 21")).isEmpty();
  }

  @Test
  void rowsOfValuesLabelOnlyTheirOwnKeys() throws SQLException {
    String table = table("id int, day date, k int UNIQUE, PRIMARY KEY (day, id)");
    site.write("INSERT INTO " + table + " VALUES (1, '2020-01-01', 1)", "religion");
    site.ask(
        "app",
        "INSERT INTO "
            + table
            + " VALUES (2, '2021-01-01', 2), (2, '2022-01-01', 3), (?, '2021-01-01', 1) ON CONFLICT DO NOTHING",
        new BigDecimal("3"));
    assertThat(labelWhere(table, "day = '2021-01-01' AND id = 3")).contains("religion");
    assertThat(labelWhere(table, "day = '2022-01-01' AND id = 3")).isEmpty();
    site.write("INSERT INTO " + table + " VALUES (7, '2025-01-01', 7)");
    assertThat(labelWhere(table, "day = '2025-01-01' AND id = 7")).isEmpty();
  }

  @Test
  void rowWhoseKeyIsSetToItselfKeepsItsLabel() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (8), (9)");
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS);
    site.write("INSERT INTO notes (id) VALUES (9) ON CONFLICT (id) DO UPDATE SET id = excluded.id");
    site.write("UPDATE notes SET id = id, n = 1 WHERE id = 9");
    assertThat(site.labelOf("notes", 9)).isEmpty();
    site.write("UPDATE notes SET id = 8, n = 1 WHERE id = 8");
    site.ask("app", "UPDATE notes SET id = ?, n = 2 WHERE id = ?", 8L, 8L);
    assertThat(site.labelOf("notes", 8)).isEmpty();
    site.ask("app", "UPDATE notes SET id = ? WHERE id = ?", 1L, 8L);
    assertThat(site.labelOf("notes", 1)).contains("religion");
  }

  @Test
  void permittedRowsStayOpenAfterALaterInsert() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (9)");
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS);
    site.write("INSERT INTO notes (id) VALUES (10)");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertThat(site.labelOf("notes", 10)).contains("religion");
    assertThat(site.ask("ads", "SELECT id FROM notes").rows()).containsExactly("9");
  }

  @Test
  void butNotIfASecretMayHaveHadTheFreeKeysLabelled() throws SQLException {
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS, "religion");
    site.write("INSERT INTO notes (id) VALUES (10)");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes"));
  }

  @Test
  void rowThatIsHiddenBecauseASecretRowWasCopiedClosesPermittedRows() throws SQLException {
    String source = table("id int PRIMARY KEY");
    String copy = "INSERT INTO notes (id) SELECT id FROM " + source;
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    site.write(copy);
    site.write("INSERT INTO notes (id) VALUES (9)");
    assertThat(site.ask("ads", "SELECT id FROM notes").rows()).containsExactly("9");
    site.write("INSERT INTO " + source + " VALUES (1)", "religion");
    site.write(copy);
    site.write("INSERT INTO notes (id) VALUES (10)");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes"));
  }

  @Test
  void leadingKeyColumnsHaveTheLabelThoughALaterOneIsFromASequence() throws SQLException {
    String table = table("id int DEFAULT 1, k bigint, n serial, PRIMARY KEY (id, k, n)");
    site.write("INSERT INTO " + table + " (k) SELECT id" + OTHERS);
    assertThat(labelWhere(table, "id = 1 AND k = 2")).contains("religion");
    assertThat(labelWhere(table, "id = 1 AND k = 1")).contains("religion");
    assertThat(labelWhere(table, "id = 2 AND k = 1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "int DEFAULT sign(extract(epoch FROM clock_timestamp()))",
        "int DEFAULT 1 + random() / 4",
        "int DEFAULT length(gen_random_uuid()::text) / 36",
        "serial",
        "int GENERATED ALWAYS AS IDENTITY"
      })
  void keysUnderAVolatileDefaultThatCanBeGuessedHaveTheLabel(String first) throws SQLException {
    String table = table("id " + first + ", k bigint, PRIMARY KEY (id, k)");
    site.write("INSERT INTO " + table + " (k) SELECT id" + OTHERS);
    assertThat(labelWhere(table, "id = 1 AND k = 1")).contains("religion");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id, k) VALUES (1, 1)",
        "VALUES (1, gen_random_uuid(), 1)",
        "VALUES (1 + random() / 4, DEFAULT, 1)",
        "VALUES (length(gen_random_uuid()::text) / 36, DEFAULT, 1)"
      })
  void firstValueOfARowThatMeetsASecretOneElsewhereHasItsLabel(String rows) throws SQLException {
    String table =
        table("id int, u uuid DEFAULT gen_random_uuid(), k int UNIQUE, PRIMARY KEY (id, u)");
    site.write("INSERT INTO " + table + " (id, k) VALUES (7, 1)", "religion");
    site.write("INSERT INTO " + table + " (id, k) VALUES (8, 2)");
    site.write("INSERT INTO " + table + " " + rows + " ON CONFLICT (k) DO NOTHING");
    assertThat(labelWhere(table, "id = 1")).contains("religion");
    String old = site.admin("SELECT u FROM " + table + " WHERE id = 8").get(0);
    assertThat(labelWhere(table, "id = 8 AND u = '" + old + "'")).isEmpty();
    assertThat(labelWhere(table, "id = 2").isEmpty()).isEqualTo(rows.contains("(1,"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "serial PRIMARY KEY; DEFAULT",
        "bigserial PRIMARY KEY; DEFAULT",
        "bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY; DEFAULT",
        "int GENERATED BY DEFAULT AS IDENTITY, at date DEFAULT now(), PRIMARY KEY (id, at); DEFAULT",
        "uuid PRIMARY KEY DEFAULT gen_random_uuid(); gen_random_uuid()",
        "uuid DEFAULT gen_random_uuid(), PRIMARY KEY (id, k); pg_catalog.gen_random_uuid()",
        "varchar(36) PRIMARY KEY DEFAULT gen_random_uuid(); CAST(gen_random_uuid() AS text)",
        "text PRIMARY KEY DEFAULT 'n_' || replace(gen_random_uuid()::text, '-', ''); DEFAULT",
        "varchar(36) PRIMARY KEY DEFAULT gen_random_uuid()::varchar(36); DEFAULT",
        "uuid PRIMARY KEY DEFAULT md5(random()::text || clock_timestamp()::text)::uuid; DEFAULT",
        "text PRIMARY KEY DEFAULT md5(random()::text); md5(random()::text)"
      })
  void freshKeysLeaveLaterRowsOpen(String key, String value) throws SQLException {
    String table = table("k bigint UNIQUE, id " + key);
    String insert = "INSERT INTO " + table;
    site.write(insert + " (k) SELECT id" + OTHERS);
    site.write(insert + " (k) VALUES (2) ON CONFLICT DO NOTHING");
    site.write(insert + " (k, id) VALUES (2, " + value + ") ON CONFLICT (k) DO NOTHING");
    site.write(insert + " (k) VALUES (9)");
    String id = site.admin("SELECT id FROM " + table + " WHERE k = 9").get(0);
    assertThat(site.ask("ads", "SELECT k FROM " + table + " WHERE id = '" + id + "'").rows())
        .containsExactly("9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gen_random_uuid()::varchar(1)",
        "('aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa' || gen_random_uuid())::varchar(36)",
        "md5(random()::text || clock_timestamp()::text)::varchar(1)",
        "md5(clock_timestamp()::date::text)",
        "lpad(nextval('numbers')::text, 1, '0')"
      })
  void keysUnderADefaultThatIsCutShortHaveTheLabel(String value) throws SQLException {
    site.admin("CREATE SEQUENCE numbers START 100; GRANT USAGE ON numbers TO PUBLIC");
    String table = table("id text PRIMARY KEY DEFAULT " + value + ", k int UNIQUE");
    site.write("INSERT INTO " + table + " VALUES ('old', 1)", "religion");
    site.write("INSERT INTO " + table + " (k) VALUES (1) ON CONFLICT (k) DO NOTHING");
    assertThat(site.labelOf(table, "1")).contains("religion");
  }

  @Test
  void paddedSequenceLeavesLaterRowsOpen() throws SQLException {
    site.admin("CREATE SEQUENCE numbers; GRANT USAGE ON numbers TO PUBLIC");
    String table =
        table("id text PRIMARY KEY DEFAULT lpad(nextval('numbers')::text, 6, '0'), k int UNIQUE");
    site.write("INSERT INTO " + table + " (k) VALUES (1)", "religion");
    site.write("INSERT INTO " + table + " (k) VALUES (2) ON CONFLICT (k) DO NOTHING");
    site.write("INSERT INTO " + table + " (k) VALUES (3)");
    List<String> label =
        site.labelOf(table, site.admin("SELECT id FROM " + table + " WHERE k = 3").get(0));
    ExpectedFailure.of("fresh-defaults-block-table", () -> assertThat(label).isEmpty());
  }

  @Test
  void insertDoesNotWaitForAnOperatorsOpenLoad() throws SQLException {
    String table = table("id int, k bigint, PRIMARY KEY (id, k)");
    site.write("INSERT INTO " + table + " SELECT 1, id" + OTHERS);
    try (Connection load =
        site.lock("INSERT INTO " + table + " (id, k, pmesh_label) VALUES (900, 1, '-')")) {
      site.write("INSERT INTO " + table + " SELECT 2, id" + OTHERS);
      load.rollback();
    }
    assertThat(labelWhere(table, "id = 2 AND k = 1")).contains("religion");
    assertThat(labelWhere(table, "id = 3 AND k = 1")).isEmpty();
  }

  @Test
  void insertThatLacksAKeyColumnLabelsNoKeys() throws SQLException {
    String table = table("id int, k int, n int UNIQUE, PRIMARY KEY (id, k)");
    String insert = "INSERT INTO " + table;
    site.write(insert + " VALUES (7, 7, 7)", "religion");
    assertFails("23502", () -> site.write(insert + " (k) SELECT id" + OTHERS));
    assertFails("23502", () -> site.write(insert + " VALUES (1, DEFAULT) ON CONFLICT DO NOTHING"));
    assertThat(labelWhere(table, "id = 1")).isEmpty();
  }

  @Test
  void anInsertCommitsThoughAVacuumWaitsForIt() throws Exception {
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS);
    run("app", "BEGIN ISOLATION LEVEL REPEATABLE READ", "INSERT INTO notes (id) VALUES (10)");
    Future<?> vacuum = site.waiting(() -> site.admin("VACUUM FULL pmesh.tombstones"));
    Throwable failure = catchThrowable(() -> run("app", "COMMIT"));
    run("app", "ROLLBACK");
    vacuum.get();
    if (failure != null) {
      assertThat(failure).hasFieldOrPropertyWithValue("SQLState", "40001");
      run(
          "app",
          "BEGIN ISOLATION LEVEL REPEATABLE READ",
          "INSERT INTO notes (id) VALUES (10)",
          "COMMIT");
    }
    assertThat(site.labelOf("notes", 10)).contains("religion");
    ExpectedFailure.of("free-keys-wait-behind-vacuum", () -> assertThat(failure).isNull());
  }

  @Test
  void vacuumDoesNotLetAnOlderSnapshotTakeAFreeKey() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (9)", "religion");
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS + " AND id = 2");
    run("app", "BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT id FROM notes WHERE id = 8");
    run("matcher", "INSERT INTO notes (id) SELECT id" + OTHERS + " ON CONFLICT DO NOTHING");
    run("app", "INSERT INTO notes (id) VALUES (1)");
    Future<?> vacuum = site.waiting(() -> site.admin("VACUUM FULL pmesh.tombstones"));
    assertFails("40001", () -> run("app", "COMMIT"));
    vacuum.get();
    assertThat(site.admin("SELECT id FROM notes WHERE id = 1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes (id) SELECT id" + OTHERS,
        "UPDATE notes SET n = 1 WHERE id IN (SELECT id" + OTHERS + ")",
        "SELECT id" + OTHERS + " FOR UPDATE"
      })
  void statementThatMustPassAVacuumThatWaitsForItRunsAgain(String sql) throws Exception {
    // Only after a delete does a lookup use the tombstones.
    run("app", "INSERT INTO notes (id) VALUES (8)", "DELETE FROM notes WHERE id = 8");
    run("app", "BEGIN", "SELECT id FROM notes WHERE id = 8");
    Future<?> vacuum = site.waiting(() -> site.admin("VACUUM FULL pmesh.tombstones"));
    assertFails("40001", () -> run("app", sql));
    vacuum.get();
    run("app", "ROLLBACK", "BEGIN", sql, "COMMIT");
  }

  @Test
  void writeThatMustPassAVacuumOfTheTablesLabelsRunsAgain() throws Exception {
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS);
    run("app", "BEGIN", "INSERT INTO notes (id) VALUES (10)");
    Future<?> vacuum = site.waiting(() -> site.admin("VACUUM FULL pmesh.tables"));
    String insert = "INSERT INTO notes (id) VALUES (11)";
    assertFails("40001", () -> site.write(insert, "no_ads"));
    vacuum.get();
    run("app", "ROLLBACK");
    site.write(insert, "no_ads");
  }

  @Test
  void rowThatIsHiddenBecauseASecretRanTheInsertClosesPermittedRows() throws SQLException {
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS, "religion");
    site.write("INSERT INTO notes (id) VALUES (10)");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "ROLLBACK TO s"})
  void rollbackLabelsAllThatAWriteCouldHaveChosen(String end) throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (9)", "no_ads");
    for (String write :
        List.of(
            "INSERT INTO %s SELECT id" + OTHERS + " AND id IN (1, 2, 9999999999)",
            "INSERT INTO %s SELECT id" + OTHERS + " AND id = 1",
            "DELETE FROM %s WHERE id BETWEEN 1 AND 2 AND id IN (SELECT id" + OTHERS + ")",
            "UPDATE %s SET n = 1 WHERE id = 1 AND id IN (SELECT id" + OTHERS + ")",
            "DELETE FROM %s WHERE id IN (SELECT id" + OTHERS + ")")) {
      String table = table("id int PRIMARY KEY, n int");
      site.write(
          "INSERT INTO "
              + table
              + " VALUES (7)"
              + (write.startsWith("INSERT") ? "" : ", (1), (2)"));
      String sql = write.replace("%s", table);
      run("matcher", "BEGIN", sql, "ROLLBACK");
      assertThat(site.labelOf(table, 1)).as(sql).isEmpty();
      assertThat(site.labelOf(table, 2)).as(sql).isEmpty();
      run(
          "matcher",
          "BEGIN",
          "SAVEPOINT s",
          sql,
          "SELECT id FROM notes WHERE id = 9",
          end,
          "COMMIT");
      assertThat(site.labelOf(table, 1)).as(sql).contains("religion").doesNotContain("no_ads");
      assertThat(site.labelOf(table, 7).isEmpty())
          .as(sql)
          .isEqualTo(!write.contains("WHERE id IN"));
    }
  }

  @Test
  void rollbackLabelsTheFreeKeysToo() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (9)", "no_ads");
    try (Scope zone = site.enter("matcher")) {
      Connection matcher = site.connection("matcher");
      matcher.setAutoCommit(false);
      Site.run(matcher, "INSERT INTO notes (id) SELECT id" + OTHERS);
      Site.run(matcher, "SELECT id FROM notes WHERE id = 9");
      matcher.rollback();
    }
    assertThat(site.labelOf("notes", 2)).isNotEmpty();
    List<String> label = site.labelOf("notes", 1);
    assertThat(label).contains("religion");
  }

  @Test
  void keysUnderAConstantDefaultHaveTheLabel() throws SQLException {
    String table = table("id int DEFAULT 1, k bigint, PRIMARY KEY (id, k)");
    site.write("INSERT INTO " + table + " (k) SELECT id" + OTHERS);
    assertThat(labelWhere(table, "id = 1 AND k = 2")).contains("religion");
    List<String> label = labelWhere(table, "id = 1 AND k = 1");
    assertThat(label).contains("religion");
    assertThat(labelWhere(table, "id = 2 AND k = 1")).isEmpty();
  }

  @Test
  void defaultThatIsComputedLeavesOtherKeysOpen() throws SQLException {
    String table = table("id varchar(3) DEFAULT lower('A'), k bigint, PRIMARY KEY (id, k)");
    site.write("INSERT INTO " + table + " (k) SELECT id" + OTHERS + " AND id = 1");
    assertThat(labelWhere(table, "id = 'a' AND k = 1")).contains("religion");
    assertThat(labelWhere(table, "id = 'a' AND k = 2")).isEmpty();
  }

  @Test
  void computedKeyWhoseRowMeetsASecretOneElsewhereHasItsLabel() throws SQLException {
    for (String rows :
        List.of(
            "VALUES (lower(?), 1)",
            "(k, id) VALUES (1, lower(?))",
            "VALUES (gen_random_uuid(), 2), (lower(?), 1), ('c' || 'd', 3)",
            "VALUES (coalesce(lower(?), gen_random_uuid()::text), 1)",
            "VALUES (DEFAULT, length(?))",
            "(k) VALUES (length(?))")) {
      String table = table("id text PRIMARY KEY DEFAULT 'b', k int UNIQUE");
      site.write("INSERT INTO " + table + " VALUES ('a', 1)", "religion");
      site.ask("app", "INSERT INTO " + table + " " + rows + " ON CONFLICT (k) DO NOTHING", "B");
      assertThat(labelWhere(table, "id = 'b'")).as(rows).contains("religion");
      assertThat(labelWhere(table, "id = 'c'")).as(rows).isEmpty();
    }
  }

  @Test
  void freeKeyThatIsTakenBeforeTheCommitHasTheLabel() throws SQLException {
    try (Scope zone = site.enter("matcher")) {
      site.connection("matcher").setAutoCommit(false);
      Site.run(site.connection("matcher"), "INSERT INTO notes (id) SELECT id" + OTHERS);
    }
    site.write("INSERT INTO notes (id) VALUES (1)");
    try (Scope zone = site.enter("matcher")) {
      site.connection("matcher").commit();
    }
    assertThat(site.labelOf("notes", 2)).contains("religion");
    List<String> label = site.labelOf("notes", 1);
    assertThat(label).contains("religion");
  }

  @Test
  void freeKeyThatIsTakenWhileTheInsertRunsHasTheLabel() throws Exception {
    String table = table("id int, k bigint, PRIMARY KEY (id, k)");
    run("app", "BEGIN", "INSERT INTO " + table + " VALUES (1, 2)");
    String copy = "INSERT INTO " + table + " SELECT 1, id" + OTHERS + " ON CONFLICT DO NOTHING";
    Future<Site.Answer> held = site.waiting(() -> site.ask("matcher", copy));
    run("app", "INSERT INTO " + table + " VALUES (1, 1), (2, 1)", "COMMIT");
    try (Scope zone = site.enter("matcher")) {
      held.get();
    }
    assertThat(labelWhere(table, "id = 1 AND k = 1")).contains("religion");
    assertThat(labelWhere(table, "id = 2 AND k = 1")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"REPEATABLE READ", "SERIALIZABLE"})
  void olderSnapshotThatTakesAFreeKeyMustRunAgain(String isolation) throws SQLException {
    String begin = "BEGIN ISOLATION LEVEL " + isolation;
    for (String first : List.of("1", "id")) {
      String table = table("id int, k bigint, PRIMARY KEY (id, k)");
      String take = "INSERT INTO " + table + " VALUES (1, 1)";
      run("app", begin, "SELECT id FROM notes");
      run(
          "matcher",
          begin,
          "INSERT INTO " + table + " SELECT " + first + ", id" + OTHERS,
          "COMMIT");
      assertFails("40001", () -> run("app", take, "COMMIT"));
      run("app", "ROLLBACK", begin, take, "COMMIT");
      assertThat(labelWhere(table, "id = 1 AND k = 1")).contains("religion");
    }
    String table = table("id text, k bigint, PRIMARY KEY (id, k)");
    run("app", begin, "SELECT id FROM notes");
    site.connection("matcher").setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    run("matcher", "INSERT INTO " + table + " SELECT 'a', id" + OTHERS);
    run("app", "INSERT INTO " + table + " VALUES ('b', 1)", "COMMIT");
    assertThat(labelWhere(table, "id = 'b' AND k = 1")).isEmpty();
  }

  @Test
  void lockTimeoutCanBeReadAndSetAsHibernateDoes() throws SQLException {
    String read = "select current_setting('lock_timeout', true)";
    List<String> usual = site.write(read).rows();
    site.write("INSERT INTO notes (id) VALUES (9)");
    String lock = "SELECT id FROM notes WHERE id = 9 FOR UPDATE";
    run("matcher", "BEGIN", lock);
    run("app", "BEGIN");
    site.write("set local lock_timeout = 20", "religion");
    assertThat(site.write(read)).isEqualTo(new Site.Answer(List.of("20ms"), List.of("religion")));
    assertFails("55P03", () -> site.write(lock));
    run("app", "ROLLBACK");
    assertThat(site.write(read)).isEqualTo(new Site.Answer(usual, List.of()));
    assertFails("42000", () -> site.write("SET lock_timeout = 20", "religion"));
    assertFails("42000", () -> site.write("SELECT current_setting('pmesh.label', true)"));
  }

  private int tables;

  private void run(String service, String... statements) throws SQLException {
    try (Scope zone = site.enter(service)) {
      for (String sql : statements) {
        Site.run(site.connection(service), sql);
      }
    }
  }

  private String table(String columns) throws SQLException {
    String name = "t_" + ++tables;
    site.create("CREATE TABLE " + name + " (" + columns + ")");
    return name;
  }

  private List<String> labelWhere(String table, String condition) throws SQLException {
    return site.write("SELECT id FROM " + table + " WHERE " + condition).label();
  }
}
