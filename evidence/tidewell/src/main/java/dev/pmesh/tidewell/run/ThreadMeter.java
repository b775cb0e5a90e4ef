package dev.pmesh.tidewell.run;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import dev.pmesh.stores.Child;
import dev.pmesh.tidewell.report.Usage.Threads;
import dev.pmesh.tidewell.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * How long the threads of a machine's processes ran and waited for a core, from Linux's /proc. It
 * reads only at the edges of windows, so a thread that ends loses what it did since the last one.
 */
final class ThreadMeter {
  private static final Pattern NUMBERING = Pattern.compile("[-_#.| ]*\\d+[-_#. ]*|[-_#.| ]+$");

  private static final Pattern ID = Pattern.compile("[0-9a-f]{8}");

  private final Map<String, List<Child>> children;
  private final NavigableMap<Double, Map<String, Threads>> upTo = new TreeMap<>();
  private Map<Path, Threads> last = Map.of();

  ThreadMeter(Map<String, List<Child>> childrenByKind) {
    this.children = childrenByKind;
  }

  void read(double second) {
    Map<Path, Threads> now = new HashMap<>();
    Map<String, Threads> since = new HashMap<>();
    children.forEach(
        (kind, some) ->
            some.stream()
                .flatMap(child -> CpuMeter.processes(kind, child).stream())
                .flatMap(process -> threadsOf(process).stream())
                .forEach(thread -> read(kind, thread, now, since)));
    last = now;
    upTo.put(second, since);
  }

  private void read(String kind, Path thread, Map<Path, Threads> now, Map<String, Threads> since) {
    try {
      long[] sums =
          Splitter.on(' ')
              .trimResults()
              .splitToStream(Files.readString(thread.resolve("schedstat")))
              .mapToLong(Long::parseLong)
              .toArray();
      String own = Files.readString(thread.resolve("comm")).strip();
      String name =
          CompilerThreads.isCompiler(own)
              ? "compilers"
              : NUMBERING.matcher(own).replaceAll(" ").strip();
      // Ratis names its threads by ids.
      name = ID.matcher(own).lookingAt() ? "raft" : name;
      now.put(thread, new Threads(1, sums[0], sums[1], sums[2]));
      Threads before = last.getOrDefault(thread, new Threads(0, 0, 0, 0));
      since.merge(
          kind + ": " + name,
          new Threads(
              1,
              sums[0] - before.runningNanos(),
              sums[1] - before.waitingNanos(),
              sums[2] - before.turns()),
          Threads::plus);
    } catch (IOException e) {
      LoggerFactory.getLogger(ThreadMeter.class).trace("{} has ended", thread, e);
    }
  }

  private static List<Path> threadsOf(ProcessHandle process) {
    try {
      return MoreFiles.listFiles(CompilerThreads.tasksOf(process));
    } catch (IOException endedOrNotLinux) {
      return List.of();
    }
  }

  /** The counts of threads are those at the span's end. */
  Map<String, Threads> during(Workload.Span span) {
    Map<String, Threads> sums = new TreeMap<>();
    for (var reading : upTo.subMap(span.from(), false, span.to(), true).values()) {
      sums.replaceAll((name, t) -> new Threads(0, t.runningNanos(), t.waitingNanos(), t.turns()));
      reading.forEach((name, threads) -> sums.merge(name, threads, Threads::plus));
    }
    return sums;
  }
}
