package dev.pmesh.tidewell.load;

import dev.pmesh.tidewell.plan.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Runs tasks on event loops when they are due. A loop gets them ahead of time, many at once, so
 * that each costs its timer and no second thread's wake-up.
 */
final class Timetable {
  private static final long AHEAD_MICROS = 200_000;
  private static final long BATCH_MICROS = 20_000;

  private record Entry(long due, int loop, Runnable task) {}

  private final RunClock clock;
  private final List<ScheduledExecutorService> loops;
  private final List<Entry> batch = new ArrayList<>();
  private final AtomicLong waiting = new AtomicLong();

  Timetable(RunClock clock, List<ScheduledExecutorService> loops) {
    this.clock = clock;
    this.loops = loops;
  }

  /** Adds a task that is due no earlier than the last. It waits while that is far off. */
  void add(long due, int loop, Runnable task) {
    if (batch.isEmpty() || due - batch.get(0).due() > BATCH_MICROS) {
      handOver();
      clock.sleepUntil(due - AHEAD_MICROS);
    }
    batch.add(new Entry(due, loop, task));
  }

  /** Returns when every task has run. */
  void finish() {
    handOver();
    while (waiting.get() > 0) {
      clock.sleep(0.01);
    }
  }

  private void handOver() {
    waiting.addAndGet(batch.size());
    batch.stream()
        .collect(Collectors.groupingBy(Entry::loop))
        .forEach((loop, entries) -> loops.get(loop).execute(() -> entries.forEach(this::schedule)));
    batch.clear();
  }

  private void schedule(Entry entry) {
    Runnable counted =
        () -> {
          try {
            entry.task().run();
          } finally {
            waiting.decrementAndGet();
          }
        };
    Future<?> unused =
        loops
            .get(entry.loop())
            .schedule(counted, entry.due() - clock.micros(), TimeUnit.MICROSECONDS);
  }
}
