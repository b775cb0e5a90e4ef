package dev.pmesh.enforcer.internal.deadlines;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.protocol.internal.link.Chores;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;

/**
 * Repeats a task for as long as there is work for it, and then sleeps until there is more. A
 * wake-up costs tens of microseconds, and most processes of a fleet have no exit open at most
 * times.
 */
public final class Rounds implements Runnable {
  private enum State {
    ASLEEP,
    QUIET,
    WANTED
  }

  private final Duration between;
  private final Runnable round;
  private final AtomicReference<State> state = new AtomicReference<>(State.ASLEEP);
  private final Semaphore wakeUps = new Semaphore(0);
  private boolean remains;

  /** Takes a task that says whether work remains. It does if the task throws. */
  public Rounds(Duration between, BooleanSupplier round) {
    this.between = between;
    this.round = Chores.lasting("Watching the open exits", () -> remains = round.getAsBoolean());
  }

  /** Has another round begin within one pause. Call it after adding the work. */
  public void want() {
    if (state.get() != State.WANTED && state.getAndSet(State.WANTED) == State.ASLEEP) {
      wakeUps.release();
    }
  }

  @Override
  public void run() {
    while (true) {
      wakeUps.acquireUninterruptibly();
      boolean wanted;
      do {
        Uninterruptibles.sleepUninterruptibly(between);
        // Staying up after a round that was wanted spares a busy process the signal to wake.
        wanted = state.getAndSet(State.QUIET) == State.WANTED;
        remains = true;
        round.run();
        wanted |= remains;
      } while (wanted || !state.compareAndSet(State.QUIET, State.ASLEEP));
    }
  }
}
