package dev.pmesh.jdbc.internal.store;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.protocol.HolderClock;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * For how long a primary that keepers chose is sure to be the only one that has committed anything.
 * Its standbys promise that for a moment at a time. It counts from before the question was sent, so
 * a primary that wakes up from a freeze is never read.
 *
 * <p>The server measures the promise on its wall clock. If that has stood still or stepped back, an
 * old promise looks new. So the time that it has lost against this process's clock is taken off,
 * until every promise from before the loss has run out.
 */
public final class ReadLease {
  /** The server's time, what is left of its lease, and the oldest transaction that is under way. */
  public static final String REMAINING =
      "SELECT pmesh.millis(clock_timestamp()), pmesh.serving(),"
          + " pg_snapshot_xmin(pg_current_snapshot())::text::bigint WHERE pmesh.at(?) IS NULL";

  /** A little more than a keeper grants. */
  private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(420);

  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final int TRIES = 50;

  private volatile long endNanos = HolderClock.nanos();

  /** The server's clock was at least so far ahead of this process's. */
  private long lead = Long.MIN_VALUE;

  private @Nullable Loss loss;

  /** When the server's clock was found to be behind, and its lead from then on. */
  private record Loss(long seen, long lead) {}

  public interface Question {
    /** Takes the first columns of {@link #REMAINING}, and gives whether they prove anything. */
    @CanIgnoreReturnValue
    boolean answer(long serverMillis, long remainingMillis);
  }

  boolean hasRunOut() {
    return endsWithin(Duration.ZERO);
  }

  public boolean endsWithin(Duration time) {
    return HolderClock.nanos() + time.toNanos() - endNanos >= 0;
  }

  /** Whether no other primary had committed anything by a time of the {@link HolderClock}. */
  public boolean lastedBeyond(long nanos) {
    return nanos - endNanos < 0;
  }

  /** Call before {@link #REMAINING} is sent. */
  public Question asking() {
    long asked = HolderClock.nanos();
    return (server, remaining) -> {
      long left = TimeUnit.MILLISECONDS.toNanos(remaining) - lost(asked, server);
      if (left > 0) {
        endNanos = asked + left;
      }
      return left > 0;
    };
  }

  private synchronized long lost(long asked, long serverMillis) {
    long answered = HolderClock.nanos();
    long least = TimeUnit.MILLISECONDS.toNanos(serverMillis) - answered;
    long most = TimeUnit.MILLISECONDS.toNanos(serverMillis + 1) - asked;
    if (loss != null && asked - loss.seen >= LONGEST_NANOS) {
      lead = loss.lead;
      loss = null;
    }
    long lost = lead > most ? lead - most : 0;
    if (loss != null) {
      loss = new Loss(loss.seen, Math.max(loss.lead, least));
    } else if (lost > 0) {
      loss = new Loss(answered, least);
    }
    lead = Math.max(lead, least);
    return lost;
  }

  /**
   * For a server of whose clock nothing is known. It cannot have been replaced if a standby
   * confirms a commit after the first reading.
   */
  void begin(Access primary, Schema schema) throws SQLException {
    renew(primary, schema);
    if (!Stall.confirms(primary)) {
      throw mayBeReplaced("has no standby that confirms its commits");
    }
  }

  void renew(Access primary, Schema schema) throws SQLException {
    primary.call(
        connection -> {
          // Another thread may have had the connection first, for the same purpose.
          for (int tried = 1; hasRunOut() && !ask(connection, schema); tried++) {
            if (tried == TRIES) {
              throw mayBeReplaced("has a clock that stands still");
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
          }
          return true;
        });
  }

  private boolean ask(Connection connection, Schema schema) throws SQLException {
    Question question = asking();
    return Queries.list(
            connection,
            REMAINING,
            row -> question.answer(row.getLong(1), row.getLong(2)),
            schema.stamp())
        .get(0);
  }

  private static SQLException mayBeReplaced(String why) {
    return new SQLException(
        "this server " + why + ", and may have been replaced", RestoreToken.REPLACED);
  }
}
