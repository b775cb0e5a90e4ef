package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.util.PGobject;

/**
 * Each key's row has a category of its own. The reference path is plain PostgreSQL, which runs a
 * condition over every key that was ever written. Whichever way the guard runs that condition, its
 * label must cover the categories of the keys that match.
 */
class FastPathTest extends OnDatabase {
  private static final List<String> CATEGORIES =
      List.of("clicks", "location", "no_ads", "religion");

  private interface Setter {
    void set(PreparedStatement statement, int position, String key) throws SQLException;
  }

  /**
   * A type with four keys. The first two are as alike as the type allows, and the third is deleted.
   *
   * @param own the Java value of a key, or null if the type is not listed
   */
  private record Keys(String type, List<String> values, Function<String, Object> own) {
    @Override
    public String toString() {
      return type;
    }
  }

  static Stream<Keys> keys() {
    List<String> large = List.of("9007199254740992", "9007199254740993", "5", "4");
    List<String> texts = List.of("a", "a ", "A", "b");
    List<String> days = List.of("2020-03-08", "2020-03-09", "2020-03-10", "2020-03-11");
    // In New York the first two are one instant.
    List<String> times =
        List.of(
            "2020-03-08 02:30:00",
            "2020-03-08 03:30:00",
            "2020-03-09 00:00:00",
            "2021-01-01 00:00:00");
    return Stream.of(
        new Keys("bigint", large, Long::valueOf),
        new Keys("int", List.of("16777216", "16777217", "16777218", "3"), Integer::valueOf),
        new Keys("numeric", large, BigDecimal::new),
        new Keys("text", texts, key -> key),
        new Keys("varchar(9)", texts, key -> key),
        new Keys("char(3)", List.of("a", "A", "b", "c"), key -> key),
        new Keys(
            "uuid",
            Stream.of(1, 2, 3, 4).map(n -> new UUID(0, n).toString()).toList(),
            UUID::fromString),
        new Keys("date", days, LocalDate::parse),
        new Keys("timestamp", times, key -> LocalDateTime.parse(key.replace(' ', 'T'))),
        new Keys(
            "timestamptz",
            days.stream().map(day -> day + "T00:00Z").toList(),
            OffsetDateTime::parse),
        new Keys("float8", List.of("1", "1.0000001", "2", "3"), null),
        new Keys("interval", List.of("1 day", "25 hours", "2 days", "3 days"), null));
  }

  private static final List<Setter> SETTERS =
      List.of(
          PreparedStatement::setString,
          (s, at, key) -> s.setLong(at, Long.parseLong(key)),
          (s, at, key) -> s.setDouble(at, Double.parseDouble(key)),
          (s, at, key) -> s.setFloat(at, Float.parseFloat(key)),
          (s, at, key) -> s.setBigDecimal(at, new BigDecimal(key)),
          (s, at, key) -> s.setDate(at, Date.valueOf(key)),
          (s, at, key) -> s.setTimestamp(at, Timestamp.valueOf(key)),
          (s, at, key) -> s.setObject(at, key, Types.OTHER),
          (s, at, key) -> s.setObject(at, key, Types.CHAR),
          (s, at, key) -> s.setObject(at, key, Types.DOUBLE),
          (s, at, key) -> s.setObject(at, typed("float8", key)),
          (s, at, key) -> s.setObject(at, typed("timestamptz", key)));

  private static final List<String> CONDITIONS =
      List.of(
          "k = ?",
          "k IN (?, ?)",
          "k BETWEEN ? AND ?",
          "k = ANY (ARRAY[?, ?])",
          "k = ?::float8",
          "k = ?::char(3)",
          "k = ?::timestamptz",
          "k = ?::text::money / '1'::money");

  /**
   * The rows of the first key alone pass the filter, so a fast path may take the result as whole.
   */
  private static final List<String> PATHS =
      List.of(
          "SELECT n FROM t_a WHERE %s",
          "SELECT n FROM t_a WHERE %s AND n = 0",
          "SELECT count(*) FROM t_a WHERE %s",
          "SELECT a.n FROM t_b JOIN t_a a USING (k) WHERE %s AND a.n = 0",
          "UPDATE t_a SET n = 0 WHERE %s AND n = 0",
          "DELETE FROM t_a WHERE %s AND n = 0 RETURNING n");

  @ParameterizedTest
  @MethodSource("keys")
  void everyPathCoversTheReference(Keys keys) throws SQLException {
    fill(keys);
    int compared = 0;
    try (Connection plain = site.operator()) {
      Site.run(plain, "SET TIME ZONE 'America/New_York'");
      for (String condition : CONDITIONS) {
        for (Setter setter : SETTERS) {
          for (int first : new int[] {0, 2}) {
            List<String> values = keys.values.subList(first, first + 2);
            List<String> reference = reference(plain, condition, setter, values);
            for (String path : reference.isEmpty() ? List.<String>of() : PATHS) {
              String sql = path.formatted(condition);
              assertThat(label(sql, setter, values, compared++ % 5 == 0))
                  .as("%s with %s by setter %d", sql, values, SETTERS.indexOf(setter))
                  .containsAll(reference);
            }
          }
        }
      }
    }
    assertThat(compared).isGreaterThan(30);
    assertOnlyAListedTypeNarrows(keys);
    if (List.of("bigint", "text", "varchar(9)", "uuid").contains(keys.type)) {
      assertAnArrayTakesOnlyItsOwnTombstones(keys);
    }
  }

  private void assertAnArrayTakesOnlyItsOwnTombstones(Keys keys) throws SQLException {
    String type = keys.type.replace("(9)", "");
    List<Setter> arrays =
        List.of(
            (s, at, key) -> s.setObject(at, "{{NULL},{\"" + key + "\"}}", Types.OTHER),
            (s, at, key) ->
                s.setArray(
                    at, s.getConnection().createArrayOf(type, new Object[] {keys.own.apply(key)})));
    Setter own = (s, at, key) -> s.setObject(at, keys.own.apply(key));
    for (String path : List.of(PATHS.get(0), PATHS.get(3), PATHS.get(4))) {
      for (int i : new int[] {0, 2}) {
        List<String> key = keys.values.subList(i, i + 1);
        List<String> expected = CATEGORIES.subList(i, i + 1);
        for (Setter array : arrays) {
          assertThat(label(path.formatted("k = ANY (?)"), array, key, false)).isEqualTo(expected);
        }
        assertThat(label(path.formatted("k = ANY (ARRAY[?])"), own, key, true)).isEqualTo(expected);
      }
    }
  }

  private void assertOnlyAListedTypeNarrows(Keys keys) throws SQLException {
    Setter untyped = (s, at, key) -> s.setObject(at, key, Types.OTHER);
    Setter own = keys.own == null ? untyped : (s, at, key) -> s.setObject(at, keys.own.apply(key));
    List<String> expected = keys.own == null ? CATEGORIES : CATEGORIES.subList(0, 1);
    for (String path : List.of(PATHS.get(0), PATHS.get(3), PATHS.get(4))) {
      String literal = "k = '" + keys.values.get(0) + "'";
      assertThat(label(path.formatted("k = ?"), own, keys.values, false)).isEqualTo(expected);
      assertThat(label(path.formatted("k = ?"), untyped, keys.values, true)).isEqualTo(expected);
      assertThat(label(path.formatted(literal), own, keys.values, false)).isEqualTo(expected);
    }
  }

  private void fill(Keys keys) throws SQLException {
    site.create(
        """
        CREATE TABLE t_a (k %1$s PRIMARY KEY, n int); CREATE TABLE t_b (k %1$s PRIMARY KEY);
        CREATE TABLE ever (k %1$s, category text)"""
            .formatted(keys.type));
    site.connection("app").unwrap(GuardedConnection.class).setTimeZone("America/New_York");
    for (int i = 0; i < CATEGORIES.size(); i++) {
      String key = "'" + keys.values.get(i) + "'";
      site.write("INSERT INTO t_b VALUES (%s)".formatted(key));
      site.write("INSERT INTO t_a VALUES (%s, %d)".formatted(key, i), CATEGORIES.get(i));
      site.admin("INSERT INTO ever VALUES (%s, '%s', '-')".formatted(key, CATEGORIES.get(i)));
    }
    site.write("DELETE FROM t_a WHERE k = '" + keys.values.get(2) + "'");
    site.connection("app").setAutoCommit(false);
  }

  /** Empty if the setter or the server rejects the values. */
  private static List<String> reference(
      Connection plain, String condition, Setter setter, List<String> values) {
    try (var statement = plain.prepareStatement("SELECT category FROM ever WHERE " + condition)) {
      bind(statement, condition, setter, values);
      return Site.rows(statement.executeQuery());
    } catch (SQLException | IllegalArgumentException notComparable) {
      return List.of();
    }
  }

  private List<String> label(String sql, Setter setter, List<String> values, boolean streamed)
      throws SQLException {
    Connection guarded = site.connection("app");
    List<String> label;
    try (var scope = site.enter("app");
        var statement = guarded.prepareStatement(sql)) {
      bind(statement, sql, setter, values);
      statement.setFetchSize(streamed ? 1 : 0);
      statement.execute();
      label = new ArrayList<>(site.zoneLabel());
    }
    // In a zone that has read nothing, so that the rows keep their labels.
    try (var scope = site.enter("app")) {
      guarded.rollback();
    }
    return label;
  }

  private static void bind(
      PreparedStatement statement, String sql, Setter setter, List<String> values)
      throws SQLException {
    for (int i = 0; i < sql.chars().filter(c -> c == '?').count(); i++) {
      setter.set(statement, i + 1, values.get(i));
    }
  }

  private static PGobject typed(String type, String value) throws SQLException {
    PGobject typed = new PGobject();
    typed.setType(type);
    typed.setValue(value);
    return typed;
  }
}
