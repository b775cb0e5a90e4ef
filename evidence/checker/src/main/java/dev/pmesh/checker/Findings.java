package dev.pmesh.checker;

import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * What the judge found in some histories. Each machine judges its own, sends this as JSON, and one
 * of them merges all and makes the {@link Report}.
 *
 * @param traffic by destination, leaving out carriers
 * @param examples the first few of each kind of violation, in words
 * @param acknowledged by topic and partition
 * @param consumed by consumer and partition
 * @param committed by consumer and partition, the offset at which its group would go on
 */
public record Findings(
    Map<Count, Long> counts,
    Map<String, Traffic> traffic,
    Map<Count, List<String>> examples,
    Map<String, Map<Integer, Offsets>> acknowledged,
    Map<String, Map<Integer, Offsets>> consumed,
    Map<String, Map<Integer, Long>> committed) {
  static final int MAX_EXAMPLES = 5;
  private static final Set<Count> CHOICES = Set.of(Count.WITHDRAWALS, Count.GRANTS);

  /** An earlier release's findings have no commits. */
  public Findings {
    committed = Objects.requireNonNullElse(committed, Map.of());
  }

  /** With the offsets that the brokers have for some consumers, once those have stopped. */
  public Findings withCommitted(Map<String, Map<Integer, Long>> offsets) {
    return new Findings(counts, traffic, examples, acknowledged, consumed, offsets);
  }

  /** The findings of all the histories together. It holds one part at a time. */
  public static Findings merge(Iterable<Findings> parts) {
    Map<Count, Long> counts = new TreeMap<>();
    Map<String, Traffic> traffic = Map.of();
    Map<Count, List<String>> examples = Map.of();
    var acknowledged = new OffsetTally();
    var consumed = new OffsetTally();
    Map<String, Map<Integer, Long>> committed = Map.of();
    for (Findings part : parts) {
      // Every machine judges by all members' choices.
      part.counts.forEach(
          (what, more) -> counts.merge(what, more, CHOICES.contains(what) ? Long::max : Long::sum));
      traffic = merge(traffic, part.traffic, Traffic::plus);
      examples =
          merge(
              examples,
              part.examples,
              (a, b) -> Stream.concat(a.stream(), b.stream()).limit(MAX_EXAMPLES).toList());
      acknowledged.addAll(part.acknowledged);
      consumed.addAll(part.consumed);
      committed = merge(committed, part.committed, (a, b) -> merge(a, b, Long::max));
    }
    return new Findings(
        counts, traffic, examples, acknowledged.result(), consumed.result(), committed);
  }

  static <K, V> Map<K, V> merge(Map<K, V> a, Map<K, V> b, BinaryOperator<V> both) {
    Map<K, V> merged = new TreeMap<>(a);
    b.forEach((key, value) -> merged.merge(key, value, both));
    return merged;
  }

  /** The counts about members' choices, by name. Empty if nobody withdrew. */
  public Map<String, Long> ofConsent() {
    Map<String, Long> counts = new LinkedHashMap<>();
    if (count(Count.WITHDRAWALS) + count(Count.BLOCKED_FOR_CONSENT) > 0) {
      EnumSet.range(Count.WITHDRAWALS, Count.DIVIDED_BATCHES)
          .forEach(what -> counts.put(what.name().toLowerCase(Locale.ROOT), count(what)));
    }
    return counts;
  }

  /** For each consumer, the acknowledged records that it has yet to handle. */
  public Map<String, Long> unread(Map<String, String> topicsByConsumer) {
    return new Losses(this, topicsByConsumer).unread;
  }

  /** One of the counts. */
  public long count(Count what) {
    return counts.getOrDefault(what, 0L);
  }
}
