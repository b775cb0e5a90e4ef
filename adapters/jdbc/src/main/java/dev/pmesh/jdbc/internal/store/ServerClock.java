package dev.pmesh.jdbc.internal.store;

import dev.pmesh.protocol.HolderClock;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Translates a lease's deadline to the server's wall clock, erring on the early side. */
public final class ServerClock {
  private static final long SAMPLE_LIFE_NANOS = 10_000_000_000L;

  /** More than two clocks drift apart in the life of a sample. */
  private static final double DRIFT_SECONDS = 0.02;

  private volatile @Nullable Sample sample;

  /** The server read its clock before {@code localNanos}. */
  private record Sample(double serverSeconds, long localNanos) {}

  /** Seconds since 1970 that the server's clock will have reached at a {@link HolderClock} time. */
  public double at(long deadlineNanos, Connection connection) throws SQLException {
    Sample known = sample;
    if (known == null || HolderClock.nanos() - known.localNanos > SAMPLE_LIFE_NANOS) {
      String now = "SELECT date_part('epoch', clock_timestamp())";
      double seconds = Queries.list(connection, now, row -> row.getDouble(1)).get(0);
      known = new Sample(seconds, HolderClock.nanos());
      sample = known;
    }
    return known.serverSeconds + (deadlineNanos - known.localNanos) / 1e9 - DRIFT_SECONDS;
  }

  /** Call when the server or its clock may have changed. */
  public void forget() {
    sample = null;
  }
}
