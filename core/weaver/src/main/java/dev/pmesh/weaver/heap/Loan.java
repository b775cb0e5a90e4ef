package dev.pmesh.weaver.heap;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Objects;

/**
 * An array that a framework is given for one call. The framework may write to it by any means, so
 * it is compared with a copy afterwards.
 */
record Loan(Object array, Object before, Site site) implements Runnable {
  /**
   * A call that takes a part of a longer array counts as a write, or a loop would copy it often.
   */
  static final int MAX_SLICED = 1 << 14;

  /** Gives what to run after the call. */
  static Runnable of(Object array, boolean sliced, Site site) {
    Shown.show(array, site);
    int length = Array.getLength(array);
    if (sliced && length > MAX_SLICED) {
      return () -> Stamps.write(array, site);
    }
    Object copy = Array.newInstance(array.getClass().componentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    return new Loan(array, copy, site);
  }

  @Override
  public void run() {
    boolean same =
        array instanceof Object[] items
            ? Arrays.equals(items, (Object[]) before, (one, other) -> one == other ? 0 : 1)
            : Objects.deepEquals(array, before);
    if (!same) {
      Stamps.write(array, site);
    }
  }
}
