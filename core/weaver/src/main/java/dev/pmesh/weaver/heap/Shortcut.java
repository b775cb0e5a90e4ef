package dev.pmesh.weaver.heap;

import org.jspecify.annotations.Nullable;

/**
 * How an {@link Effect} can be told from its receiver's headers. Where they cannot tell, the effect
 * runs as ever.
 *
 * @param start what the headers must show before the call
 * @param rest what is then left for after the call
 * @param onlyReads whether that only reads the receiver
 */
record Shortcut(int start, Backing backing, @Nullable Effect rest, boolean onlyReads) {
  static final int NEVER = 0;

  // Bits: that this thread has read each stamp, and that each has its label or can be given it.
  static final int READ = 1;
  static final int STAMPED = 2;

  static Shortcut reading(Backing backing, Effect effect) {
    return new Shortcut(READ, backing, effect, true);
  }
}
