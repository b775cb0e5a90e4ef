package dev.pmesh.jdbc.internal.store;

import dev.pmesh.protocol.HolderClock;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Translates a lease's deadline to the server's wall clock, erring on the early side. */
public final class ServerClock {
  public static final String NOW = "SELECT date_part('epoch', clock_timestamp())";

  private static final long SAMPLE_LIFE_NANOS = 10_000_000_000L;

  /** More than two clocks drift apart in the life of a sample. */
  private static final double DRIFT_SECONDS = 0.02;

  private volatile @Nullable Sample sample;

  /** The server read its clock before {@code localNanos}. */
  private record Sample(double serverSeconds, long localNanos) {}

  public boolean hasSample() {
    return isYoungerThan(SAMPLE_LIFE_NANOS);
  }

  /** Whether a client that cannot wait for {@link #NOW} should ask it ahead of need. */
  public boolean isDue() {
    return !isYoungerThan(SAMPLE_LIFE_NANOS / 2);
  }

  public void note(double serverSeconds) {
    sample = new Sample(serverSeconds, HolderClock.nanos());
  }

  private boolean isYoungerThan(long nanos) {
    Sample known = sample;
    return known != null && HolderClock.nanos() - known.localNanos <= nanos;
  }

  /** Reads the server's clock, unless that was done lately. */
  public ServerClock sampled(Connection connection) throws SQLException {
    if (!hasSample()) {
      note(Queries.list(connection, NOW, row -> row.getDouble(1)).get(0));
    }
    return this;
  }

  /**
   * Seconds since 1970 that the server's clock will have reached at a {@link HolderClock} time. See
   * that there is a sample first. If it has been forgotten since, this is long past.
   */
  public double at(long deadlineNanos) {
    Sample known = sample;
    return known == null
        ? 0
        : known.serverSeconds + (deadlineNanos - known.localNanos) / 1e9 - DRIFT_SECONDS;
  }

  /** Call when the server or its clock may have changed. */
  public void forget() {
    sample = null;
  }
}
