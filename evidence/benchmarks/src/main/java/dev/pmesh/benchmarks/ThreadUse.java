package dev.pmesh.benchmarks;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The CPU time and context switches of some processes' living threads. Linux only. */
public final class ThreadUse {
  private record Use(String kind, long nanos, long switches) {
    Use plus(Use other, int sign) {
      return new Use(kind, nanos + sign * other.nanos, switches + sign * other.switches);
    }
  }

  private final Map<Path, Use> threads = new HashMap<>();

  private ThreadUse() {}

  public static ThreadUse of(List<ProcessHandle> processes) throws IOException {
    ThreadUse use = new ThreadUse();
    for (ProcessHandle process : processes) {
      try (DirectoryStream<Path> tasks =
          Files.newDirectoryStream(Path.of("/proc", "" + process.pid(), "task"))) {
        for (Path task : tasks) {
          use.add(task);
        }
      }
    }
    return use;
  }

  private void add(Path task) throws IOException {
    try {
      String kind = Files.readString(task.resolve("comm")).strip().replaceAll("[-#0-9]+$", "");
      String[] fields = Files.readString(task.resolve("schedstat")).strip().split(" ", -1);
      threads.put(task, new Use(kind, Long.parseLong(fields[0]), Long.parseLong(fields[2])));
    } catch (NoSuchFileException ended) {
      // It is left out, like any other thread that has ended.
    }
  }

  public ThreadUse since(ThreadUse before) {
    ThreadUse used = new ThreadUse();
    threads.forEach(
        (task, now) ->
            used.threads.put(
                task, now.plus(before.threads.getOrDefault(task, new Use("", 0, 0)), -1)));
    return used;
  }

  /** Prints the sum without the compilers, and each kind of thread that has over 1% of that. */
  public void print(String title, double divisor) {
    Map<String, Use> kinds = new TreeMap<>();
    threads.values().forEach(use -> kinds.merge(use.kind, use, (a, b) -> a.plus(b, 1)));
    Use sum =
        kinds.values().stream()
            .filter(use -> !use.kind.contains("Compiler"))
            .reduce(new Use(title + ", without compilers", 0, 0), (a, b) -> a.plus(b, 1));
    print("", sum, divisor);
    kinds.values().stream()
        .filter(use -> use.nanos > sum.nanos / 100)
        .forEach(use -> print("  ", use, divisor));
  }

  private static void print(String indent, Use use, double divisor) {
    System.out.printf(
        "%-44s %9.1f us %7.2f switches%n",
        indent + use.kind, (double) use.nanos / 1e3 / divisor, (double) use.switches / divisor);
  }
}
