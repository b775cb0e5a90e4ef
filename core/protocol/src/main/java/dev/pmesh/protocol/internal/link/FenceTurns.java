package dev.pmesh.protocol.internal.link;

import com.google.common.collect.TreeMultiset;
import io.grpc.Status;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * Lets many threads wait for editions to be fenced. One of them watches the oldest that any waits
 * for, so a stalled fence costs few calls. One that comes with a still older edition watches too,
 * since that may be fenced already.
 */
public final class FenceTurns {
  private static final long SPELL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MOST_WATCHES = 4;

  private final TreeMultiset<Long> awaited = TreeMultiset.create();
  private final NavigableSet<Long> watched = new TreeSet<>();
  private long fenced;

  /**
   * Editions are comparable only within a stretch of the roots' history, so each has its own turns.
   */
  public static final class ByStretch {
    private long stretch;
    private FenceTurns turns = new FenceTurns();

    public synchronized FenceTurns of(long wanted) {
      if (wanted != stretch) {
        stretch = wanted;
        turns = new FenceTurns();
      }
      return turns;
    }
  }

  private FenceTurns() {}

  /**
   * Waits for about a second, and says whether the edition is fenced.
   *
   * @param watch follows an edition for a while, and gives the newest that it saw fenced, or zero
   */
  public boolean await(long edition, LongUnaryOperator watch) {
    long end = System.nanoTime() + SPELL_NANOS;
    for (long oldest = takeTurn(edition, end); oldest != 0; oldest = takeTurn(edition, end)) {
      long reached = 0;
      try {
        reached = watch.applyAsLong(oldest);
      } finally {
        endTurn(oldest, reached);
      }
    }
    return fenced() >= edition;
  }

  /** The newest edition that any watch has seen fenced. */
  public synchronized long fenced() {
    return fenced;
  }

  /** The edition that the caller is to watch, or zero if its wait is over. */
  private synchronized long takeTurn(long edition, long end) {
    awaited.add(edition);
    try {
      while (fenced < edition && end - System.nanoTime() > 0) {
        if (watched.isEmpty() || (edition < watched.first() && watched.size() < MOST_WATCHES)) {
          long oldest = awaited.elementSet().tailSet(fenced, false).first();
          watched.add(oldest);
          return oldest;
        }
        TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
      }
      return 0;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Status.CANCELLED.withDescription("interrupted").asRuntimeException();
    } finally {
      awaited.remove(edition);
    }
  }

  private synchronized void endTurn(long edition, long reached) {
    fenced = Math.max(fenced, reached);
    watched.remove(edition);
    notifyAll();
  }
}
