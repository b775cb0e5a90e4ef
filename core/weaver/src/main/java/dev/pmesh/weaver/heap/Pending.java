package dev.pmesh.weaver.heap;

import org.jspecify.annotations.Nullable;

/** An {@link Effect} that waits for its call to return. It is copied with {@link Hooks}. */
public final class Pending {
  final Object effect;

  /** If it only reads: the way along which readable headers make it needless. */
  final @Nullable Stop unlessReadable;

  public Pending(Object effect, @Nullable Stop unlessReadable) {
    this.effect = effect;
    this.unlessReadable = unlessReadable;
  }
}
