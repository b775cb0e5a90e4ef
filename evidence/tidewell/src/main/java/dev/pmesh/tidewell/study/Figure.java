package dev.pmesh.tidewell.study;

import dev.pmesh.tidewell.report.Measures;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** One number by which two sides are compared. */
record Figure(String name, ToDoubleFunction<Pool> value) {
  static final String SAME_WORK = "work: ";

  static final List<Figure> OF_THE_TAX =
      List.of(
          measured("p99 wait, ms (the tax)", m -> m.requests().p99Ms()),
          measured("p50 wait, ms", m -> m.requests().p50Ms()),
          // The baseline blocks nothing, so its audited requests are only those that declassify.
          measured("p99 of audited requests, ms", m -> m.requests().auditedP99Ms()),
          measured("emit to sink p99, ms", m -> m.events().p99Ms()),
          new Figure("CPU a request, us", p -> p.microsARequest(p.cpu())),
          new Figure(
              "CPU an event, us",
              p -> 1e6 * p.cpu() / Math.max(1, p.measures().events().emitted())),
          measured("CPU in its own turns, us", m -> m.requests().cpuUs()),
          new Figure("CPU at rest, us", p -> p.microsARequest(p.cpuAtRest())),
          measured("compilers' share of CPU, %", m -> 100 * m.cpu().compilersShare()),
          measured("recorder's share of CPU, %", m -> 100 * m.cpu().recorderShare()),
          measured(SAME_WORK + "calls", m -> (double) m.work().calls()),
          measured(
              SAME_WORK + "rows", m -> (double) (m.work().rowsRead() + m.work().rowsWritten())),
          measured(SAME_WORK + "events emitted", m -> (double) m.events().emitted()),
          measured(SAME_WORK + "events consumed", m -> (double) m.events().consumed()));

  /** Where a request waits. */
  static final List<Figure> OF_STEPS =
      List.of(
          measured("emit p50, ms", m -> m.stores().emit().p50Ms()),
          measured("emit p99, ms", m -> m.stores().emit().p99Ms()),
          measured("read p50, ms", m -> m.stores().read().p50Ms()),
          measured("read p99, ms", m -> m.stores().read().p99Ms()),
          measured("write p50, ms", m -> m.stores().write().p50Ms()),
          measured("write p99, ms", m -> m.stores().write().p99Ms()),
          measured("audit p50, ms", m -> m.stores().audit().p50Ms()),
          measured("audit p99, ms", m -> m.stores().audit().p99Ms()),
          measured("hop p50, ms", m -> m.hop().p50Ms()),
          measured("hop p99, ms", m -> m.hop().p99Ms()),
          measured("idle cores, %", m -> 100 * m.load().idle()),
          measured("withheld by the host, %", m -> 100 * m.load().withheld()));

  /** The CPU of one kind of process, for each request. */
  static Figure cpuOf(String kind) {
    return new Figure("CPU of " + kind + ", us", p -> p.microsARequest(p.cpu(kind)));
  }

  static Figure measured(String name, ToDoubleFunction<Measures> value) {
    return new Figure(name, pool -> value.applyAsDouble(pool.measures()));
  }
}
