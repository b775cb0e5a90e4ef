package dev.pmesh.tidewell.meter;

import dev.pmesh.tidewell.workload.Workload.Span;
import java.util.EnumMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** The live counts and waits of one span of the run. */
final class Window {
  final Span span;
  private final int digits;
  private final long[] counts = new long[Count.values().length];
  private final Map<Wait, Histogram> waits = new EnumMap<>(Wait.class);
  private Figures saved = Figures.NONE;
  private boolean changed;

  Window(Span span, int digits) {
    this.span = span;
    this.digits = digits;
  }

  @SuppressWarnings("EnumOrdinal") // An index into this process's memory only.
  synchronized void add(Count count, long amount) {
    counts[count.ordinal()] += amount;
    changed = true;
  }

  synchronized void add(Wait wait, long micros) {
    waits.computeIfAbsent(wait, unused -> new Histogram(digits)).recordValue(Math.max(0, micros));
    changed = true;
  }

  synchronized Figures figures() {
    if (changed) {
      Map<Count, Long> counted = new EnumMap<>(Count.class);
      Count[] kinds = Count.values();
      for (int i = 0; i < kinds.length; i++) {
        if (counts[i] != 0) {
          counted.put(kinds[i], counts[i]);
        }
      }
      Map<Wait, byte[]> timed = new EnumMap<>(Wait.class);
      waits.forEach((wait, histogram) -> timed.put(wait, Figures.encode(histogram)));
      saved = new Figures(counted, timed);
      changed = false;
    }
    return saved;
  }
}
