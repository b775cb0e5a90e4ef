package dev.pmesh.weaver.heap;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An argument that code with no barriers may write to. It is stamped when the call has returned or
 * thrown, since the call may raise its zone before it writes.
 *
 * @param before a copy of an array, to tell whether it was written. Null if it counts as written
 * @param others the loans of the same call
 * @param open what stamps the argument meanwhile, if other threads may be reading it
 */
record Loan(
    Object argument,
    @Nullable Object before,
    Site site,
    @Nullable Loan others,
    @Nullable OpenWrite open)
    implements Runnable {
  // The terms: an array that a framework is given whole or in part, or what a call is known to
  // fill.
  static final int WHOLE = 0;
  static final int IN_PART = 1;
  static final int TO_WRITE = 2;

  /**
   * A call that takes a part of a longer array counts as a write, or a loop would copy it often.
   */
  static final int MAX_SLICED = 1 << 14;

  /** Gives what to run after the call. */
  static Loan of(Object argument, int terms, Site site, @Nullable Loan others) {
    if (argument.getClass().isArray() && Array.getLength(argument) == 0) {
      return new Loan(
          argument, argument, site, others, null); // All code may share it, for toArray.
    }
    if (terms == TO_WRITE) {
      OpenWrite open = OpenWrite.begin(argument, site);
      Backing.writeThrough(argument, site);
      return new Loan(argument, null, site, others, open);
    }
    Shown.show(argument, site);
    int length = Array.getLength(argument);
    if (terms == IN_PART && length > MAX_SLICED) {
      return new Loan(argument, null, site, others, null);
    }
    Object copy = Array.newInstance(argument.getClass().componentType(), length);
    System.arraycopy(argument, 0, copy, 0, length);
    return new Loan(argument, copy, site, others, null);
  }

  @Override
  public void run() {
    if (before == null || !isAs(before)) {
      Backing.writeThrough(argument, site);
    }
    if (open != null) {
      open.end();
    }
    if (others != null) {
      others.run();
    }
  }

  private boolean isAs(Object copy) {
    return argument instanceof Object[] items
        ? Arrays.equals(items, (Object[]) copy, (one, other) -> one == other ? 0 : 1)
        : Objects.deepEquals(argument, copy);
  }
}
