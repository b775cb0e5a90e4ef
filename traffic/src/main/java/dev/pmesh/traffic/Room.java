package dev.pmesh.traffic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rules of {@link Admission}, with times in nanoseconds. A kind of call is crowded once all its
 * answers are slow. The crowded kinds share as many places as they finish calls in a part of a
 * deadline, so that is how long a call takes.
 *
 * <p>An answer is slow only if it also takes longer than its kind needs with no crowd, as refusals
 * cannot make it quicker than that.
 *
 * <p>Slow answers with no surge of calls mostly mean that a store has hiccups, which refusals do
 * not cure. So it is then slow to act.
 */
final class Room {
  private static final int LEAST_PLACES = 32;
  private static final double MEMORY = MILLISECONDS.toNanos(250);
  private static final long TICK = MILLISECONDS.toNanos(10);

  /** With no sign of overload for so long, a kind is crowded no more. */
  private static final long CALM = MILLISECONDS.toNanos(1000);

  /** The part of a deadline for which a surge may pass for a burst. */
  private static final double BURST = 1 / 16.0;

  private static final double LONG_MEMORY = MILLISECONDS.toNanos(10_000);

  private enum Mood {
    STRICT(0.25, 250),
    PATIENT(0.4, 3000);

    /** The part of its deadline that a call should take. */
    final double aim;

    /** For how long none may be so quick. */
    final long grace;

    Mood(double aim, long graceMillis) {
      this.aim = aim;
      this.grace = MILLISECONDS.toNanos(graceMillis);
    }
  }

  private final List<Kind> kinds = new ArrayList<>();
  private final int mostOpen;
  private long lastTick;
  private Mood mood = Mood.PATIENT;
  private double recentRate;
  private double usualRate;

  /** The part of the long memory that lies before the start, and so says nothing. */
  private double unborn = 1;

  /** The share of the last calls of crowded kinds that were refused. */
  private double refused;

  /** The share of the last answers of crowded kinds that were not very quick. */
  private double strain;

  static final class Kind {
    private int open;
    private double places;
    private long lastQuick;
    private long lastRoomy;
    private long lastTrouble;
    private boolean crowded;

    /** How long an answer takes with no crowd, or 0 before the first such. */
    private double unhurried;

    private void learn(long took, boolean amongFew) {
      if (amongFew || took < unhurried) {
        unhurried += (took - unhurried) / (unhurried == 0 ? 1 : 8);
      }
    }

    /** Its rate of answers must not be forgotten before the next ones can have come. */
    private double memory() {
      return Math.max(MEMORY, 2 * unhurried);
    }
  }

  /** A call is among few if it would have got in under the tightest limit. */
  record Place(Kind kind, long allowed, long since, boolean amongFew) {}

  Room(int mostOpen, long now) {
    this.mostOpen = mostOpen;
    this.lastTick = now;
  }

  synchronized Kind newKind() {
    Kind kind = new Kind();
    kind.lastQuick = lastTick;
    kind.lastRoomy = lastTick;
    kinds.add(kind);
    return kind;
  }

  /** Null if there is no room for a call that may take so long. */
  synchronized @Nullable Place tryEnter(Kind kind, long allowed, long now) {
    forget(now);
    recentRate += 1 / MEMORY;
    usualRate += 1 / LONG_MEMORY;
    if (kind.open >= mostOpen) {
      kind.crowded = true;
      kind.lastTrouble = now;
      return null;
    }
    // A surge need not wait for slow answers, if more is open than a deadline has time for.
    // A burst on a quiet server looks the same until its calls have had some of their time.
    if (kind.crowded || !isSurging() || !isFull(any -> true, 1 / mood.aim, 8 * LEAST_PLACES)) {
      kind.lastRoomy = now;
    } else if (now - kind.lastRoomy > allowed * BURST) {
      kind.crowded = true;
      kind.lastTrouble = now;
    }
    boolean full = kind.crowded && isFull(one -> one.crowded, 1, LEAST_PLACES);
    refused += kind.crowded ? ((full ? 1 : 0) - refused) / 256 : 0;
    if (full) {
      // Overload slows all calls. If those that end are quick, the others hang on something else.
      if ((strain > 0.4 && refused > 0.1) || now - kind.lastQuick > CALM) {
        kind.lastTrouble = now;
      }
      return null;
    }
    boolean amongFew = !isFull(one -> one.crowded || one == kind, 0, LEAST_PLACES);
    kind.open++;
    return new Place(kind, Math.max(0, allowed), now, amongFew);
  }

  private boolean isSurging() {
    return recentRate * (1 - unborn) > 2 * usualRate;
  }

  private boolean isFull(Predicate<Kind> counted, double times, int least) {
    int open = 0;
    double places = 0;
    for (Kind kind : kinds) {
      if (counted.test(kind)) {
        open += kind.open;
        places += kind.places;
      }
    }
    return open >= Math.max(least, times * places);
  }

  synchronized void leave(Place place, boolean answered, long now) {
    forget(now);
    Kind kind = place.kind;
    kind.open--;
    long took = now - place.since;
    if (answered) {
      kind.learn(took, place.amongFew);
      double needed = Math.min(1.25 * kind.unhurried, (2 * kind.unhurried + place.allowed) / 3);
      double aim = Math.max(place.allowed * mood.aim, needed);
      boolean strained = took > Math.max(aim, kind.unhurried + needed) / 2;
      strain += kind.crowded ? ((strained ? 1 : 0) - strain) / 16 : 0;
      // A kind with little time to spare would else win its places back too slowly.
      kind.places += (strained ? aim : Math.max(aim, 2 * kind.unhurried)) / kind.memory();
      kind.lastQuick = took < aim ? now : kind.lastQuick;
    }
    if (!kind.crowded && took > place.allowed / 2 && now - kind.lastQuick > mood.grace) {
      kind.crowded = true;
      kind.lastTrouble = now;
    }
  }

  private void forget(long now) {
    if (now - lastTick >= TICK) {
      double kept = Math.exp((lastTick - now) / MEMORY);
      recentRate *= kept;
      double keptLong = Math.exp((lastTick - now) / LONG_MEMORY);
      usualRate *= keptLong;
      unborn *= keptLong;
      lastTick = now;
      boolean crowded = false;
      for (Kind kind : kinds) {
        // In a pause of its own process it has learnt nothing.
        kind.places *= Math.pow(Math.max(0.8, kept), MEMORY / kind.memory());
        kind.crowded &= now - kind.lastTrouble < CALM;
        crowded |= kind.crowded;
      }
      if (isSurging()) {
        mood = Mood.STRICT;
      } else if (!crowded) {
        mood = Mood.PATIENT;
      }
    }
  }
}
