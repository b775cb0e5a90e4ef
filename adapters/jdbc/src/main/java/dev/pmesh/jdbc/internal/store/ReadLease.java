package dev.pmesh.jdbc.internal.store;

import dev.pmesh.protocol.HolderClock;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;

/**
 * For how long a primary that keepers chose is sure to be the only one that has committed anything.
 * Its standbys promise that for a moment at a time. It counts from before the question was sent, so
 * a primary that wakes up from a freeze is never read.
 */
final class ReadLease {
  private static final String REMAINING = "SELECT pmesh.serving() WHERE pmesh.at(?) IS NULL";

  private volatile long endNanos = HolderClock.nanos();

  boolean hasRunOut() {
    return HolderClock.nanos() - endNanos >= 0;
  }

  void renew(Access primary, Schema schema) throws SQLException {
    primary.call(
        connection -> {
          // Another thread may have had the connection first, for the same purpose.
          if (hasRunOut()) {
            long asked = HolderClock.nanos();
            long millis = Long.parseLong(Queries.run(connection, REMAINING, schema.stamp()).get(0));
            endNanos = asked + TimeUnit.MILLISECONDS.toNanos(millis);
          }
          return true;
        });
  }
}
