package dev.pmesh.local.keeper;

import dev.pmesh.local.keeper.Request.Beat;
import dev.pmesh.local.keeper.Request.Kind;
import dev.pmesh.local.keeper.Request.Mandate;
import dev.pmesh.local.keeper.Request.Reign;
import dev.pmesh.local.keeper.Request.Reply;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One term as the primary: the beats to both standbys, and the lease that their answers give. */
final class Leadership {
  static final long BEAT_MILLIS = 50;

  private static final Logger log = LoggerFactory.getLogger(Leadership.class);

  /** Leaves room for clocks that run at different rates, and for rounding. */
  private static final long LEASE_MILLIS = Allegiance.TIMEOUT_MILLIS - 10;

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
  private final long followableAt;
  private final AtomicLong leaseEnd;
  private final AtomicLongArray answeredAt = new AtomicLongArray(Shard.COPIES);
  private final AtomicLongArray fitAt = new AtomicLongArray(Shard.COPIES);
  private long looksLeft = FIRST_UNFOLLOWED_LOOKS;
  private volatile @Nullable Reign reign;
  private volatile Sample sample = new Sample(0, 0);

  private record Sample(long number, long flushed) {}

  Leadership(long term, Mandate mandate, Shard shard, Allegiance allegiance) {
    this.term = term;
    this.mandate = mandate;
    this.shard = shard;
    this.allegiance = allegiance;
    long now = Keeper.millis();
    // Nothing commits without a standby, so nobody can then read from the old primary any more.
    this.followableAt = now + mandate.quietMillis();
    this.leaseEnd = new AtomicLong(now);
    shard.others(mandate.winner()).forEach(other -> answeredAt.set(other, now));
    shard.others(mandate.winner()).forEach(other -> fitAt.set(other, now - ABSENT_MILLIS));
  }

  void start(Credentials store, Server server) {
    for (int other : shard.others(mandate.winner())) {
      Keeper.spawn("beats", () -> beat(other, store, server));
    }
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
        .filter(other -> Keeper.millis() - fitAt.get(other) >= ABSENT_MILLIS)
        .map(other -> shard.copies().get(other).name())
        .toList();
  }

  /** Until when no other primary can commit, by the wall clock, which the server shares. */
  long leaseEndsAt() {
    // In this order, a freeze in between can only shorten it.
    long wall = System.currentTimeMillis();
    return wall + leaseEnd.get() - Keeper.millis();
  }

  private void beat(int to, Credentials store, Server server) {
    int third = Shard.COPIES - to - mandate.winner();
    boolean delivered = false;
    boolean undisputed = false;
    try (Link link = new Link(shard, to, store)) {
      while (lasts()) {
        if (server.isFrozen()) {
          Keeper.pause(BEAT_MILLIS);
          continue;
        }
        long sent = Keeper.millis();
        Reign news = delivered || sent < followableAt ? null : reign;
        boolean alone = sent - answeredAt.get(third) > ABSENT_MILLIS;
        undisputed &= alone;
        Sample now = sample;
        Beat beat = new Beat(mandate.winner(), news, now.number, now.flushed, alone, undisputed);
        try {
          Reply reply = link.call(new Request(Kind.BEAT, term, beat, null));
          allegiance.learn(reply.standing());
          answeredAt.set(to, Keeper.millis());
          if (reply.granted()) {
            leaseEnd.accumulateAndGet(sent + LEASE_MILLIS, Math::max);
            delivered |= news != null;
            undisputed = alone && reply.standing().needs() == mandate.winner();
            if (reply.standing().ready() && reply.standing().whole()) {
              fitAt.set(to, Keeper.millis());
            }
          }
        } catch (IOException e) {
          delivered = false;
        }
        boolean starting = !delivered && sent < followableAt + Allegiance.TIMEOUT_MILLIS;
        Keeper.pause(starting ? 10 : BEAT_MILLIS);
      }
    } catch (IOException e) {
      log.debug("Could not close a link", e);
    }
  }
}
