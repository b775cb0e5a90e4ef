package dev.pmesh.benchmarks.control;

import static com.google.common.base.Verify.verify;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/** An open-loop load of commits, as made by the first write of a label to a table. */
final class RegistryWrites implements AutoCloseable {
  private static final int EVERY_MILLIS = 50;

  private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService callers = Executors.newCachedThreadPool();
  private final AtomicLong slowestNanos = new AtomicLong();
  private final AtomicLong refused = new AtomicLong();
  private int sent;

  RegistryWrites(List<Registry> registries) {
    Runnable send =
        () -> {
          Registry registry = registries.get(sent++ % registries.size());
          callers.execute(() -> write(registry));
        };
    var unused = clock.scheduleAtFixedRate(send, 0, EVERY_MILLIS, MILLISECONDS);
  }

  private void write(Registry registry) {
    long start = System.nanoTime();
    try {
      verify(registry.raise("benchmark", Label.PUBLIC).equals(Label.PUBLIC));
    } catch (RefusedException e) {
      refused.incrementAndGet();
    }
    slowestNanos.accumulateAndGet(System.nanoTime() - start, Math::max);
  }

  /** The longest wait that has ended since the last call. */
  double takeSlowestMillis() {
    return Figures.millis(0, slowestNanos.getAndSet(0));
  }

  long refused() {
    return refused.get();
  }

  @Override
  public void close() {
    clock.shutdownNow();
    callers.shutdownNow();
  }
}
