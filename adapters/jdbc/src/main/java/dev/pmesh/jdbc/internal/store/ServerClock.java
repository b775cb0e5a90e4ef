package dev.pmesh.jdbc.internal.store;

import dev.pmesh.protocol.HolderClock;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Translates a lease's deadline to the server's two clocks, erring on the early side. The wall
 * clock may step back, and the uptime may leave out a pause of the machine, so a commit must meet
 * both.
 */
public final class ServerClock {
  public static final String NOW = "SELECT date_part('epoch', clock_timestamp()), pmesh.uptime()";

  private static final long SAMPLE_LIFE_NANOS = 10_000_000_000L;

  /** More than two clocks drift apart in the life of a sample. */
  private static final double DRIFT_SECONDS = 0.02;

  private volatile @Nullable Sample sample;
  private volatile boolean doubted;

  /** The server read its clock before {@code localNanos}. */
  private record Sample(Time server, long localNanos) {}

  /**
   * The columns of {@link #NOW}.
   *
   * @param wall seconds since 1970
   * @param uptime seconds since the machine started, and infinite if it does not tell
   */
  public record Time(double wall, double uptime) {
    public Time orEarlier(@Nullable Time other) {
      return other == null
          ? this
          : new Time(Math.min(wall, other.wall), Math.min(uptime, other.uptime));
    }

    private Time plus(double seconds) {
      return new Time(wall + seconds, uptime + seconds);
    }
  }

  public boolean hasSample() {
    return isYoungerThan(SAMPLE_LIFE_NANOS);
  }

  /** Whether a client that cannot wait for {@link #NOW} should ask it ahead of need. */
  public boolean isDue() {
    return doubted || !isYoungerThan(SAMPLE_LIFE_NANOS / 2);
  }

  public void note(Time server) {
    sample = new Sample(server, HolderClock.nanos());
    doubted = false;
  }

  /** The clock may have stepped ahead. Until the next sample, that only makes deadlines early. */
  public void doubt() {
    doubted = true;
  }

  private boolean isYoungerThan(long nanos) {
    Sample known = sample;
    return known != null && HolderClock.nanos() - known.localNanos <= nanos;
  }

  /** Reads the server's clock, unless that was done lately and is not in doubt. */
  public ServerClock sampled(Connection connection) throws SQLException {
    if (doubted || !hasSample()) {
      note(
          Queries.list(connection, NOW, row -> new Time(row.getDouble(1), row.getDouble(2)))
              .get(0));
    }
    return this;
  }

  /**
   * What the server's clocks will have reached at a {@link HolderClock} time. See that there is a
   * sample first. If it has been forgotten since, this is long past.
   */
  public Time at(long deadlineNanos) {
    Sample known = sample;
    return known == null
        ? new Time(0, 0)
        : known.server.plus((deadlineNanos - known.localNanos) / 1e9 - DRIFT_SECONDS);
  }

  /** Call when the server may have changed. */
  public void forget() {
    sample = null;
  }
}
