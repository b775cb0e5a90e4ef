package dev.pmesh.grpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rules of {@link Admission}, with times in nanoseconds. A kind of call is crowded once all its
 * answers are slow. The crowded kinds share as many places as they finish calls in a quarter of a
 * deadline, so that is how long a call takes.
 */
final class Room {
  private static final int LEAST_PLACES = 32;
  private static final double MEMORY = MILLISECONDS.toNanos(250);
  private static final long TICK = MILLISECONDS.toNanos(10);

  /** With no sign of overload for so long, a kind is crowded no more. */
  private static final long CALM = MILLISECONDS.toNanos(1000);

  private final List<Kind> kinds = new ArrayList<>();
  private final int mostOpen;
  private long lastTick;

  /** The share of the last answers of crowded kinds that were not very quick. */
  private double strain;

  static final class Kind {
    private int open;
    private double places;
    private long lastQuick;
    private long lastTrouble;
    private boolean crowded;
  }

  record Place(Kind kind, long allowed, long since) {}

  Room(int mostOpen, long now) {
    this.mostOpen = mostOpen;
    this.lastTick = now;
  }

  synchronized Kind newKind() {
    Kind kind = new Kind();
    kind.lastQuick = lastTick;
    kinds.add(kind);
    return kind;
  }

  /** Null if there is no room for a call that may take so long. */
  synchronized @Nullable Place tryEnter(Kind kind, long allowed, long now) {
    forget(now);
    if (kind.open >= mostOpen) {
      kind.crowded = true;
      kind.lastTrouble = now;
      return null;
    }
    if (kind.crowded && isFull()) {
      // Overload slows all calls. If those that end are quick, the others hang on something else.
      if (strain > 0.4 || now - kind.lastQuick > CALM) {
        kind.lastTrouble = now;
      }
      return null;
    }
    kind.open++;
    return new Place(kind, Math.max(0, allowed), now);
  }

  private boolean isFull() {
    int open = 0;
    double places = 0;
    for (Kind kind : kinds) {
      if (kind.crowded) {
        open += kind.open;
        places += kind.places;
      }
    }
    return open >= Math.max(LEAST_PLACES, places);
  }

  synchronized void leave(Place place, boolean answered, long now) {
    forget(now);
    Kind kind = place.kind;
    kind.open--;
    long took = now - place.since;
    long aim = place.allowed / 4;
    if (answered) {
      strain += kind.crowded ? ((took > aim / 2 ? 1 : 0) - strain) / 16 : 0;
      kind.places += aim / MEMORY;
      kind.lastQuick = took < aim ? now : kind.lastQuick;
    }
    if (!kind.crowded && took > 2 * aim && now - kind.lastQuick > MEMORY) {
      kind.crowded = true;
      kind.lastTrouble = now;
    }
  }

  private void forget(long now) {
    if (now - lastTick >= TICK) {
      double kept = Math.exp((lastTick - now) / MEMORY);
      lastTick = now;
      for (Kind kind : kinds) {
        kind.places *= kept;
        kind.crowded &= now - kind.lastTrouble < CALM;
      }
    }
  }
}
