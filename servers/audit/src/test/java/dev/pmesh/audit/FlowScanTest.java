package dev.pmesh.audit;

import static dev.pmesh.audit.Samples.store;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterators;
import dev.pmesh.audit.query.FlowScan;
import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.DamageException;
import dev.pmesh.audit.store.IdSet;
import dev.pmesh.audit.store.Segment;
import dev.pmesh.audit.store.Term;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.audit.TallyCodec;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.Flow;
import dev.pmesh.protocol.audit.wire.FlowsReply;
import dev.pmesh.protocol.audit.wire.FlowsRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tally number n has sequence n, ends at millisecond n and counts n transfers. */
class FlowScanTest {
  private static final int TALLIES = 2000;

  private final MemoryDisk disk = new MemoryDisk();
  private BatchStore store;

  @BeforeEach
  void fill() throws IOException {
    store = store(disk);
    for (long n = 1; n <= TALLIES; n++) {
      FlowCount flow = new FlowCount("gateway", "ads", Samples.CITY, FlowCount.Outcome.ALLOWED, n);
      Tally tally = new Tally(n - 1, n, 1, List.of(flow), 0, Map.of());
      Batch.Builder batch = Batch.newBuilder().setFirstSequence(n).setCount(1).setTimeMillis(n);
      batch.setTally(TallyCodec.encode(tally, 1000).toByteString());
      store.commit(List.of(new CheckedBatch(batch.build())));
      store.upkeep(0);
      FlowScan.summarizeNext(store);
    }
    assertThat(disk.list()).filteredOn(name -> name.endsWith(".sum")).hasSizeGreaterThan(5);
  }

  @Test
  void sumsAndPagesGiveWhatCountingEachTallyGives() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 200; i++) {
      long from = random.nextInt(1, TALLIES);
      long to = random.nextLong(from, TALLIES + 2);
      long skipFrom = random.nextInt(TALLIES);
      long skipTo = skipFrom + random.nextInt(800);
      FlowsRequest.Builder request = FlowsRequest.newBuilder().setFromMillis(from).setToMillis(to);

      assertThat(transfers(request.addSkip(IdSet.run(0, skipFrom, skipTo))))
          .isEqualTo(LongStream.range(from, to).filter(n -> n < skipFrom || n >= skipTo).sum());
    }
  }

  @Test
  void aDamagedSumIsPassedOverAndMadeAgain() throws IOException {
    disk.flip("000000000002.sum", 40);
    store = store(disk);

    assertThat(transfers(FlowsRequest.newBuilder().setToMillis(TALLIES)))
        .isEqualTo(LongStream.range(0, TALLIES).sum());
    Segment second = store.segments().get(1);
    assertThat(second.needsSummary()).isTrue();
    FlowScan.summarizeNext(store);
    assertThat(second.summaryWithin(0, TALLIES)).isPresent();
  }

  @Test
  void theSumOfASegmentThatLostItsEndIsNotUsedForWhatIsLeft() throws IOException {
    String log = "000000000001.log";
    disk.open(log).write(4_096, ByteBuffer.allocate(512));
    assertThatThrownBy(() -> store.segments().forEach(any -> store.scrubNext()))
        .isInstanceOf(DamageException.class);
    store.upkeep(0);
    long end = 1L + Iterators.size(store.segments().get(0).scan(Term.TALLIES, 0, TALLIES, false));

    for (BatchStore opened : List.of(store, store(disk))) {
      store = opened;
      assertThat(transfers(FlowsRequest.newBuilder().setToMillis(end)))
          .isEqualTo(LongStream.range(0, end).sum());
    }
  }

  private long transfers(FlowsRequest.Builder request) {
    long transfers = 0;
    FlowsReply page;
    do {
      page = new FlowScan(request.build()).run(store, Duration.ZERO);
      transfers += page.getCounts().getFlowsList().stream().mapToLong(Flow::getCount).sum();
      request.setFromSegment(page.getNextSegment());
    } while (page.hasNextSegment());
    return transfers;
  }
}
