package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Time;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch that is sent as one statement does just what its entries would do one by one. */
class BatchTest extends OnDatabase {
  private static final int KEYS = 12;
  private static final List<String> CATEGORIES = List.of("clicks", "location", "religion");
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO %s (body, id) VALUES (?, ?)",
          "INSERT INTO %s (body, id) VALUES (lower(?), ? + 0) ON CONFLICT (id) DO NOTHING",
          "INSERT INTO %s AS t (body, id, n) VALUES (?, ?, '1')"
              + " ON CONFLICT (id) DO UPDATE SET body = t.body || excluded.body, n = t.n + 1",
          "INSERT INTO %s (body, id, n) VALUES (?, ?, DEFAULT) ON CONFLICT (id) DO UPDATE SET n = 0",
          "UPDATE %s SET body = ?, n = n + 1 WHERE id = ?",
          "UPDATE %s r SET body = r.body || ? WHERE id = ? AND n < 3",
          "UPDATE %s SET body = ? WHERE id = ? + 0",
          "DELETE FROM %s WHERE body <> ? AND id = ?");

  private final Map<String, List<String>> sent = new HashMap<>();

  @BeforeEach
  void watch() {
    List.of("app", "matcher", "ads").forEach(service -> sent.put(service, site.watch(service)));
  }

  @Test
  void generatedBatchesGiveTheCountsRowsAndLabelsOfTheirEntries() throws SQLException {
    String columns = " (id bigint PRIMARY KEY, body text, n int DEFAULT 0 CHECK (n < 5));";
    site.create("CREATE TABLE t_batched" + columns + "CREATE TABLE t_single" + columns);
    SplittableRandom random = new SplittableRandom(3);
    int combined = 0;
    for (int round = 0; round < 300; round++) {
      // A text of its own, as a statement whose batch gave way is not combined for a while.
      String sql = WRITES.get(random.nextInt(WRITES.size())) + " -- " + round;
      String service = random.nextInt(4) == 0 ? "ads" : random.nextBoolean() ? "app" : "matcher";
      String category =
          CATEGORIES.get(random.nextInt(round < 200 || service.equals("ads") ? 2 : 3));
      List<List<?>> entries =
          random
              .longs(2 + random.nextInt(2), 0, KEYS)
              .<List<?>>mapToObj(k -> List.of("B" + k, k))
              .toList();

      String batched = outcome(service, category, sql.formatted("t_batched"), entries, true);
      combined += lastWasCombined(service) ? 1 : 0;

      // A parameter that changes its type has the entries run one after another.
      List<List<?>> mixed = new ArrayList<>(entries);
      mixed.set(0, List.of(entries.get(0).get(0), ((Long) entries.get(0).get(1)).intValue()));
      assertThat(batched)
          .as("%s with %s", sql, entries)
          .isEqualTo(outcome(service, category, sql.formatted("t_single"), mixed, true));
      assertThat(lastWasCombined(service)).isFalse();
      assertThat(contents("t_batched")).as(sql).isEqualTo(contents("t_single"));
    }
    assertThat(combined).as("batches that ran as one statement").isGreaterThan(30);
  }

  @Test
  void valuesOfEveryTypeAreStoredAsTheDriverWouldStoreThem() throws SQLException {
    site.create(
        "CREATE TABLE t_values (id int PRIMARY KEY, a text, b text, c text, d text, e text, f bytea,"
            + " g text, h text)");
    List<List<?>> entries =
        List.of(
            List.of(
                1,
                Long.MIN_VALUE,
                (short) -1,
                -0.0,
                true,
                "{\"\\,} é",
                new byte[] {0, '\\'},
                new BigDecimal("1.50"),
                new UUID(1, 2)),
            List.of(
                2,
                0L,
                (short) 0,
                Double.NaN,
                false,
                "NULL",
                new byte[0],
                new BigDecimal("1E+3"),
                new UUID(0, 0)));
    String insert = "INSERT INTO t_values VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)";
    String all = "SELECT (id, a, b, c, d, e, f, g, h) FROM t_values ORDER BY id";
    outcome("app", "clicks", insert, entries, false);
    List<String> expected = site.admin(all);
    site.admin("TRUNCATE t_values");

    outcome("app", "clicks", insert, entries, true);

    assertThat(lastWasCombined("app")).isTrue();
    assertThat(site.admin(all)).hasSize(2).isEqualTo(expected);
    try (Scope zone = site.enter("app");
        PreparedStatement clear =
            site.connection("app")
                .prepareStatement("UPDATE t_values SET a = ?, f = ? WHERE id = ?")) {
      byte[] reused = new byte[1];
      for (int id = 1; id <= 2; id++) {
        reused[0] = (byte) id;
        clear.setNull(1, Types.BIGINT);
        clear.setBytes(2, id == 1 ? reused : null);
        clear.setInt(3, id);
        clear.addBatch();
      }
      clear.executeBatch();
    }
    assertThat(lastWasCombined("app")).isTrue();
    assertThat(site.admin("SELECT a, f FROM t_values ORDER BY id"))
        .containsExactly("null|\\x01", "null|null");
  }

  @Test
  void soAreTimes() throws SQLException {
    site.create(
        "CREATE TABLE t_values (id int PRIMARY KEY, a timestamptz, b timestamp(3), c date, d timestamp, e timestamptz, f time)");
    List<List<?>> entries = new ArrayList<>();
    for (String text : List.of("2024-02-29T23:59:59.999999+05:30", "-0043-03-15T00:00-11:00")) {
      OffsetDateTime time = OffsetDateTime.parse(text);
      entries.add(
          List.of(
              entries.size(),
              Timestamp.from(time.toInstant()),
              Timestamp.from(time.toInstant()),
              time.toLocalDate(),
              time.toLocalDateTime(),
              time,
              Time.valueOf(time.toLocalTime())));
    }
    String insert = "INSERT INTO t_values VALUES (?, ?, ?, ?, ?, ?, ?)";
    String all = "SELECT (id, a, b, c, d, e, f) FROM t_values ORDER BY id";
    outcome("app", "clicks", insert, entries, false);
    List<String> expected = site.admin(all);
    site.admin("TRUNCATE t_values");

    outcome("app", "clicks", insert, entries, true);

    assertThat(lastWasCombined("app")).isTrue();
    assertThat(site.admin(all)).hasSize(2).isEqualTo(expected);
  }

  @Test
  void untypedValuesTakeTheTypeThatTheirPlaceCallsFor() throws SQLException {
    site.create(
        "CREATE TYPE mood AS ENUM ('calm'); CREATE TABLE t_values (a bit(3), b char(2), c mood,"
            + " d int[], e jsonb, f timestamp(0), g varchar(2), id uuid PRIMARY KEY)");
    List<String> values =
        List.of(
            "101", "ab", "calm", "{1,NULL}", "{\"a\": \"\\\\\"}", "2020-01-02 03:04:05.6", "xy");
    for (String write :
        List.of(
            "INSERT INTO t_values VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
            "UPDATE t_values SET a = ?, b = ?, c = ?, d = ?, e = ?, f = ?, g = ? WHERE id = ?")) {
      untyped(write, values);
      assertThat(lastWasCombined("app")).as(write).isTrue();
      assertThat(site.admin("SELECT DISTINCT a, b, c, d, e, f, g FROM t_values"))
          .containsExactly("101|ab|calm|{1,NULL}|{\"a\": \"\\\\\"}|2020-01-02 03:04:06|xy");
    }
    assertFails("22001", () -> untyped("UPDATE t_values SET g = ? WHERE id = ?", List.of("xyz")));
  }

  /** Two entries, with the same values and then a key of their own. */
  private void untyped(String sql, List<String> values) throws SQLException {
    try (Scope zone = site.enter("app");
        PreparedStatement statement = site.connection("app").prepareStatement(sql)) {
      for (int key = 1; key <= 2; key++) {
        for (int i = 0; i < values.size(); i++) {
          statement.setObject(i + 1, values.get(i), Types.OTHER);
        }
        statement.setObject(values.size() + 1, new UUID(0, key).toString(), Types.OTHER);
        statement.addBatch();
      }
      assertThat(statement.executeBatch()).containsExactly(1, 1);
    }
  }

  @Test
  void anUntypedValueWithAScaleIsStoredWhole() throws SQLException {
    try (Scope zone = site.enter("app");
        PreparedStatement insert =
            site.connection("app").prepareStatement("INSERT INTO notes (id, body) VALUES (?, ?)")) {
      for (int id = 1; id <= 2; id++) {
        insert.setInt(1, id);
        insert.setObject(2, "kept", Types.OTHER, 0);
        insert.addBatch();
      }
      insert.executeBatch();
    }
    assertThat(site.admin("SELECT body FROM notes")).containsExactly("kept", "kept");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE notes SET n = 1 WHERE id = ?",
        "INSERT INTO notes (id, n) VALUES (? + 2, 1) ON CONFLICT (id) DO NOTHING"
      })
  void aLabelThatRoseUnknownToTheGuardStopsTheCommit(String write) throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2), (4)");
    assertThat(site.ask("ads", "SELECT n FROM notes WHERE id = 1").rows()).containsExactly("0");
    site.write("UPDATE notes SET n = 0 WHERE id = 2", "religion");
    site.write("DELETE FROM notes WHERE id = 4", "religion");

    assertThat(outcome("ads", "clicks", write, List.of(List.of(1L), List.of(2L)), true))
        .isEqualTo("blocked");
    assertThat(site.admin("SELECT id FROM notes WHERE n = 1")).isEmpty();
  }

  @Test
  void entriesOfDifferentTypesKeepTheirOwn() throws SQLException {
    String insert = "INSERT INTO notes (id, body) VALUES (?, ? / 2)";
    outcome("app", "clicks", insert, List.of(List.of(1, 3), List.of(2, 3.0)), true);
    assertThat(site.admin("SELECT body FROM notes ORDER BY id")).containsExactly("1", "1.5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE notes ADD UNIQUE (body)",
        "ALTER TABLE notes ADD UNIQUE (body) DEFERRABLE",
        "ALTER TABLE notes ADD EXCLUDE (body WITH =)",
        "CREATE UNIQUE INDEX ON notes (lower(body))"
      })
  void anEntryCannotTakeAValueThatALaterOneGivesUp(String unique) throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'a'), (2, 'b')");
    site.admin(unique + "; ANALYZE notes");
    List<List<?>> entries = List.of(List.of("a", 2L), List.of("z", 1L));
    assertThat(outcome("app", "clicks", "UPDATE notes SET body = ? WHERE id = ?", entries, true))
        .startsWith("23");
  }

  @Test
  void anEntryCannotReferToALaterOne() throws SQLException {
    site.create("CREATE TABLE t_tree (id int PRIMARY KEY, parent int REFERENCES t_tree)");
    List<List<?>> entries = List.of(List.of(1, 2), List.of(2, 2));
    assertThat(outcome("app", "clicks", "INSERT INTO t_tree VALUES (?, ?)", entries, true))
        .startsWith("23503");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE notes SET n = 1 WHERE id = ?", "DELETE FROM notes WHERE id = ?"})
  void rowsAreLockedInTheOrderOfTheEntries(String write) throws Exception {
    site.write("INSERT INTO notes (id) SELECT generate_series(1, 200)");
    // For a table of this size the planner takes the rows in the order in which they are stored.
    site.admin("ANALYZE notes");
    List<List<?>> entries = List.of(List.of(3L), List.of(2L), List.of(1L));
    FutureTask<String> batch =
        new FutureTask<>(() -> outcome("app", "clicks", write, entries, true));
    try (Connection holder = site.operator()) {
      holder.setAutoCommit(false);
      Site.run(holder, "SELECT id FROM notes WHERE id = 2 FOR UPDATE");
      new Thread(batch).start();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> !site.admin("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
      assertThat(site.admin("SELECT id FROM notes WHERE id <= 3 FOR UPDATE SKIP LOCKED"))
          .containsExactly("1");
    }
    assertThat(batch.get()).startsWith("[1, 1, 1]");
    assertThat(lastWasCombined("app")).isTrue();
  }

  @Test
  void aLargeBatchInATransactionIsCombinedAndStillTakesTheCommitsLabel() throws SQLException {
    site.create(
        """
        CREATE TABLE t_big (id bigint PRIMARY KEY, body text, made timestamptz DEFAULT statement_timestamp())""");
    List<List<?>> entries = new ArrayList<>();
    LongStream.range(0, 4300).forEach(id -> entries.add(List.of("x", id)));
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    try (Scope zone = site.enter("app");
        PreparedStatement insert =
            app.prepareStatement("INSERT INTO t_big (body, id) VALUES (?, ?)")) {
      assertThat(execute(insert, entries)).hasSize(4300).containsOnly(1);
      Site.run(app, "SELECT faith FROM members WHERE id = 1");
      app.setAutoCommit(true);
    }
    assertThat(site.admin("SELECT count(DISTINCT made) FROM t_big")).containsExactly("2");
    assertThat(site.labelOf("t_big", 0)).contains("religion");
    assertThat(site.labelOf("t_big", 4299)).contains("religion");

    entries.set(4100, List.of("x", -1L));
    int[] counts = new int[4300];
    Arrays.setAll(counts, i -> i == 4100 ? 0 : 1);
    assertThat(
            outcome(
                "app", "clicks", "UPDATE t_big SET body = body || ? WHERE id = ?", entries, false))
        .isEqualTo(Arrays.toString(counts) + " [clicks, profile, religion]");
    assertThat(site.admin("SELECT body, count(*) FROM t_big GROUP BY 1 ORDER BY 1"))
        .containsExactly("x|1", "xx|4299");
    assertThat(
            outcome("app", "clicks", "INSERT INTO t_big (body, id) VALUES (?, ?)", entries, false))
        .isEqualTo("23505");
  }

  private static int[] execute(PreparedStatement statement, List<List<?>> entries)
      throws SQLException {
    for (List<?> entry : entries) {
      for (int i = 0; i < entry.size(); i++) {
        statement.setObject(i + 1, entry.get(i));
      }
      statement.addBatch();
    }
    return statement.executeBatch();
  }

  /**
   * The counts and the zone's label, or else the kind of failure. In a transaction, a few entries
   * go one by one.
   */
  private String outcome(
      String service, String category, String sql, List<List<?>> entries, boolean autoCommit)
      throws SQLException {
    Connection connection = site.connection(service);
    connection.setAutoCommit(autoCommit);
    try (Scope zone = site.enter(service, category);
        PreparedStatement statement = connection.prepareStatement(sql)) {
      int[] counts = execute(statement, entries);
      connection.setAutoCommit(true);
      return Arrays.toString(counts) + " " + site.zoneLabel();
    } catch (SQLException | BlockedException e) {
      if (!autoCommit) {
        connection.rollback();
      }
      return e instanceof SQLException failed ? failed.getSQLState() : "blocked";
    }
  }

  private List<String> contents(String table) throws SQLException {
    List<String> all =
        new ArrayList<>(site.admin("SELECT id, body, n FROM " + table + " ORDER BY 1"));
    for (long key = 0; key < KEYS; key++) {
      all.add(key + " " + site.labelOf(table, key));
    }
    return all;
  }

  /** Whether the last write that the service has sent, since this was last asked, was combined. */
  private boolean lastWasCombined(String service) {
    List<String> texts = sent.get(service);
    List<String> writes = texts.stream().filter(text -> text.contains("RETURNING")).toList();
    texts.clear();
    return !writes.isEmpty() && writes.get(writes.size() - 1).contains("pmesh_entry");
  }
}
