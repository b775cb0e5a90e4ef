package dev.pmesh.weaver.heap;

import org.jspecify.annotations.Nullable;

/**
 * What a woven object's {@linkplain Shadows shadow} points to, as the fast paths see it. All that a
 * thread makes under one label share one. It is copied with {@link Hooks}.
 */
public final class Shadow {
  /** A {@link Shadows.Content}. */
  public final Object content;

  /** Whether it has no label for any field. */
  public final boolean blank;

  /** Whether it has a label only for the fields that the object lists as written. */
  public final boolean listed;

  /** The thread for which a read adds nothing. */
  public @Nullable Thread reader;

  /** The thread for which a write need only list its field. */
  public @Nullable Thread writer;

  /** By site: whether it is known not to be exempt. Null if the policy exempts nothing. */
  public boolean @Nullable [] liable;

  public Shadow(Object content, boolean blank, boolean listed) {
    this.content = content;
    this.blank = blank;
    this.listed = listed;
  }
}
