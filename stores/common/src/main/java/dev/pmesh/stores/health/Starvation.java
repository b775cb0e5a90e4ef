package dev.pmesh.stores.health;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Whether a node's host withholds much more time from it than its peers' hosts do. Such a node
 * still calls itself well, since it does better than one with a sick disk or link. See
 * journal/starved-brokers.md.
 */
public final class Starvation {
  private static final int MARGIN_PERCENT = 25;

  /** A pause, however long, falls in one or two. */
  private static final int WINDOWS = 4;

  /** A host withholds less from a node that rests, so each relapse doubles the leave. */
  private static final long FIRST_LEAVE_MILLIS = 10_000;

  private static final long LONGEST_LEAVE_MILLIS = 320_000;

  private final LongSupplier clockMillis;
  private final Map<Integer, Integer> peers = new HashMap<>();
  private int percent;
  private int worseWindows;
  private int starvedPercent;
  private long leaveMillis;
  private long leaveEndsAt;

  public Starvation(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    this.leaveEndsAt = clockMillis.getAsLong() - LONGEST_LEAVE_MILLIS;
  }

  /** So much of the last window was withheld. */
  synchronized void measured(int windowPercent) {
    percent = (percent + windowPercent) / 2;
    worseWindows = windowPercent >= worstPeer() + MARGIN_PERCENT ? worseWindows + 1 : 0;
    long now = clockMillis.getAsLong();
    if (worseWindows >= WINDOWS) {
      if (now - leaveEndsAt >= LONGEST_LEAVE_MILLIS) {
        leaveMillis = FIRST_LEAVE_MILLIS;
      } else if (now >= leaveEndsAt) {
        leaveMillis = Math.min(2 * leaveMillis, LONGEST_LEAVE_MILLIS);
      }
      leaveEndsAt = now + leaveMillis;
      starvedPercent = percent;
    }
  }

  /** How much has lately been withheld, for the peers. */
  public synchronized int percent() {
    return percent;
  }

  public synchronized void heard(int peer, int itsPercent) {
    peers.put(peer, itsPercent);
  }

  /** Why this node should leave its work to peers that are well. */
  public synchronized Optional<String> reason() {
    return clockMillis.getAsLong() < leaveEndsAt && worstPeer() < starvedPercent
        ? Optional.of("its host withholds " + starvedPercent + "% of its time")
        : Optional.empty();
  }

  private int worstPeer() {
    return peers.values().stream().reduce(0, Math::max);
  }
}
