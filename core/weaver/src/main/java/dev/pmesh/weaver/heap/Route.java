package dev.pmesh.weaver.heap;

import org.jspecify.annotations.Nullable;

/**
 * What a call's site knows of one class of receiver: its effect, and the headers that tell when
 * that would change nothing. It is copied with {@link Hooks}.
 */
public final class Route {
  final Class<?> type;
  final Stop first;

  /** One of {@link Shortcut}'s starts. */
  final int start;

  /** Null if the call has no effect. */
  final @Nullable Pending whole;

  /** What is left once the headers have let the call begin, if the last one's cannot tell. */
  final @Nullable Pending rest;

  /** Whether the last header is to be read again after the call. */
  final boolean readsAgain;

  /** For the site's next class. */
  final @Nullable Route other;

  public Route(
      Stop first,
      int start,
      @Nullable Pending whole,
      @Nullable Pending rest,
      boolean readsAgain,
      @Nullable Route other) {
    this.type = first.type;
    this.first = first;
    this.start = start;
    this.whole = whole;
    this.rest = rest;
    this.readsAgain = readsAgain;
    this.other = other;
  }
}
