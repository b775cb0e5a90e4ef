package dev.pmesh.promisecheck.client;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A query other than by one key. Each row of its answer is the categories that it was made from.
 *
 * @param keys what else the answer depends on, whether or not it shows
 * @param most the widest label that the answer can have
 */
record Question(String sql, List<Long> keys, int most, long began) {
  static final int ANY = (1 << Rules.CATEGORIES.size()) - 1;

  private static final List<String> ON_TWO_SHELVES =
      List.of(
          "SELECT a.truth | b.truth FROM %s a JOIN %s b USING (slot) ORDER BY a.id LIMIT 3",
          "SELECT count(*) * 0 FROM %s WHERE slot NOT IN (SELECT slot FROM %s WHERE truth > 99)",
          "SELECT truth FROM %s UNION SELECT truth FROM %s",
          "WITH a AS (SELECT slot, max(truth) AS truth FROM %s GROUP BY slot)"
              + " SELECT max(truth) OVER (ORDER BY slot) FROM a"
              + " WHERE EXISTS (SELECT 1 FROM %s b WHERE b.slot = a.slot) LIMIT 2");

  static Question draw(SplittableRandom random) {
    if (random.nextInt(5) == 0) {
      // Only a count, so that the label cannot come from the rows returned.
      long first = Rows.key(random, 20);
      return new Question(
          "SELECT count(*) * 0 FROM notes WHERE id BETWEEN ? AND ?",
          LongStream.rangeClosed(first, first + 1).boxed().toList(),
          ANY,
          Event.now());
    }
    Shelf one = Shelf.draw(random);
    Shelf other = Shelf.draw(random);
    return new Question(
        ON_TWO_SHELVES.get(random.nextInt(ON_TWO_SHELVES.size())).formatted(one, other),
        List.of(one.key(), other.key()),
        one.most() | other.most(),
        Event.now());
  }

  /** For a reader that gets only its permitted rows, and so depends on no others. */
  static Question recentNotes(SplittableRandom random) {
    long first = Rows.key(random, 20);
    return new Question(
        "SELECT split_part(body, ':', 2)::int FROM notes WHERE id BETWEEN "
            + first
            + " AND "
            + (first + 7),
        List.of(),
        ANY,
        Event.now());
  }

  Object[] parameters() {
    return sql.contains("?") ? keys.toArray() : new Object[0];
  }

  PreparedStatement prepare(Connection connection) throws SQLException {
    return Rows.prepare(connection, sql, parameters());
  }

  Payload wanted() {
    return new Payload(0, most, began);
  }

  Payload answer(ResultSet row) throws SQLException {
    return new Payload(0, row.getInt(1), began);
  }

  String note() {
    return began + keys.stream().map(key -> " " + key).collect(Collectors.joining());
  }
}
