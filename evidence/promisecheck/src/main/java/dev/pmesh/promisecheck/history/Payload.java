package dev.pmesh.promisecheck.history;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** The data that travels. It says itself where it came from, so the judge trusts no label. */
public record Payload(long id, int truth, long sent) {
  private static final AtomicLong IDS =
      new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 62));

  public static Payload of(int truth) {
    return new Payload(IDS.incrementAndGet(), truth, Event.now());
  }

  public static Payload parse(String text) {
    List<String> parts = Splitter.on(':').splitToList(text);
    return new Payload(
        Long.parseLong(parts.get(0)), Integer.parseInt(parts.get(1)), Long.parseLong(parts.get(2)));
  }

  public String text() {
    return id + ":" + truth + ":" + sent;
  }
}
