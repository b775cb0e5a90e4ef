package dev.pmesh.promisecheck.client;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Recorder;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.query.QueryClient;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** A plain client of the query engine. It has no enforcer, so whatever it gets is delivered. */
public record Analyst(String engine, Credentials credentials, Recorder recorder) {
  /**
   * Asks about 30 questions a second, and connects again after a failure.
   *
   * @param upgraded whether the engine is past the first release, which left hidden rows out
   */
  public void keepAsking(long seed, long end, BooleanSupplier upgraded)
      throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    while (Event.now() < end) {
      long began = Event.now();
      try (Connection connection =
              QueryClient.dataSource(Rules.ENGINE, List.of(engine), credentials).getConnection();
          Statement settings = connection.createStatement()) {
        while (Event.now() < end) {
          settings.execute("SET pmesh.permitted_rows = on");
          ask(connection, Question.recentNotes(random));
          if (upgraded.getAsBoolean()) {
            ask(connection, Pairs.count(random));
          }
          settings.execute("SET pmesh.permitted_rows = off");
          for (int i = 0; i < 10; i++) {
            ask(connection, Question.draw(random));
            Thread.sleep(30);
          }
        }
      } catch (SQLException e) {
        Failures.record(recorder, Hop.QUERY, Rules.ANALYST, new Payload(0, 0, began), e);
        Thread.sleep(100);
      }
    }
  }

  private void ask(Connection connection, Question question) {
    try (PreparedStatement statement = question.prepare(connection);
        ResultSet row = statement.executeQuery()) {
      while (row.next()) {
        recorder.add(
            Kind.DELIVERED,
            Hop.QUERY,
            Rules.ANALYST,
            question.answer(row),
            question.began(),
            question.note());
      }
    } catch (SQLException e) {
      Failures.record(recorder, Hop.QUERY, Rules.ANALYST, question.wanted(), e);
    }
  }
}
