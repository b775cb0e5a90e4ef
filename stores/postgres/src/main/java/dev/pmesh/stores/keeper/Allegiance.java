package dev.pmesh.stores.keeper;

import dev.pmesh.stores.keeper.Request.Beat;
import dev.pmesh.stores.keeper.Request.Reign;
import dev.pmesh.stores.witness.Farewell;
import dev.pmesh.stores.witness.Lives;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a keeper has promised, and to whom. A disk may go back, so after a start a keeper learns the
 * term from the others before it follows anybody, unless its heir confirms a {@link Farewell}.
 */
final class Allegiance {
  /** A primary that is silent for this long is replaced. Its lease on reads is no longer. */
  static final long TIMEOUT_MILLIS = 400;

  /**
   * The same for one that is busy. Its keeper may only be waiting for a core, and a standby would
   * begin cold under the same load. See journal/bugs/busy-primary-stands-aside.md.
   */
  static final long BUSY_TIMEOUT_MILLIS = 1500;

  /** A primary counts as busy for this long after it has said so, or a beat of its came late. */
  static final long BUSY_MILLIS = 10_000;

  /** A voter leaves this long for the outcome before it calls an election of its own. */
  private static final long COUNT_MILLIS = 1000;

  /** Two standbys notice together, so the second gives the first this lead. */
  private static final long STAGGER_MILLIS = 60;

  /** Keepers ask each other twice a second. */
  private static final long IN_TOUCH_MILLIS = 2000;

  private static final long UNKNOWN = Long.MAX_VALUE;

  private final int self;
  private final LongSupplier clockMillis;
  private final Set<Integer> heardSinceStart = new HashSet<>();
  private final long[] inTouchUntil = new long[Shard.COPIES];
  private boolean knowsTerm;
  private long term;
  private long votedIn = UNKNOWN;
  private int primary = Standing.NOBODY;
  private @Nullable Reign reign;
  private int needs = Standing.NOBODY;
  private long promisedUntil;
  private long ledUntil;
  private long busyUntil;
  private long patientUntil;
  private boolean ready;
  private boolean whole;
  private @Nullable Farewell unconfirmed;
  private boolean gone;
  private boolean news;
  private long sampleToReach = UNKNOWN;
  private long positionToReach = UNKNOWN;

  /**
   * Begins as after a start.
   *
   * @param storedTerm the newest term in this copy's history
   */
  Allegiance(int self, long storedTerm, LongSupplier clockMillis) {
    this.self = self;
    this.term = storedTerm;
    this.clockMillis = clockMillis;
    ledUntil = busyUntil = patientUntil = clockMillis.getAsLong();
    Arrays.fill(inTouchUntil, ledUntil);
    // It may have made a promise just before it stopped.
    promisedUntil = ledUntil + TIMEOUT_MILLIS;
  }

  /** Call before all else. Keeping old promises is harmless whatever the disk is. */
  synchronized void resume(Farewell left) {
    unconfirmed = left;
    term = Math.max(term, left.term());
    needs = left.bound() ? left.heirs().get(0) : Standing.NOBODY;
  }

  /** The life that left this disk, for as long as a confirmation would count. */
  synchronized long leftBy() {
    return unconfirmed == null ? Lives.NONE : unconfirmed.life();
  }

  /**
   * That copy has met no life of this one since the one that left. In a later term, one that it has
   * not met may have voted.
   */
  synchronized void confirmedBy(Standing heir) {
    if (unconfirmed != null
        && unconfirmed.heirs().contains(heir.copy())
        && heir.term() <= unconfirmed.term()) {
      unconfirmed = null;
      knowsTerm = whole = true;
    }
  }

  /**
   * Promises nothing more, and gives what its next life can go on from.
   *
   * @param heir a copy that has just heard from this life
   */
  synchronized Optional<Farewell> leave(long life, int heir) {
    gone = true;
    boolean bound = needs != Standing.NOBODY;
    return whole && knowsTerm && (!bound || heir == needs)
        ? Optional.of(Farewell.of(life, List.of(heir), term, bound))
        : Optional.empty();
  }

  synchronized Standing standing() {
    boolean led = primary == self || clockMillis.getAsLong() < ledUntil;
    return new Standing(self, term, primary == self, led, ready, whole, needs);
  }

  /** Takes in another keeper's answer. Any election that this one forgot included one of them. */
  synchronized void learn(Standing other) {
    if (!knowsTerm || primary == self) {
      enter(other.term());
    }
    inTouchUntil[other.copy()] = clockMillis.getAsLong() + IN_TOUCH_MILLIS;
    heardSinceStart.add(other.copy());
    knowsTerm |= heardSinceStart.size() == Shard.COPIES - 1;
  }

  /** Whether it accepts the sender as the primary, and so extends its lease. */
  synchronized boolean hear(long beatTerm, Beat beat) {
    // The primary may be the heir of an earlier life, and so must have met this one.
    boolean told = beat.undisputed() && heardSinceStart.contains(beat.from());
    if (gone || beatTerm < term || !(knowsTerm || told)) {
      return false;
    }
    enter(beatTerm);
    long now = clockMillis.getAsLong();
    if (promisedUntil - now < TIMEOUT_MILLIS / 2) {
      excuse(beat.from());
    }
    knowsTerm = true;
    primary = beat.from();
    // While the third copy is in reach of this one, the two must stay free to choose.
    boolean hearsThird = now < inTouchUntil[Shard.COPIES - self - primary];
    needs = beat.alone() && (beat.undisputed() || !hearsThird) ? primary : Standing.NOBODY;
    promisedUntil = now + TIMEOUT_MILLIS;
    ledUntil = now + (now < busyUntil ? BUSY_TIMEOUT_MILLIS : TIMEOUT_MILLIS);
    // The next sample may have been under way before this copy started.
    sampleToReach = Math.min(sampleToReach, beat.sample() + 2);
    if (positionToReach == UNKNOWN && beat.sample() >= sampleToReach) {
      positionToReach = beat.flushed();
    }
    if (beat.reign() != null) {
      reign = beat.reign();
      announce();
    }
    return true;
  }

  /** That copy is busy, which counts from its next beat if it is the primary. */
  synchronized void excuse(int copy) {
    if (copy == primary) {
      busyUntil = clockMillis.getAsLong() + BUSY_MILLIS;
    }
  }

  /** The primary's connection has closed, so there is no need to wait for the timeout. */
  synchronized void lose(long beatTerm) {
    if (beatTerm == term) {
      ledUntil = Math.min(ledUntil, clockMillis.getAsLong());
      announce();
    }
  }

  /** The primary has given up its term, and no lease of that or an earlier one is left. */
  synchronized boolean release(long beatTerm) {
    if (beatTerm != term || primary == Standing.NOBODY) {
      return false;
    }
    promisedUntil = clockMillis.getAsLong();
    lose(beatTerm);
    return true;
  }

  /** Whether it agrees to a new term, and from now on follows no primary of an earlier one. */
  synchronized boolean vote(long proposed) {
    if (gone || proposed <= term || !ready || standing().led()) {
      return false;
    }
    enter(proposed);
    votedIn = proposed;
    knowsTerm = true;
    patientUntil = clockMillis.getAsLong() + COUNT_MILLIS;
    return true;
  }

  /** As {@link #vote}, for its own proposal, unless another's has come in between. */
  synchronized boolean propose(long proposed) {
    return wantsElection() && vote(proposed);
  }

  synchronized boolean wantsElection() {
    boolean second = primary != Standing.NOBODY && (primary + 1) % Shard.COPIES != self;
    long now = clockMillis.getAsLong();
    return ready
        && primary != self
        && now >= patientUntil
        && now >= ledUntil + (second ? STAGGER_MILLIS : 0);
  }

  /** Whether it takes the lead of a term in which this life voted, with the disk that it has. */
  synchronized boolean lead(long won) {
    if (won != term || won != votedIn || primary != Standing.NOBODY) {
      return false;
    }
    primary = self;
    needs = Standing.NOBODY;
    announce();
    return true;
  }

  synchronized boolean leads(long won) {
    return primary == self && won == term;
  }

  synchronized void resign(long won) {
    if (leads(won)) {
      forgetPrimary();
    }
  }

  private void forgetPrimary() {
    if (primary == self) {
      // Its lease may rest on the promise of a copy that the next election leaves out.
      promisedUntil = clockMillis.getAsLong() + TIMEOUT_MILLIS;
    }
    primary = Standing.NOBODY;
  }

  /** The primary to follow, unless it has been silent for so long. */
  synchronized @Nullable Reign reign(long silentMillis) {
    return clockMillis.getAsLong() < ledUntil + silentMillis ? reign : null;
  }

  synchronized long quietMillis() {
    return Math.max(0, promisedUntil - clockMillis.getAsLong());
  }

  synchronized void setReady(boolean now) {
    ready = now;
  }

  /** Its disk may have changed. */
  synchronized void doubtDisk() {
    whole = false;
    unconfirmed = null;
    sampleToReach = positionToReach = UNKNOWN;
  }

  /** An operator has said that its disk has not gone back, and that it need wait for nobody. */
  synchronized void takeOperatorsWord() {
    whole = true;
    needs = Standing.NOBODY;
  }

  /** It has been promoted, or has caught up. */
  synchronized void trustDisk() {
    whole = true;
  }

  /** Whether a position in a term's log covers all that this copy can have confirmed. */
  synchronized boolean isCaughtUp(long inTerm, long position) {
    return inTerm == term && position >= positionToReach;
  }

  /** Sleeps for at most so long, and less if there is news. */
  synchronized void awaitNews(long millis) throws InterruptedException {
    long end = clockMillis.getAsLong() + millis;
    for (long left = millis; !news && left > 0; left = end - clockMillis.getAsLong()) {
      wait(left);
    }
    news = false;
    long now = clockMillis.getAsLong();
    if (now - end > TIMEOUT_MILLIS / 2) {
      // It was this keeper that stood still, perhaps together with the primary's.
      patientUntil = Math.max(patientUntil, now + TIMEOUT_MILLIS);
    }
  }

  private synchronized void announce() {
    news = true;
    notifyAll();
  }

  private void enter(long newer) {
    if (newer > term) {
      term = newer;
      forgetPrimary();
      reign = null;
      sampleToReach = positionToReach = UNKNOWN;
      announce();
    }
  }
}
