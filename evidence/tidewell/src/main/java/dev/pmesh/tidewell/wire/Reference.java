package dev.pmesh.tidewell.wire;

import com.google.common.base.Splitter;
import dev.pmesh.tidewell.traffic.Cause;
import java.util.List;
import java.util.stream.Collectors;

/** Names blocked work in a history, so that the judge can find out later what it touched. */
public sealed interface Reference {
  String text();

  /** A request, batch or query, which can be replayed from its cause. */
  record Work(Cause cause) implements Reference {
    /** A history entry holds 64 KB. */
    private static final int MAX_ACTORS = 4000;

    @Override
    public String text() {
      return "work %s %s %s %s"
              .formatted(cause.flow(), cause.origin(), cause.actor(), cause.target())
          + cause.batch().stream()
              .limit(MAX_ACTORS)
              .map(a -> " " + a)
              .collect(Collectors.joining());
    }
  }

  /** A record that a consumer skipped, which can be read from the topic. */
  record Skipped(int consumer, int partition, long offset) implements Reference {
    @Override
    public String text() {
      return "skipped " + consumer + " " + partition + " " + offset;
    }
  }

  static Reference parse(String text) {
    List<String> words = Splitter.on(' ').splitToList(text);
    List<Long> n = words.stream().skip(1).map(Long::valueOf).toList();
    if (words.get(0).equals("skipped")) {
      return new Skipped(n.get(0).intValue(), n.get(1).intValue(), n.get(2));
    }
    List<Integer> batch = n.stream().skip(4).map(Long::intValue).toList();
    return new Work(
        new Cause(n.get(0).intValue(), n.get(1), n.get(2).intValue(), n.get(3).intValue(), batch));
  }
}
