package dev.pmesh.stores.keeper;

import dev.pmesh.stores.keeper.Request.Beat;
import dev.pmesh.stores.keeper.Request.Kind;
import dev.pmesh.stores.keeper.Request.Mandate;
import dev.pmesh.stores.keeper.Request.Reign;
import dev.pmesh.stores.keeper.Request.Reply;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One term as the primary: the beats to both standbys, and the lease that their answers give. It
 * does no I/O.
 */
final class Leadership {
  static final long BEAT_MILLIS = 50;

  /** Leaves room for clocks that run at different rates, and for rounding. */
  private static final long CLOCKS_MILLIS = 10;

  private static final long LEASE_MILLIS = Allegiance.TIMEOUT_MILLIS - CLOCKS_MILLIS;
  private static final long BRIEF_LEASE_MILLIS = 3 * BEAT_MILLIS;

  private static final long ABSENT_MILLIS = 1000;

  /**
   * In looks at the server, one for each beat. Standbys get longer to connect for the first time.
   */
  private static final int UNFOLLOWED_LOOKS = 20;

  private static final int FIRST_UNFOLLOWED_LOOKS = 300;

  final long term;
  final Mandate mandate;
  private final Shard shard;
  private final Allegiance allegiance;
  private final LongSupplier clockMillis;
  private final long followableAt;
  private final AtomicLong leaseEnd;
  private final AtomicLongArray answeredAt = new AtomicLongArray(Shard.COPIES);
  private final AtomicLongArray fitAt = new AtomicLongArray(Shard.COPIES);
  private volatile long freeAt;
  private long grantedUntil;
  private volatile boolean brief;
  private long looksLeft = FIRST_UNFOLLOWED_LOOKS;
  private volatile @Nullable Reign reign;
  private volatile Sample sample = new Sample(0, 0);

  private record Sample(long number, long flushed) {}

  Leadership(
      long term, Mandate mandate, Shard shard, Allegiance allegiance, LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    this.term = term;
    this.mandate = mandate;
    this.shard = shard;
    this.allegiance = allegiance;
    long now = clockMillis.getAsLong();
    // Nothing commits without a standby, so nobody can then read from the old primary any more.
    this.followableAt = now + mandate.quietMillis();
    this.grantedUntil = now;
    this.freeAt = now;
    this.leaseEnd = new AtomicLong(now);
    shard.others(mandate.winner()).forEach(other -> answeredAt.set(other, now));
    shard.others(mandate.winner()).forEach(other -> fitAt.set(other, now - ABSENT_MILLIS));
  }

  boolean lasts() {
    return allegiance.leads(term);
  }

  boolean isPromoted() {
    return reign != null;
  }

  void promoted(Reign begun) {
    reign = begun;
  }

  void flushed(long position) {
    sample = new Sample(sample.number + 1, position);
  }

  /** Whether no standby has been connected for a while, though both say that they are fit. */
  boolean isUnfollowed(boolean followedNow) {
    if (followedNow) {
      looksLeft = UNFOLLOWED_LOOKS;
    } else if (!unfit().isEmpty()) {
      looksLeft = FIRST_UNFOLLOWED_LOOKS;
    }
    return --looksLeft < 0;
  }

  /** The standbys that could not vote for a successor now. */
  List<String> unfit() {
    return shard.others(mandate.winner()).stream()
        .filter(other -> clockMillis.getAsLong() - fitAt.get(other) >= ABSENT_MILLIS)
        .map(other -> shard.copies().get(other).name())
        .toList();
  }

  /** Whether the term is over, or all three copies could meet to choose the next primary. */
  boolean isReplaceable() {
    return !lasts() || clockMillis.getAsLong() - freeAt < ABSENT_MILLIS;
  }

  /**
   * For how long guards may read from now on.
   *
   * @param brief whether a handover may come, which then has less to wait for
   */
  synchronized long grantMillis(boolean brief) {
    long now = clockMillis.getAsLong();
    this.brief = brief;
    long end = Math.min(leaseEnd.get(), now + (brief ? BRIEF_LEASE_MILLIS : LEASE_MILLIS));
    grantedUntil = lasts() ? Math.max(grantedUntil, end) : grantedUntil;
    return grantedUntil - now;
  }

  /** For how long guards may still be reading from this primary, or from an earlier one. */
  synchronized long grantedMillis() {
    return Math.max(
        0, Math.max(grantedUntil + CLOCKS_MILLIS, followableAt) - clockMillis.getAsLong());
  }

  /** The last word to a standby, which spares the next primary its wait. */
  Optional<Request> release() {
    return !lasts() && grantedMillis() == 0
        ? Optional.of(new Request(Kind.RELEASE, term, null, null))
        : Optional.empty();
  }

  /** For how long no other primary can commit. */
  long leaseMillis() {
    return leaseEnd.get() - clockMillis.getAsLong();
  }

  /** The exchange with one standby, which has one beat under way at a time. */
  final class Follower {
    private final int copy;
    private boolean delivered;
    private boolean undisputed;
    private boolean alone;
    private @Nullable Reign news;
    private long sent;

    Follower(int copy) {
      this.copy = copy;
    }

    Request nextBeat() {
      int third = Shard.COPIES - copy - mandate.winner();
      sent = clockMillis.getAsLong();
      news = delivered || sent < followableAt ? null : reign;
      alone = sent - answeredAt.get(third) > ABSENT_MILLIS;
      undisputed &= alone;
      Sample now = sample;
      Beat beat = new Beat(mandate.winner(), news, now.number, now.flushed, alone, undisputed);
      return new Request(Kind.BEAT, term, beat, null);
    }

    void answered(Reply reply) {
      allegiance.learn(reply.standing());
      answeredAt.set(copy, clockMillis.getAsLong());
      if (!alone || (reply.granted() && reply.standing().needs() == Standing.NOBODY)) {
        freeAt = clockMillis.getAsLong();
      }
      if (reply.granted()) {
        leaseEnd.accumulateAndGet(sent + LEASE_MILLIS, Math::max);
        delivered |= news != null;
        undisputed = alone && reply.standing().needs() == mandate.winner();
        if (reply.standing().ready() && reply.standing().whole()) {
          fitAt.set(copy, clockMillis.getAsLong());
        }
      }
    }

    void failed() {
      delivered = false;
    }

    long pauseMillis() {
      boolean starting = !delivered && sent < followableAt + Allegiance.TIMEOUT_MILLIS;
      return starting || brief ? 10 : BEAT_MILLIS;
    }
  }
}
