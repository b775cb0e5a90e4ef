package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.policy.Screen;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The members whose rows a statement is to see.
 *
 * <p>It lists some keys in order, and admits either those alone or all others.
 */
public final class Admitted {
  private final long[] listed;
  private final boolean others;

  /** The last screen that was seen to admit them all, and its choices at the time. */
  private @Nullable Screen screen;

  private @Nullable Object edition;

  /** All but some, whose keys are in order. */
  public Admitted(long[] refused) {
    this.listed = refused;
    this.others = true;
  }

  /** Those whom a screen admits: among some keys, or if these are null among all. */
  public Admitted(Screen screen, long @Nullable [] keys) {
    this.screen = screen;
    this.edition = screen.edition();
    this.others = keys == null && screen.admitsByDefault();
    this.listed =
        keys == null ? screen.exceptions() : Arrays.stream(keys).filter(screen::admits).toArray();
  }

  /** The places at which keys turn from admitted to left out, or back. */
  public long[] turns() {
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

  /** Whether a screen still admits them all. It looks once for each edition of the choices. */
  public boolean stillPass(Screen now) {
    Object newest = now.edition();
    if (now == screen && newest.equals(edition)) {
      return true;
    } else if (others
        ? !now.admitsByDefault()
            || Arrays.stream(now.exceptions()).anyMatch(key -> Arrays.binarySearch(listed, key) < 0)
        : !Arrays.stream(listed).allMatch(now::admits)) {
      return false;
    }
    screen = now;
    edition = newest;
    return true;
  }
}
