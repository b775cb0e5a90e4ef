package dev.pmesh.audit.query;

import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.IdSet;
import dev.pmesh.audit.store.Segment;
import dev.pmesh.audit.store.Term;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.FlowsReply;
import dev.pmesh.protocol.audit.wire.FlowsRequest;
import dev.pmesh.protocol.audit.wire.LastReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Adds up one warden's tallies that end in a span, but for those that are counted already. A long
 * span is mostly answered from the sums kept beside its segments.
 */
public final class FlowScan {
  private static final int MAX_BYTES = 32 << 20;
  private static final FlowsRequest ALL =
      FlowsRequest.newBuilder().setToMillis(Long.MAX_VALUE).build();

  private final FlowsRequest request;
  private final IdSet seen;
  private final FlowTotal total = new FlowTotal();

  /** Prepares the query. */
  public FlowScan(FlowsRequest request) {
    this.request = request;
    seen = IdSet.of(request.getSkipList());
  }

  /** Adds up one sealed segment that has no sum yet, if there is one. It is part of upkeep. */
  public static void summarizeNext(BatchStore store) throws IOException {
    Optional<Segment> next = store.segments().stream().filter(Segment::needsSummary).findFirst();
    if (next.isPresent()) {
      FlowScan all = new FlowScan(ALL);
      all.readThrough(next.get());
      next.get().summarize(all.total.toReply(MAX_BYTES).build());
    }
  }

  static List<LastReport> lastReports(Segment segment) {
    FlowScan all = new FlowScan(ALL);
    all.count(segment);
    return all.total.lastReports();
  }

  /** Runs it, once, over as many segments as a page's time allows. */
  public FlowsReply run(BatchStore store, Duration budget) {
    long startNanos = System.nanoTime();
    boolean begun = false;
    for (Segment segment : store.segments()) {
      if (segment.number() >= request.getFromSegment()) {
        if (begun && System.nanoTime() - startNanos >= budget.toNanos()) {
          return total.toReply(MAX_BYTES).setNextSegment(segment.number()).build();
        }
        count(segment);
        begun = true;
      }
    }
    return total.toReply(MAX_BYTES).build();
  }

  /** A sum cannot be split, so it serves only if all or none of its tallies have been seen. */
  private void count(Segment segment) {
    FlowsReply summary =
        segment.summaryWithin(request.getFromMillis(), request.getToMillis()).orElse(null);
    if (summary != null
        && summary.getCountedList().stream().allMatch(run -> seen.within(run).isEmpty())) {
      summary.getCountedList().forEach(seen::add);
      total.add(summary);
    } else if (summary == null || !summary.getCountedList().stream().allMatch(seen::contains)) {
      readThrough(segment);
    }
  }

  private void readThrough(Segment segment) {
    segment
        .scan(Term.TALLIES, request.getFromMillis(), request.getToMillis(), false)
        .forEachRemaining(
            tally -> {
              Batch batch = tally.read();
              if (batch.hasTally() && !seen.contains(IdSet.run(batch))) {
                seen.add(IdSet.run(batch));
                total.add(batch);
              }
            });
  }
}
