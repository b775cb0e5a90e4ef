package dev.pmesh.weaver.heap;

import org.jspecify.annotations.Nullable;

/**
 * One object on a {@link Route}, as {@link Backing} sees its class. It is copied with {@link
 * Hooks}.
 */
public final class Stop {
  final Class<?> type;

  /** The field with what it wraps, or less than zero. */
  final long link;

  /** What that field led to when the route was made. */
  final @Nullable Stop next;

  /** The fields with arrays that are read with it, if it has any. */
  final long @Nullable [] arrays;

  /** Whether a write stamps it too, though it wraps another. */
  final boolean stamped;

  /** The field that is zero while it is empty, if it may then lose its stamp. Else less than 0. */
  final long size;

  final boolean hasKeys;

  public Stop(
      Class<?> type,
      long link,
      @Nullable Stop next,
      long[] arrays,
      boolean stamped,
      long size,
      boolean hasKeys) {
    this.type = type;
    this.link = link;
    this.next = next;
    this.arrays = arrays.length == 0 ? null : arrays;
    this.stamped = stamped;
    this.size = size;
    this.hasKeys = hasKeys;
  }
}
