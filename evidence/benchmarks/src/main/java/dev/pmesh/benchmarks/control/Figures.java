package dev.pmesh.benchmarks.control;

import com.google.common.math.Quantiles;
import com.google.errorprone.annotations.FormatMethod;
import java.lang.management.ManagementFactory;
import java.util.Collection;

/** How the control plane's benchmarks state their results. */
final class Figures {
  private Figures() {}

  static double millis(long fromNanos, long toNanos) {
    return (toNanos - fromNanos) / 1e6;
  }

  static double percentile(int index, Collection<Double> values) {
    return Quantiles.percentiles().index(index).compute(values);
  }

  static String spread(Collection<Double> millis) {
    return "p50 %.1f, p99 %.1f, max %.1f ms"
        .formatted(percentile(50, millis), percentile(99, millis), percentile(100, millis));
  }

  @FormatMethod
  static void print(String format, Object... values) {
    double load = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
    System.out.printf("%s  [machine load %.0f]%n", format.formatted(values), load);
  }
}
