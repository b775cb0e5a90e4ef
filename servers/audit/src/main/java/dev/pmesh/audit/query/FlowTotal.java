package dev.pmesh.audit.query;

import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.IdSet;
import dev.pmesh.protocol.audit.TallyCodec;
import dev.pmesh.protocol.audit.TallySum;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.Counts;
import dev.pmesh.protocol.audit.wire.FlowsReply;
import dev.pmesh.protocol.audit.wire.LastReport;
import dev.pmesh.protocol.audit.wire.Run;
import java.util.List;

/** A sum of tallies that knows which they are, and what times they cover. */
final class FlowTotal {
  private static final int MAX_FLOWS = 200_000;

  private final TallySum sum = new TallySum(MAX_FLOWS);
  private final IdSet counted = new IdSet();
  private final Coverage coverage = new Coverage();
  private long keptFromMillis;

  void add(Batch tally) {
    Counts counts = CheckedBatch.counts(tally);
    sum.add(TallyCodec.decode(counts));
    counted.add(IdSet.run(tally));
    coverage.add(tally, counts);
  }

  void add(FlowsReply other) {
    sum.add(TallyCodec.decode(other.getCounts()));
    other.getCountedList().forEach(counted::add);
    other.getReportersList().forEach(coverage::add);
    keptFromMillis = Math.max(keptFromMillis, other.getKeptFromMillis());
  }

  List<LastReport> lastReports() {
    return coverage.lastReports();
  }

  Iterable<Run> counted() {
    return counted.runs();
  }

  FlowsReply.Builder toReply(int maxBytes) {
    return FlowsReply.newBuilder()
        .setCounts(TallyCodec.encode(sum.total(), maxBytes))
        .addAllCounted(counted.runs())
        .addAllReporters(coverage.reporters());
  }

  FlowReport toReport(
      long fromMillis,
      long toMillis,
      List<LastReport> silent,
      FlowTotal later,
      Completeness completeness) {
    return new FlowReport(
        sum.total(),
        coverage.reporters(),
        coverage.gaps(fromMillis, toMillis, silent, later.coverage),
        keptFromMillis > fromMillis ? keptFromMillis : 0,
        completeness);
  }
}
