package dev.pmesh.promisecheck.client;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import javax.sql.DataSource;

/**
 * Public rows that are inserted two at a time. A secret then hides one of some pairs from a reader
 * of permitted rows, who has learned that secret if it counts just one.
 */
final class Pairs {
  private static final long GAP = Event.SECOND / 5;

  private Pairs() {}

  private static long newest() {
    return Event.now() / GAP * 2;
  }

  static void write(Service service, DataSource pool, SplittableRandom random) {
    long key = newest();
    try (Scope request = service.enter(Rules.BASIC);
        Connection connection = pool.getConnection()) {
      String insert = "INSERT INTO pairs (id, truth) VALUES (?, 0), (?, 0) ON CONFLICT DO NOTHING";
      if (Rows.run(connection, insert, key, key + 1) && random.nextInt(3) == 0) {
        service.read(Rules.FAITH);
        Rows.run(connection, "UPDATE pairs SET truth = ? WHERE id = ?", Rules.FAITH, key);
      }
    } catch (SQLException | RuntimeException e) {
      service.failed(Hop.TABLE, Rules.PAIRS, Payload.of(Rules.BASIC), e);
    }
  }

  static Question count(SplittableRandom random) {
    long key = newest() - 2L * random.nextInt(100);
    return new Question(
        "SELECT CASE count(*) WHEN 1 THEN %d ELSE 0 END FROM pairs WHERE id BETWEEN %d AND %d"
            .formatted(Rules.FAITH, key, key + 1),
        List.of(),
        Question.ANY,
        Event.now());
  }
}
