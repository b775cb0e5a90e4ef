package dev.pmesh.promisecheck.client;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.query.QueryClient;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import javax.sql.DataSource;

/** A service's joins, aggregates and ranges, through its own guard and through the query engine. */
final class Scans {
  private final Service service;
  private final DataSource pool;
  private final QueryClient engine;

  Scans(Service service, DataSource pool) {
    this.service = service;
    this.pool = pool;
    engine =
        QueryClient.connect(
            service.enforcer(), Rules.ENGINE, List.of(service.site().address(Rules.ENGINE)));
  }

  /** Now and then holds a result for a while, perhaps across a tightening. */
  static void dawdle(SplittableRandom random) {
    if (random.nextInt(100) == 0) {
      LockSupport.parkNanos(300_000_000);
    }
  }

  void throughGuard(SplittableRandom random) {
    Question question = Question.draw(random);
    try (Scope request = service.enter(0);
        Connection connection = pool.getConnection();
        PreparedStatement statement = question.prepare(connection);
        ResultSet row = statement.executeQuery()) {
      for (long taking = Event.now(); row.next(); taking = Event.now()) {
        service.delivered(Hop.SCAN, question.answer(row), taking, question.note());
        dawdle(random);
      }
    } catch (SQLException | RuntimeException e) {
      service.failed(Hop.SCAN, service.name(), question.wanted(), e);
    }
  }

  void throughEngine(SplittableRandom random) {
    Question question = Question.draw(random);
    AtomicLong returned = new AtomicLong();
    try (Scope request = service.enter(0)) {
      engine.stream(
          question.sql(),
          row -> {
            service.delivered(Hop.QUERY, question.answer(row), returned.get(), question.note());
            dawdle(random);
            returned.set(Event.now());
          },
          question.parameters());
    } catch (SQLException | RuntimeException e) {
      service.failed(Hop.QUERY, service.name(), question.wanted(), e);
    }
  }
}
