package dev.pmesh.enforcer.exits;

import org.jspecify.annotations.Nullable;

/**
 * Says that what this thread writes to files and standard streams has been checked already. For
 * adapters, which close it on the same thread.
 */
public final class Pass implements AutoCloseable {
  private static final ThreadLocal<@Nullable Pass> CURRENT = new ThreadLocal<>();

  private final @Nullable HandOver handOver;
  private final boolean archives;
  private final @Nullable Pass enclosing = CURRENT.get();

  private Pass(@Nullable HandOver handOver, boolean archives) {
    this.archives = archives;
    this.handOver = handOver;
    CURRENT.set(this);
  }

  /** The writes are those of this hand-over. */
  public static Pass of(HandOver handOver) {
    return new Pass(handOver, false);
  }

  /** The writes hold nothing of the thread's zone, such as a notice of what was withheld. */
  public static Pass withoutData() {
    return new Pass(null, false);
  }

  /** The writes copy a log into its archive, which gets the label of what the thread has read. */
  public static Pass toArchive() {
    return new Pass(null, true);
  }

  public boolean archives() {
    return archives;
  }

  public static @Nullable Pass current() {
    return CURRENT.get();
  }

  /** Null if the writes need none. */
  public @Nullable HandOver handOver() {
    return handOver;
  }

  @Override
  public void close() {
    CURRENT.set(enclosing);
  }
}
