package dev.pmesh.jdbc.internal.store;

import dev.pmesh.protocol.HolderClock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * For how long a primary that keepers chose is sure to be the only one that has committed anything.
 * Its standbys promise that for a moment at a time. It counts from before the question was sent, so
 * a primary that wakes up from a freeze is never read.
 */
public final class ReadLease {
  public static final String REMAINING = "SELECT pmesh.serving() WHERE pmesh.at(?) IS NULL";

  private volatile long endNanos = HolderClock.nanos();

  boolean hasRunOut() {
    return endsWithin(Duration.ZERO);
  }

  public boolean endsWithin(Duration time) {
    return HolderClock.nanos() + time.toNanos() - endNanos >= 0;
  }

  /** Call before {@link #REMAINING} is sent, and give the result its answer. */
  public LongConsumer asking() {
    long asked = HolderClock.nanos();
    return millis -> endNanos = asked + TimeUnit.MILLISECONDS.toNanos(millis);
  }

  void renew(Access primary, Schema schema) throws SQLException {
    primary.call(
        connection -> {
          // Another thread may have had the connection first, for the same purpose.
          if (hasRunOut()) {
            LongConsumer extend = asking();
            extend.accept(
                Long.parseLong(Queries.run(connection, REMAINING, schema.stamp()).get(0)));
          }
          return true;
        });
  }
}
