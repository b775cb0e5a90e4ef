package dev.pmesh.simulation.world;

import static dev.pmesh.simulation.world.World.MILLI;
import static dev.pmesh.simulation.world.World.SECOND;

import java.util.List;
import java.util.function.Supplier;

/** One process, with its host's clocks. It does nothing while it is frozen, or once it is dead. */
public abstract class Node {
  /** Two clocks then differ by just under the 1% that leases allow for. */
  private static final long MAX_DRIFT_PPM = 4_900;

  protected final World world;
  protected final Network network;
  private final String address;
  private final long driftPpm;
  private long monotonicOffset;
  private long wallOffset;
  private long frozenUntil;
  private long suspendedUntil;
  private long stalledUntil;
  private long diedAt = Long.MAX_VALUE;

  protected Node(Network network, String address) {
    this.world = network.world();
    this.network = network;
    this.address = address;
    driftPpm = world.pick(List.of(-MAX_DRIFT_PPM, 0L, MAX_DRIFT_PPM));
    // nanoTime may start anywhere, also just before it overflows.
    monotonicOffset =
        world.chance(0.3)
            ? Long.MAX_VALUE - world.between(0, 30 * SECOND)
            : world.random().nextLong();
    wallOffset = 1_800_000_000 * SECOND + world.between(0, SECOND);
  }

  /** Called once, when the process starts. */
  protected abstract void start();

  public final String address() {
    return address;
  }

  public final boolean alive() {
    return diedAt == Long.MAX_VALUE;
  }

  public final boolean suspended() {
    return world.now() < suspendedUntil;
  }

  public final void kill() {
    diedAt = Math.min(diedAt, world.now());
  }

  /**
   * The monotonic clock. The process may be paused just before the reading, in the middle of a
   * step. The rest of that step then happens in the future, which is when its messages leave.
   */
  public final long nanos() {
    if (network.stalls()) {
      stalledUntil = localTime() + network.faultLength();
      frozenUntil = Math.max(frozenUntil, stalledUntil);
      mark(Mark.PAUSE_INSIDE_A_STEP);
    }
    return monotonicOffset + ticks(localTime());
  }

  /** The clock that nobody sets, and that goes on in a suspension. */
  public final long bootNanos() {
    return ticks(localTime());
  }

  public final long millis() {
    return (wallOffset + ticks(localTime())) / MILLI;
  }

  public final void after(long delay, Runnable task) {
    world.at(localTime() + delay, () -> run(task));
  }

  /** Repeats a task at uneven intervals of about this length. */
  public final void every(long period, Runnable task) {
    after(
        world.between(period / 2, period * 3 / 2),
        () -> {
          task.run();
          every(period, task);
        });
  }

  public final void mark(Mark mark) {
    world.mark(address, mark);
  }

  public final void log(Supplier<String> what) {
    world.log(address, what);
  }

  /** What piles up during a freeze runs in any order afterwards. */
  final void run(Runnable task) {
    if (alive() && frozen()) {
      world.at(frozenUntil + world.between(0, MILLI), () -> run(task));
    } else if (alive()) {
      task.run();
    }
  }

  public final boolean frozen() {
    return world.now() < frozenUntil;
  }

  final boolean livedAt(long time) {
    return time <= diedAt;
  }

  final long localTime() {
    return Math.max(world.now(), stalledUntil);
  }

  public final void pause(long nanos) {
    frozenUntil = world.now() + nanos;
    mark(Mark.PAUSE);
  }

  /** The monotonic clock stands still, and the wall clock goes on. */
  final void suspend(long nanos) {
    suspendedUntil = world.now() + nanos;
    frozenUntil = suspendedUntil;
    monotonicOffset -= ticks(nanos);
    mark(Mark.SUSPENSION);
  }

  /** A suspension that the wall clock does not show. Sleeping and waking take a moment. */
  final void suspendAndStepBack(long nanos) {
    suspend(nanos);
    stepWallClock(-ticks(nanos));
    suspendedUntil += 2 * MILLI;
    frozenUntil = suspendedUntil;
  }

  protected void stepWallClock(long nanos) {
    wallOffset += nanos;
    mark(Mark.WALL_CLOCK_STEP);
  }

  private long ticks(long nanos) {
    return nanos + nanos * driftPpm / 1_000_000;
  }
}
