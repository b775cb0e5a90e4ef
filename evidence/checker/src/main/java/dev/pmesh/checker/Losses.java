package dev.pmesh.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Compares the records that brokers acknowledged with those that consumers got. */
final class Losses {
  long acknowledged;
  long lost;
  final Map<String, Long> unread = new TreeMap<>();
  final List<String> examples = new ArrayList<>();

  Losses(Findings findings, Map<String, String> topicsByConsumer) {
    findings
        .acknowledged()
        .forEach(
            (topic, partitions) ->
                partitions.forEach(
                    (partition, offsets) -> overwritten(topic + "-" + partition, offsets)));
    topicsByConsumer.forEach(
        (consumer, topic) -> {
          Map<Integer, Offsets> got = findings.consumed().getOrDefault(consumer, Map.of());
          Map<Integer, Long> committed = findings.committed().getOrDefault(consumer, Map.of());
          findings
              .acknowledged()
              .getOrDefault(topic, Map.of())
              .forEach(
                  (id, sent) ->
                      missed(consumer, topic + "-" + id, sent, got.get(id), committed.get(id)));
        });
  }

  long backlog() {
    return unread.values().stream().mapToLong(Long::longValue).sum();
  }

  /** A log that loses its end hands the same offsets out again. */
  private void overwritten(String partition, Offsets offsets) {
    acknowledged += offsets.entries();
    long repeats = offsets.entries() - offsets.bitmap().getLongCardinality();
    lose(repeats, () -> partition + " acknowledged " + repeats + " offsets again");
  }

  /**
   * Batches may end out of order, and what lies beyond the commit comes again. Where the commit is
   * not known, every record before the last one handled counts as committed.
   */
  private void missed(
      String consumer,
      String partition,
      Offsets sent,
      @Nullable Offsets got,
      @Nullable Long committed) {
    RoaringBitmap consumed = got == null ? new RoaringBitmap() : got.bitmap();
    RoaringBitmap missing = RoaringBitmap.andNot(sent.bitmap(), consumed);
    long next = committed != null ? committed : consumed.isEmpty() ? 0 : consumed.last() + 1L;
    long passed = missing.rangeCardinality(0, next);
    unread.merge(consumer, missing.getLongCardinality() - passed, Long::sum);
    lose(
        passed,
        () ->
            consumer
                + " of "
                + partition
                + " passed over "
                + passed
                + " records, from offset "
                + missing.first());
  }

  private void lose(long count, Supplier<String> example) {
    lost += count;
    if (count > 0 && examples.size() < Findings.MAX_EXAMPLES) {
      examples.add(example.get());
    }
  }
}
