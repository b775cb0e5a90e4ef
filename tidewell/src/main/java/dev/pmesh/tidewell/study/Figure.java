package dev.pmesh.tidewell.study;

import dev.pmesh.tidewell.report.Measures;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** One number by which two sides are compared. */
record Figure(String name, ToDoubleFunction<Measures> value) {
  static final String SAME_WORK = "work: ";

  static final List<Figure> OF_THE_TAX =
      List.of(
          new Figure("p99 wait, ms (the tax)", m -> m.requests().p99Ms()),
          new Figure("p50 wait, ms", m -> m.requests().p50Ms()),
          // The baseline blocks nothing, so its audited requests are only those that declassify.
          new Figure("p99 of audited requests, ms", m -> m.requests().auditedP99Ms()),
          new Figure("emit to sink p99, ms", m -> m.events().p99Ms()),
          new Figure("CPU a request, us", m -> m.requests().cpuUs()),
          new Figure("CPU an event, us", m -> m.events().cpuUs()),
          new Figure("compilers' share of CPU, %", m -> 100 * m.cpu().compilersShare()),
          new Figure("recorder's share of CPU, %", m -> 100 * m.cpu().recorderShare()),
          new Figure(SAME_WORK + "calls", m -> (double) m.work().calls()),
          new Figure(
              SAME_WORK + "rows", m -> (double) (m.work().rowsRead() + m.work().rowsWritten())),
          new Figure(SAME_WORK + "events emitted", m -> (double) m.events().emitted()),
          new Figure(SAME_WORK + "events consumed", m -> (double) m.events().consumed()));

  /** Where a request waits. */
  static final List<Figure> OF_STEPS =
      List.of(
          new Figure("emit p50, ms", m -> m.stores().emit().p50Ms()),
          new Figure("emit p99, ms", m -> m.stores().emit().p99Ms()),
          new Figure("read p50, ms", m -> m.stores().read().p50Ms()),
          new Figure("read p99, ms", m -> m.stores().read().p99Ms()),
          new Figure("write p50, ms", m -> m.stores().write().p50Ms()),
          new Figure("write p99, ms", m -> m.stores().write().p99Ms()),
          new Figure("audit p50, ms", m -> m.stores().audit().p50Ms()),
          new Figure("audit p99, ms", m -> m.stores().audit().p99Ms()),
          new Figure("hop p50, ms", m -> m.hop().p50Ms()),
          new Figure("hop p99, ms", m -> m.hop().p99Ms()),
          new Figure("idle cores, %", m -> 100 * m.load().idle()),
          new Figure("withheld by the host, %", m -> 100 * m.load().withheld()));

  /** The CPU of one kind of process, for each request. */
  static Figure cpuOf(String kind) {
    return new Figure(
        "CPU of " + kind + ", us",
        m -> 1e6 * m.cpu().seconds().getOrDefault(kind, 0.0) / Math.max(1, m.requests().offered()));
  }
}
