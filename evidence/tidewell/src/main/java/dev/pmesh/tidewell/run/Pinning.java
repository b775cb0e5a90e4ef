package dev.pmesh.tidewell.run;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the threads of each small instance on one core, where they find their caches warm and wake
 * each other without an interrupt. Compilers and the pool for computing may use any core.
 *
 * <p>It saves a sixth of the services' CPU. It is off by default because it needs Linux, and takes
 * the machine for its own: two runs that share one would pile their instances on the same cores.
 * Turn it on with {@code --pin} where a run has its machines to itself. See
 * journal/service-hand-offs.md.
 */
final class Pinning {
  private static final long EVERY_MILLIS = 2000;

  /** Spreads idle instances too, which may all get busy at once. */
  private static final double LEAST_LOAD = 0.06;

  private static final int MASK_WORDS = 16;
  private static final NativeLong MASK_BYTES = new NativeLong(MASK_WORDS * Long.BYTES);

  /** Linux's calls, which take a thread's id. */
  public interface Affinity extends Library {
    int sched_getaffinity(int thread, NativeLong bytes, long[] mask);

    int sched_setaffinity(int thread, NativeLong bytes, long[] mask);
  }

  /** One thread as it was last seen. */
  private record Seen(boolean homed, long cpuNanos) {}

  private final Affinity linux = Native.load("c", Affinity.class);
  private final List<Child> children;
  private final long[] anyCore = new long[MASK_WORDS];
  private final int[] cores;
  private final Map<Child, Double> loads = new HashMap<>();
  private Map<Child, Integer> homes = Map.of();
  private Map<Child, Map<Integer, Seen>> threads = Map.of();

  private Pinning(List<Child> children) {
    this.children = children;
    linux.sched_getaffinity(0, MASK_BYTES, anyCore);
    this.cores = BitSet.valueOf(anyCore).stream().toArray();
  }

  /** Follows the processes, also through restarts, for as long as this one lives. */
  static void start(List<Child> children) {
    Future<?> unused =
        Executors.newSingleThreadScheduledExecutor(
                new ThreadFactoryBuilder().setDaemon(true).build())
            .scheduleWithFixedDelay(
                new Pinning(children)::rebalance, 0, EVERY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void rebalance() {
    Map<Child, Map<Integer, Seen>> now = new HashMap<>();
    for (Child child : children) {
      Map<Integer, Seen> before = threads.getOrDefault(child, Map.of());
      Map<Integer, Seen> seen = look(child);
      long used = 0;
      for (var thread : seen.entrySet()) {
        Seen earlier = before.get(thread.getKey());
        used += earlier == null ? 0 : thread.getValue().cpuNanos() - earlier.cpuNanos();
      }
      double load = Math.max(LEAST_LOAD, used / (EVERY_MILLIS * 1e6));
      loads.merge(child, load, (old, fresh) -> (old + fresh) / 2);
      now.put(child, seen);
    }
    threads = now;
    homes = Homes.deal(loads, homes, cores.length);
    threads.forEach(
        (child, seen) -> {
          long[] home = mask(homes.get(child));
          seen.forEach(
              (id, thread) ->
                  linux.sched_setaffinity(id, MASK_BYTES, thread.homed() ? home : anyCore));
        });
  }

  private long[] mask(@Nullable Integer home) {
    if (home == null) {
      return anyCore;
    }
    BitSet one = new BitSet();
    one.set(cores[home]);
    return Arrays.copyOf(one.toLongArray(), MASK_WORDS);
  }

  private static Map<Integer, Seen> look(Child child) {
    Map<Integer, Seen> seen = new HashMap<>();
    try {
      for (Path thread : MoreFiles.listFiles(CompilerThreads.tasksOf(child.handle()))) {
        String name = Files.readString(thread.resolve("comm"));
        boolean homed = !CompilerThreads.isCompiler(name) && !name.startsWith("worker");
        seen.put(
            Integer.valueOf(thread.getFileName().toString()),
            new Seen(homed, homed ? CompilerThreads.cpuNanos(thread) : 0));
      }
    } catch (IOException endedMeanwhile) {
      // The next round sees what is left.
    }
    return seen;
  }
}
