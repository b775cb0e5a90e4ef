package dev.pmesh.tidewell.service;

import dev.pmesh.tidewell.wire.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * Limits the requests of one kind that are under way at an entry service, so that overload is
 * refused at the door and what gets in still meets its deadline. The limit grows with each timely
 * answer and shrinks by a tenth with each slow one.
 *
 * <p>Overload slows all requests, and a sick store only those that need it. So the limit stays
 * while some requests are still quick.
 */
final class Admission {
  private static final double LEAST = 24;
  private static final double MOST = 1024;
  private static final long LATELY_MICROS = 250_000;

  private final long deadlineMicros;
  private double limit = MOST;
  private int admitted;
  private long lastQuick;

  Admission(long deadlineMicros) {
    this.deadlineMicros = deadlineMicros;
  }

  /** Null if there is no room for a request that was sent at this time. */
  synchronized @Nullable Place tryEnter(long sentAt) {
    if (admitted >= limit) {
      return null;
    }
    admitted++;
    return new Place(sentAt);
  }

  /** A request's place, which it gives up when it is answered or its caller has gone. */
  final class Place {
    private final long sentAt;
    private boolean left;

    private Place(long sentAt) {
      this.sentAt = sentAt;
    }

    void leave(Outcome outcome, long now) {
      synchronized (Admission.this) {
        if (left) {
          return;
        }
        left = true;
        admitted--;
        long took = now - sentAt;
        if (outcome == Outcome.OK && took < deadlineMicros / 8) {
          lastQuick = now;
        }
        if (took <= deadlineMicros / 2) {
          limit = Math.min(MOST, limit + 1);
        } else if (now - lastQuick > LATELY_MICROS) {
          limit = Math.max(LEAST, limit * 0.9);
        }
      }
    }
  }
}
