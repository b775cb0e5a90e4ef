package dev.pmesh.enforcer.internal.carry;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a thread in no zone does with the awaited items that it has taken. It is over when the
 * thread has entered a zone or handed work on and then comes back for more, or when its task ends.
 * One that comes back sooner is gathering a batch.
 */
public final class Turn {
  private static final Map<Thread, Turn> OF_NEW_THREADS = new MapMaker().weakKeys().makeMap();
  private static final ThreadLocal<@Nullable Turn> CURRENT =
      ThreadLocal.withInitial(() -> OF_NEW_THREADS.remove(Thread.currentThread()));

  /** Until then, no thread needs a look. */
  private static volatile boolean any;

  /** Null for a task that a turn has handed on, which its errand stands for. */
  private final @Nullable Thread taker;

  private final @Nullable Turn interrupted;
  private final Set<Shelf> sources = new HashSet<>(2);
  private Errand.@Nullable Sender sender;
  private boolean worked;
  private volatile boolean over;

  private Turn(@Nullable Thread taker, @Nullable Turn interrupted, Errand.@Nullable Sender sender) {
    this.taker = taker;
    this.interrupted = interrupted;
    this.sender = sender;
  }

  /** Begins this thread's, and gives the one who hears of its zones and tasks. */
  public static <S extends Errand.Sender> S begin(Function<Turn, S> waiter) {
    any = true;
    Turn turn = new Turn(Thread.currentThread(), CURRENT.get(), null);
    S sender = waiter.apply(turn);
    turn.sender = sender;
    CURRENT.set(turn);
    return sender;
  }

  private static @Nullable Turn current() {
    Turn turn = any ? CURRENT.get() : null;
    return turn == null || Custody.peekZone() != null ? null : turn;
  }

  /** Who waits for what this thread does in no zone. */
  public static Errand.@Nullable Sender sender() {
    Turn turn = current();
    return turn == null ? null : turn.sender;
  }

  /** As {@link #sender}, when the thread enters a zone or hands work on. */
  static Errand.@Nullable Sender works() {
    Turn turn = current();
    if (turn == null) {
      return null;
    }
    turn.worked = true;
    return turn.sender;
  }

  static void took(Shelf source) {
    Turn turn = current();
    if (turn != null) {
      turn.sources.add(source);
      turn.worked = false;
    }
  }

  /** This thread asks a queue for an item. */
  public static void comesBackTo(Shelf source) {
    Turn turn = current();
    if (turn != null && turn.worked && turn.sources.contains(source)) {
      end();
    }
  }

  /** This thread's task is over. */
  public static void end() {
    Turn turn = current();
    if (turn != null && turn.taker != null) {
      turn.over = true;
      CURRENT.set(turn.interrupted);
    }
  }

  /** This thread runs what a turn has handed on, until {@link #endTask}. */
  public static void beginTask(Errand.Sender sender) {
    CURRENT.set(new Turn(null, CURRENT.get(), sender));
  }

  public static void endTask() {
    Turn turn = CURRENT.get();
    CURRENT.set(turn == null ? null : turn.interrupted);
  }

  static void bequeath(Thread thread, Errand.Sender sender) {
    OF_NEW_THREADS.put(thread, new Turn(null, null, sender));
  }

  /** For a thread that has ended, perhaps without a look at what it was left. */
  static void forget(Thread thread) {
    OF_NEW_THREADS.remove(thread);
  }

  public boolean isOver() {
    return over || (taker != null && !taker.isAlive());
  }
}
