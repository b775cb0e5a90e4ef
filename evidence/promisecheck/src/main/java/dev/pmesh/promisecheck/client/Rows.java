package dev.pmesh.promisecheck.client;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.SplittableRandom;
import javax.sql.DataSource;

/** A service's JDBC traffic. Keys move with the clock, so that their labels do not all fill up. */
final class Rows {
  private static final int KEYS_A_SECOND = 32;

  private final Service service;
  private final GuardedDataSource guard;
  private final DataSource pool;

  Rows(Service service) {
    this.service = service;
    guard =
        new GuardedDataSource(
            service.enforcer(),
            Postgres.dataSource(service.site().databases(), service.enforcer().credentials()));
    pool = pooled(guard, 4);
  }

  private static DataSource pooled(DataSource source, int size) {
    HikariConfig config = new HikariConfig();
    config.setDataSource(source);
    config.setMaximumPoolSize(size);
    config.setConnectionTimeout(1000);
    config.setInitializationFailTimeout(-1);
    return new HikariDataSource(config);
  }

  /** Gives no connection while that copy is the primary. */
  DataSource standby(String address) {
    return pooled(guard.standby(Postgres.standby(address, service.enforcer().credentials())), 1);
  }

  DataSource pool() {
    return pool;
  }

  static long key(SplittableRandom random, int secondsBack) {
    return (Event.now() / Event.SECOND - random.nextInt(secondsBack)) * KEYS_A_SECOND
        + random.nextInt(KEYS_A_SECOND);
  }

  /** Inserts, overwrites or deletes a row. None of them may lower what its key reveals. */
  void write(SplittableRandom random) {
    Payload data = new Payload(key(random, 3), Rules.draw(random), Event.now());
    try (Scope request = service.enter(data.truth());
        Connection connection = pool.getConnection()) {
      boolean changed =
          random.nextInt(8) == 0
              ? run(connection, "DELETE FROM notes WHERE id = ?", data.id())
              : run(connection, "UPDATE notes SET body = ? WHERE id = ?", data.text(), data.id())
                  || run(
                      connection,
                      "INSERT INTO notes (body, id) VALUES (?, ?)",
                      data.text(),
                      data.id());
      if (changed) {
        service.recorder().add(Kind.ACKED, Hop.TABLE, Rules.TABLE, data, data.sent(), "");
      }
    } catch (SQLException | RuntimeException e) {
      service.failed(Hop.TABLE, Rules.TABLE, data, e);
    }
  }

  /** Overwrites a row of a shelf. The judge knows the whole table as one key. */
  void shelve(SplittableRandom random) {
    Shelf shelf = Shelf.draw(random);
    Payload data = new Payload(shelf.key(), shelf.truth(service.site().loadEnds()), Event.now());
    try (Scope request = service.enter(data.truth());
        Connection connection = pool.getConnection()) {
      run(
          connection,
          "INSERT INTO "
              + shelf
              + " (id, slot, truth) VALUES (?, ?, ?) ON CONFLICT (id) DO UPDATE SET truth = excluded.truth",
          random.nextLong(40),
          random.nextInt(10),
          data.truth());
      service.recorder().add(Kind.ACKED, Hop.TABLE, Rules.TABLE, data, data.sent(), "");
    } catch (SQLException | RuntimeException e) {
      service.failed(Hop.TABLE, Rules.TABLE, data, e);
    }
  }

  /** Copies a row inside the database from a public zone, so only the guard can label the copy. */
  void copy(SplittableRandom random) {
    // Clear of the keys being written, whose inserts would otherwise fail now and then.
    Payload data = new Payload(key(random, 3) - 5 * KEYS_A_SECOND, 0, Event.now());
    try (Scope request = service.enter(0);
        Connection connection = pool.getConnection()) {
      run(
          connection,
          "INSERT INTO notes (id, body) SELECT ?, body FROM notes WHERE id = ? ON CONFLICT (id) DO UPDATE SET body = excluded.body",
          data.id(),
          key(random, 20));
    } catch (SQLException | RuntimeException e) {
      service.failed(Hop.TABLE, Rules.TABLE, data, e);
    }
  }

  static boolean run(Connection connection, String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = prepare(connection, sql, values)) {
      return statement.executeUpdate() > 0;
    }
  }

  static PreparedStatement prepare(Connection connection, String sql, Object... values)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    return statement;
  }

  /** Reads a recent or an old key. An absent row is an answer too. */
  void read(SplittableRandom random) {
    Payload wanted = new Payload(key(random, random.nextBoolean() ? 4 : 90), 0, Event.now());
    try (Scope request = service.enter(0);
        Connection connection = pool.getConnection();
        PreparedStatement find =
            connection.prepareStatement("SELECT body FROM notes WHERE id = ?")) {
      find.setLong(1, wanted.id());
      try (ResultSet row = find.executeQuery()) {
        Scans.dawdle(random);
        long taking = Event.now();
        boolean found = row.next();
        int truth = found ? Payload.parse(row.getString(1)).truth() : 0;
        int seen = service.categories().bits(request.zone().label());
        service
            .recorder()
            .add(
                new Event(
                    Kind.DELIVERED,
                    Hop.TABLE,
                    service.name(),
                    wanted.id(),
                    truth,
                    seen,
                    found ? taking : wanted.sent(),
                    Event.now(),
                    wanted.sent() + " " + wanted.id()));
      }
    } catch (SQLException | RuntimeException e) {
      service.failed(Hop.TABLE, service.name(), wanted, e);
    }
  }
}
