package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.policy.Admissions;
import dev.pmesh.policy.Screen;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The members whose rows a statement is to see, as the parameters that tell its server. */
public final class Admitted {
  /** The server's error, which few statements have a cause of their own for. See {@link Kind}. */
  public static final String UNCOUNTED = "2201G";

  /** The driver sends 12 bytes for each number, and a key takes two. */
  private static final int KEY_BYTES = 24;

  private static final int CHEAP_TO_PACK = 500_000;

  /** What the parameters are. The server finds a key among sorted numbers by a binary search. */
  public enum Kind {
    /** The keys at which members turn from admitted to left out, or back. */
    TURNS,
    /** The same, then a bit for each of the lowest keys, and then the last of those. */
    BITS,
    /**
     * Numbers of which so many are up to a key, modulo 3: none if a {@link Census} has not met her,
     * one if she is left out, and two if she is admitted. The first is an error, {@link
     * #UNCOUNTED}.
     */
    COUNTED
  }

  private final Kind kind;
  private final List<Object> parameters;
  private final Predicate<Screen> holdUnder;

  /** The last screen that was seen to admit them all, and its choices at the time. */
  private @Nullable Screen screen;

  private @Nullable Object edition;

  private Admitted(Kind kind, List<Object> parameters, Predicate<Screen> holdUnder) {
    this.kind = kind;
    this.parameters = parameters;
    this.holdUnder = holdUnder;
  }

  /** All but some, whose keys are in order. Each row of its result must be checked. */
  public static Admitted allBut(long[] refused) {
    return new Admitted(Kind.TURNS, List.of(turns(refused, true)), now -> false);
  }

  /** Those whom a screen admits among some keys, which are in order. */
  public static Admitted among(long[] keys, Screen screen) {
    Object edition = screen.edition();
    long[] admitted = Arrays.stream(keys).filter(screen::admits).toArray();
    return new Admitted(Kind.TURNS, List.of(turns(admitted, false)), allOf(admitted))
        .seen(screen, edition);
  }

  /** The same for the keys of a {@link Census}. */
  public static Admitted counted(long[] keys, Screen screen) {
    Object edition = screen.edition();
    long[] admitted = Arrays.stream(keys).filter(screen::admits).toArray();
    long[] steps = new long[3 * keys.length];
    int size = 0;
    int state = 0;
    for (int i = 0, next = 0; i < keys.length; i++) {
      boolean admits = next < admitted.length && admitted[next] == keys[i];
      next += admits ? 1 : 0;
      for (; state != (admits ? 2 : 1); state = (state + 1) % 3) {
        steps[size++] = keys[i];
      }
      boolean gap =
          keys[i] != Long.MAX_VALUE && (i + 1 == keys.length || keys[i + 1] != keys[i] + 1);
      for (; gap && state != 0; state = (state + 1) % 3) {
        steps[size++] = keys[i] + 1;
      }
    }
    return new Admitted(Kind.COUNTED, List.of(Arrays.copyOf(steps, size)), allOf(admitted))
        .seen(screen, edition);
  }

  /** All whom a screen admits. */
  public static Admitted all(Screen screen) {
    Object edition = screen.edition();
    Admissions all = screen.admissions();
    long[] turns = turns(all.otherExceptions(), all.admitsByDefault());
    byte[] bits = all.refusedBits();
    Admitted admitted =
        bits.length == 0
            ? new Admitted(Kind.TURNS, List.of(turns), all::holdUnder)
            : new Admitted(
                Kind.BITS,
                List.of(turns, bits, (long) Byte.SIZE * bits.length - 1),
                all::holdUnder);
    return admitted.seen(screen, edition);
  }

  /**
   * No less than {@link #bytesOfAll}. It spares a query of few rows the memory for many choices.
   */
  public static long mostBytesOfAll(Screen screen) {
    long exceptions = screen.mostExceptions();
    return exceptions <= CHEAP_TO_PACK ? bytesOfAll(screen) : KEY_BYTES * exceptions;
  }

  /** About what {@link #all} sends, in bytes. */
  public static long bytesOfAll(Screen screen) {
    Admissions all = screen.admissions();
    return all.refusedBits().length + (long) KEY_BYTES * all.otherExceptions().length;
  }

  private static Predicate<Screen> allOf(long[] admitted) {
    return now -> Arrays.stream(admitted).allMatch(now::admits);
  }

  private Admitted seen(Screen by, Object under) {
    screen = by;
    edition = under;
    return this;
  }

  /** For some keys in order, and whether all others are the ones that are admitted. */
  private static long[] turns(long[] listed, boolean others) {
    long[] turns = new long[2 * listed.length + 1];
    int size = 0;
    if (!others) {
      turns[size++] = Long.MIN_VALUE;
    }
    for (long member : listed) {
      if (size > 0 && turns[size - 1] == member) {
        size--;
      } else {
        turns[size++] = member;
      }
      if (member != Long.MAX_VALUE) {
        turns[size++] = member + 1;
      }
    }
    return Arrays.copyOf(turns, size);
  }

  public Kind kind() {
    return kind;
  }

  public List<Object> parameters() {
    return parameters;
  }

  /** Whether a screen still admits them all. It looks once for each edition of the choices. */
  public boolean stillPass(Screen now) {
    Object newest = now.edition();
    if (now != screen || !newest.equals(edition)) {
      if (!holdUnder.test(now)) {
        return false;
      }
      screen = now;
      edition = newest;
    }
    return true;
  }
}
