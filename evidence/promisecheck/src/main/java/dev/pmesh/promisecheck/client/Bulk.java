package dev.pmesh.promisecheck.client;

import com.google.common.base.Throwables;
import dev.pmesh.enforcer.Scope;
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

/** A table that is written in batches, and read on all copies. One of its columns is a source. */
record Bulk(Service service) {
  private static final int KEYS_A_SECOND = 256;

  /** Enough for the guard to run a transaction's batch as one statement. */
  private static final int LARGE = 200;

  private static final int SMALL = 16;

  /** Far from the keys of {@code notes}, since the judge knows rows by their keys alone. */
  private static long key(SplittableRandom random, int secondsBack, int room) {
    return (Event.now() / Event.SECOND - random.nextInt(secondsBack)) * KEYS_A_SECOND
        + random.nextInt(KEYS_A_SECOND - room);
  }

  void write(DataSource pool, SplittableRandom random) {
    int size = random.nextInt(20) == 0 ? LARGE : SMALL;
    Payload first = new Payload(key(random, 2, size), Rules.draw(random), Event.now());
    try (Scope request = service.enter(first.truth());
        Connection connection = pool.getConnection();
        PreparedStatement upsert =
            connection.prepareStatement(
                "INSERT INTO bulk (id, truth, creed) VALUES (?, ?, 0) ON CONFLICT (id) DO UPDATE SET truth = excluded.truth")) {
      connection.setAutoCommit(size == SMALL);
      for (int i = 0; i < size; i++) {
        upsert.setLong(1, first.id() + i);
        upsert.setInt(2, first.truth());
        upsert.addBatch();
      }
      upsert.executeBatch();
      if (size == LARGE) {
        connection.commit();
      }
      for (int i = 0; i < size; i++) {
        Payload row = new Payload(first.id() + i, first.truth(), first.sent());
        service.recorder().add(Kind.ACKED, Hop.BULK, Rules.BULK, row, row.sent(), "");
      }
    } catch (SQLException | RuntimeException e) {
      service.failed(Hop.BULK, Rules.BULK, first, e);
    }
  }

  /** Reads one key, often a new one that a standby may not have yet. */
  void read(Hop hop, DataSource pool, SplittableRandom random) {
    long key = key(random, random.nextBoolean() ? 2 : 60, 0);
    boolean creed = random.nextInt(5) == 0;
    long began = Event.now();
    String sql = "SELECT max(" + (creed ? "truth | creed" : "truth") + ") FROM bulk WHERE id = ?";
    try (Scope request = service.enter(0);
        Connection connection = pool.getConnection();
        PreparedStatement find = Rows.prepare(connection, sql, key);
        ResultSet row = find.executeQuery()) {
      for (long taking = Event.now(); row.next(); taking = Event.now()) {
        Payload answer = new Payload(key, row.getInt(1) | (creed ? Rules.FAITH : 0), began);
        service.delivered(hop, answer, taking, began + " " + key);
      }
    } catch (SQLException | RuntimeException e) {
      if (!isOfThePrimary(e)) {
        service.failed(hop, service.name(), new Payload(key, 0, began), e);
      }
    }
  }

  /** Every copy is asked as a standby, and the driver rightly turns down the one that is not. */
  private static boolean isOfThePrimary(Exception failure) {
    return String.valueOf(Throwables.getRootCause(failure).getMessage())
        .endsWith("targetServerType: secondary");
  }
}
