package dev.pmesh.benchmarks.audit;

import static com.google.common.base.Verify.verify;

import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.protocol.audit.BatchLimits;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.audit.TallyCodec;
import dev.pmesh.protocol.audit.wire.Batch;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Flow queries over an hour of 1,800 enforcers in one cell, each reporting 40 flows every 5 s. */
public final class FlowSpeed {
  private static final int ENFORCERS = 1800;
  private static final int FLOWS = 40;
  private static final int PERIOD_MILLIS = 5000;
  private static final int PERIODS = 720;
  private static final long END_MILLIS = System.currentTimeMillis();

  private FlowSpeed() {}

  public static void main(String[] args) throws IOException {
    try (BenchCell cell = new BenchCell()) {
      cell.load((long) ENFORCERS * PERIODS, FlowSpeed::tally);
      cell.start(0);
      System.out.printf("an hour of tallies takes %,d MB%n", cell.storedBytes() >> 20);
      for (int minutes : new int[] {1, 1, 15, 60}) {
        long startNanos = System.nanoTime();
        Instant end = Instant.ofEpochMilli(END_MILLIS);
        FlowReport report = cell.reader.flows(end.minusSeconds(60L * minutes), end);
        System.out.printf(
            "%d min: %,d ms%n", minutes, (System.nanoTime() - startNanos) / 1_000_000);
        long transfers = report.total().flows().stream().mapToLong(FlowCount::count).sum();
        verify(
            report.completeness().complete()
                && report.gaps().isEmpty()
                && transfers == minutes * 60_000L / PERIOD_MILLIS * ENFORCERS * FLOWS,
            "wrong answer: %s transfers",
            transfers);
      }
    }
  }

  private static CheckedBatch tally(long number) {
    long enforcer = number % ENFORCERS;
    long period = number / ENFORCERS;
    long to = END_MILLIS - (PERIODS - period) * PERIOD_MILLIS + enforcer;
    List<FlowCount> flows =
        LongStream.range(0, FLOWS)
            .mapToObj(
                i ->
                    new FlowCount(
                        "gateway" + enforcer % 30,
                        "ads" + i % 8,
                        Blocks.label(number + i),
                        FlowCount.Outcome.ALLOWED,
                        1))
            .toList();
    Tally tally = new Tally(to - PERIOD_MILLIS, to, 1, flows, 0, Map.of());
    return new CheckedBatch(
        Batch.newBuilder()
            .setWriter("gateway")
            .setIncarnation(enforcer)
            .setFirstSequence(period)
            .setCount(1)
            .setTimeMillis(to)
            .setTally(TallyCodec.encode(tally, BatchLimits.MAX_BYTES).toByteString())
            .build());
  }
}
