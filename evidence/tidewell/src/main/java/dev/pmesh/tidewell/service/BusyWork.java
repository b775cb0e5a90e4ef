package dev.pmesh.tidewell.service;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** Stands in for a service's own computing. */
final class BusyWork {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private BusyWork() {}

  /**
   * Counts the thread's CPU time, so that the cost is the same on a busy machine and an idle one.
   */
  static void spend(int micros) {
    long end = micros == 0 ? 0 : THREADS.getCurrentThreadCpuTime() + micros * 1000L;
    while (micros > 0 && THREADS.getCurrentThreadCpuTime() < end) {
      Thread.onSpinWait();
    }
  }
}
