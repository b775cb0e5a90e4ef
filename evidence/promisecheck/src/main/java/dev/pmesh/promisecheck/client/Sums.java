package dev.pmesh.promisecheck.client;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.SplittableRandom;
import javax.sql.DataSource;

/**
 * Writes that show if they are applied twice, in part, or against their answer. Each adds {@link
 * Rules#SUM} to a row of its own, in a table that the admin's bans keep closing to some labels.
 */
record Sums(Service service, DataSource pool) {
  private static final String ADD =
      "INSERT INTO sums (id, n) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET n = sums.n + excluded.n";

  void add(SplittableRandom random) {
    Payload data = Payload.of(Rules.draw(random));
    try (Scope request = service.enter(data.truth());
        Connection connection = pool.getConnection()) {
      switch (random.nextInt(3)) {
        case 0 -> Rows.run(connection, ADD, data.id(), Rules.SUM);
        case 1 -> inSteps(connection, data.id());
        default -> inABatch(connection, data.id());
      }
      service.recorder().add(Kind.ACKED, Hop.SUM, Rules.SUMS, data, data.sent(), "");
    } catch (SQLException | RuntimeException e) {
      service.failed(Hop.SUM, Rules.SUMS, data, e);
    }
  }

  private static void inSteps(Connection connection, long key) throws SQLException {
    connection.setAutoCommit(false);
    for (int i = 0; i < Rules.SUM; i++) {
      Rows.run(connection, ADD, key, 1);
    }
    connection.commit();
  }

  private static void inABatch(Connection connection, long key) throws SQLException {
    connection.setAutoCommit(false);
    try (PreparedStatement add = Rows.prepare(connection, ADD, key, 1)) {
      for (int i = 0; i < Rules.SUM; i++) {
        add.addBatch();
      }
      add.executeBatch();
    }
    connection.commit();
  }
}
