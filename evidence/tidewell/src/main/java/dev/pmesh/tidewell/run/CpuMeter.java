package dev.pmesh.tidewell.run;

import dev.pmesh.stores.Child;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.report.Measures;
import dev.pmesh.tidewell.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.DoubleConsumer;
import java.util.stream.Stream;

/**
 * The CPU time of all of a machine's processes, by kind. It reads them every second, so one that is
 * killed takes at most a second's worth with it. The JIT compilers of all JVMs are a kind of their
 * own, which shows whether the warm-up was long enough.
 */
final class CpuMeter {
  private final Map<String, List<Child>> children;
  private final Map<ProcessHandle, Long> lastSeen = new HashMap<>();
  private final Map<ProcessHandle, CompilerThreads> compilers = new HashMap<>();
  private final Map<String, Long> totals = new HashMap<>();
  private final NavigableMap<Double, Map<String, Long>> readings = new TreeMap<>();
  private final NavigableMap<Double, Map<String, Long>> machine = new TreeMap<>();

  final ThreadMeter threads;

  CpuMeter(Map<String, List<Child>> childrenByKind) {
    this.threads = new ThreadMeter(childrenByKind);
    this.children = childrenByKind;
  }

  /** Measures until the run ends, and tells of each second at which it reads. */
  void follow(Workload workload, RunClock clock, long start, DoubleConsumer tick) {
    SortedSet<Double> times = new TreeSet<>(List.of(0.0, workload.duration()));
    workload.windows().values().forEach(span -> times.addAll(List.of(span.from(), span.to())));
    Set<Double> edges = Set.copyOf(times);
    for (double second = 0; second < workload.duration(); second++) {
      times.add(second);
    }
    for (double second : times.headSet(Math.nextUp(workload.duration()))) {
      clock.sleepUntil(start + RunClock.micros(second));
      machine.put(second, MachineLoad.read());
      children.forEach((kind, some) -> some.forEach(child -> read(kind, child)));
      readings.put(second, Map.copyOf(totals));
      if (edges.contains(second)) {
        threads.read(second);
      }
      tick.accept(second);
    }
  }

  /** Microseconds by kind. */
  Map<String, Long> during(Workload.Span span) {
    return growth(readings, span);
  }

  /** See {@link MachineLoad#read}. */
  Map<String, Long> machineDuring(Workload.Span span) {
    return growth(machine, span);
  }

  private static Map<String, Long> growth(
      NavigableMap<Double, Map<String, Long>> sums, Workload.Span span) {
    Map<String, Long> used = new HashMap<>(at(sums, span.to()));
    at(sums, span.from()).forEach((kind, before) -> used.merge(kind, -before, Long::sum));
    return used;
  }

  private static Map<String, Long> at(NavigableMap<Double, Map<String, Long>> sums, double second) {
    return Objects.requireNonNull(sums.floorEntry(second)).getValue();
  }

  static List<ProcessHandle> processes(String kind, Child child) {
    // Finding descendants means reading every process of the machine, and only databases have any.
    Stream<ProcessHandle> others =
        kind.equals("databases") ? child.handle().descendants() : Stream.of();
    return Stream.concat(Stream.of(child.handle()), others).toList();
  }

  private void read(String kind, Child child) {
    for (ProcessHandle process : processes(kind, child)) {
      process
          .info()
          .totalCpuDuration()
          .map(used -> used.toNanos() / 1000)
          .ifPresent(
              now -> {
                long before = Objects.requireNonNullElse(lastSeen.put(process, now), 0L);
                totals.merge(kind, now - before, Long::sum);
              });
    }
    long compiling = compilers.computeIfAbsent(child.handle(), CompilerThreads::new).takeMicros();
    totals.merge(kind, -compiling, Long::sum);
    totals.merge(Measures.Cpu.COMPILERS, compiling, Long::sum);
  }
}
