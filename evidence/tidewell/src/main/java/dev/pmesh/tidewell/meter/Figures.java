package dev.pmesh.tidewell.meter;

import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The counts and waits of one window, in a form that is stored and merged. */
public record Figures(Map<Count, Long> counts, Map<Wait, byte[]> waits) {
  public static final Figures NONE = new Figures(Map.of(), Map.of());

  public long count(Count count) {
    return counts.getOrDefault(count, 0L);
  }

  public Histogram histogram(Wait wait) {
    byte[] encoded = waits.get(wait);
    return encoded == null ? new Histogram(3) : decode(encoded);
  }

  public static Figures sum(List<Figures> parts) {
    Map<Count, Long> counts = new HashMap<>();
    Map<Wait, Histogram> waits = new HashMap<>();
    for (Figures part : parts) {
      part.counts.forEach((count, value) -> counts.merge(count, value, Long::sum));
      part.waits.forEach(
          (wait, encoded) ->
              waits.merge(
                  wait,
                  decode(encoded),
                  (sum, more) -> {
                    sum.add(more);
                    return sum;
                  }));
    }
    return new Figures(counts, Map.copyOf(Maps.transformValues(waits, Figures::encode)));
  }

  static byte[] encode(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(buffer);
    return Arrays.copyOf(buffer.array(), length);
  }

  private static Histogram decode(byte[] encoded) {
    try {
      Histogram histogram = Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0);
      histogram.setAutoResize(true);
      return histogram;
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a histogram is damaged", e);
    }
  }
}
