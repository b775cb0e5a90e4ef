package dev.pmesh.audit;

import static dev.pmesh.audit.Samples.batch;
import static dev.pmesh.audit.Samples.contents;
import static dev.pmesh.audit.Samples.store;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.pmesh.audit.query.RecordScan;
import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.DamageException;
import dev.pmesh.audit.store.GroupCommit;
import dev.pmesh.audit.store.IdSet;
import dev.pmesh.audit.store.LocalDisk;
import dev.pmesh.audit.store.Located;
import dev.pmesh.audit.store.Term;
import dev.pmesh.protocol.audit.EventColumns;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.audit.wire.RecordsReply;
import dev.pmesh.protocol.audit.wire.SearchRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchStoreTest {
  private static final String LOG = "000000000001.log";
  private static final String INDEX = "000000000001.idx";

  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void everyConfirmedBatchSurvivesFailingWritesAndPowerLosses() throws IOException {
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      MemoryDisk current = new MemoryDisk();
      BatchStore store = store(current);
      List<Batch> confirmed = new ArrayList<>();
      for (int i = 0; i < 300; i++) {
        current.full = random.nextInt(10) == 0;
        current.failSync = random.nextInt(15) == 0;
        CheckedBatch next = batch(7, i * 10L, random.nextInt(1, 10), i, "ads");
        try {
          store.commit(List.of(next));
          confirmed.add(next.batch());
          store.upkeep(0);
          if (seed >= 20) {
            store.packNext();
          }
        } catch (IOException e) {
          assertThat(current.full || current.failSync).isTrue();
        }
        if (random.nextInt(25) == 0) {
          current = current.afterPowerLoss(random);
          store = store(current);
        }
      }
      BatchStore last = store(current.afterPowerLoss(random));
      assertThat(contents(last)).as("seed %d", seed).containsAll(confirmed);
      assertThat(confirmed).allMatch(batch -> last.holdings().contains(IdSet.run(batch)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexesAgreeWithAPlainListInMemoryAndOnDisk(boolean packed) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    BatchStore store = store(disk);
    List<Batch> all = new ArrayList<>();
    for (int i = 0; i < 1500; i++) {
      CheckedBatch next =
          batch(i % 5 - 2, i * 3L, 3, random.nextInt(2000), "sink" + random.nextInt(4));
      store.commit(List.of(next, next));
      store.commit(List.of(next));
      all.add(next.batch());
      if (i == 1200) {
        store.upkeep(0);
      }
    }
    assertThat(disk.list()).contains(INDEX);
    if (packed) {
      long before = store.bytes();
      for (int i = 0; i < store.segments().size(); i++) {
        store.packNext();
      }
      assertThat(disk.list()).doesNotContain(LOG, INDEX);
      assertThat(store.bytes()).isLessThan(before / 2);
    }
    assertThat(contents(store)).containsExactlyInAnyOrderElementsOf(all);

    for (int i = 0; i < 100; i++) {
      long from = random.nextInt(2000);
      long to = from + random.nextInt(500);
      boolean newestFirst = random.nextBoolean();
      Comparator<Batch> order = Comparator.comparingLong(Batch::getTimeMillis);
      assertThat(
              Streams.stream(store.scan(Term.destination("sink2"), from, to, newestFirst))
                  .map(Located::read))
          .isSortedAccordingTo(newestFirst ? order.reversed() : order)
          .containsExactlyInAnyOrderElementsOf(
              all.stream()
                  .filter(b -> b.getTimeMillis() >= from && b.getTimeMillis() < to)
                  .filter(
                      b -> EventColumns.parse(b.getEvents()).get(0).destination().equals("sink2"))
                  .toList());

      Batch wanted = all.get(random.nextInt(all.size()));
      long sequence = wanted.getFirstSequence() + random.nextInt(3);
      FetchRequest byId =
          FetchRequest.newBuilder()
              .addRuns(IdSet.run(wanted.getIncarnation(), sequence, sequence + 1))
              .build();
      assertThat(store.fetch(byId).getBatchesList()).containsExactly(wanted);
    }
  }

  @Test
  void aDecayedBatchIsReportedAndThenNoLongerCountsAsHeld() throws IOException {
    BatchStore store = sealedPair();
    long epoch = store.holdings().epoch();
    disk.flip(LOG, 60);

    assertThatThrownBy(store::scrubNext).isInstanceOf(DamageException.class);
    assertThat(store.damaged()).isTrue();
    store.upkeep(0);

    assertThat(store.holdings().epoch()).isNotEqualTo(epoch);
    assertThat(store.holdings().contains(IdSet.run(7, 0, 1))).isFalse();
    assertThat(contents(store)).extracting(Batch::getFirstSequence).containsExactly(1L);
  }

  @Test
  void aPackedIndexThatDecaysIsRebuiltAndAPackedLogIsFetchedAgain() throws IOException {
    sealedPair().packNext();

    disk.flip(INDEX + "z", 60);
    BatchStore store = store(disk);
    store.upkeep(0);
    store.packNext();
    assertThat(contents(store(disk))).hasSize(2);
    assertThat(disk.list()).doesNotContain(LOG, INDEX);

    disk.flip(LOG + "z", 60);
    BatchStore decayed = store(disk);
    assertThatThrownBy(decayed::scrubNext).isInstanceOf(DamageException.class);
    decayed.upkeep(0);
    assertThat(decayed.holdings().contains(IdSet.run(7, 0, 1))).isFalse();
  }

  @Test
  void anUnreadableSectorCostsOnlyItsBatchAlsoAtTheNextStart() throws IOException {
    BatchStore store = sealedPair();
    disk.makeUnreadable(LOG, 60);

    assertThatThrownBy(store::scrubNext).isInstanceOf(DamageException.class);
    store.upkeep(0);
    assertThat(store.damaged()).isFalse();
    assertThat(contents(store)).extracting(Batch::getFirstSequence).containsExactly(1L);

    disk.makeUnreadable(INDEX, 0);
    assertThat(contents(store(disk))).extracting(Batch::getFirstSequence).containsExactly(1L);
  }

  @Test
  void aSegmentLastsADayByTheWardensClockWhateverItsWritersSay() throws IOException {
    long now = Duration.ofDays(10).toNanos();
    BatchStore store = store(disk);
    for (int i = 0; i < 5; i++) {
      store.commit(List.of(batch(7, i, 1, i, "ads")));
      store.upkeep(now + i);
    }
    assertThat(disk.list()).containsExactly(LOG);

    store.upkeep(now + Duration.ofHours(25).toNanos());
    assertThat(disk.list()).contains(INDEX);
  }

  @Test
  void theDiskIsJudgedAlsoWhileNothingIsWritten() throws IOException {
    ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    try (GroupCommit commit = new GroupCommit(store(disk), thread)) {
      disk.nearlyFull = true;
      commit.checkDisk();
      assertThat(commit.failing()).isTrue();
      disk.nearlyFull = false;
      commit.checkDisk();
      assertThat(commit.failing()).isFalse();

      disk.full = true;
      assertThat(commit.submit(List.of(batch(7, 0, 1, 1, "ads")))).failsWithin(TestCells.PATIENCE);
      assertThat(commit.failing()).isTrue();
      disk.full = false;
      await()
          .atMost(TestCells.PATIENCE)
          .until(
              () -> {
                commit.checkDisk();
                return !commit.failing();
              });
    } finally {
      thread.shutdown();
    }
  }

  @Test
  void aDecayedIndexIsRebuiltFromItsLog() throws IOException {
    sealedPair();
    disk.flip(INDEX, 2048 + 20);
    assertThat(contents(store(disk))).hasSize(2);
  }

  @Test
  void malformedBatchesAreRefusedBeforeTheyAreStored() {
    Batch good = batch(7, 0, 3, 5, "ads").batch();
    assertThat(
            List.of(
                good.toBuilder().setCount(4),
                good.toBuilder().setFirstSequence(-1),
                good.toBuilder().clearEvents().setCount(0),
                good.toBuilder().setTally(ByteString.copyFromUtf8("junk")).setCount(1)))
        .allSatisfy(
            bad ->
                assertThatThrownBy(() -> new CheckedBatch(bad.build()))
                    .isInstanceOf(IllegalArgumentException.class));

    SplittableRandom random = new SplittableRandom(2);
    for (int i = 0; i < 20_000; i++) {
      byte[] body = good.getEvents().toByteArray();
      body[random.nextInt(body.length)] = (byte) random.nextInt();
      CheckedBatch accepted;
      try {
        accepted = new CheckedBatch(good.toBuilder().setEvents(ByteString.copyFrom(body)).build());
      } catch (IllegalArgumentException refused) {
        continue;
      }
      assertThat(EventColumns.parse(accepted.batch().getEvents()).get(2)).isNotNull();
    }
  }

  @Test
  void aLogOfALaterFormatIsRefusedRatherThanTakenForEmpty() throws IOException {
    ByteBuffer format = ByteBuffer.allocate(12).putInt(8).putInt(0x504d414c).putInt(2);
    CRC32C crc = new CRC32C();
    crc.update(format.array());
    ByteBuffer frame = ByteBuffer.allocate(16).putInt(8).putInt((int) crc.getValue());
    disk.open(LOG).write(0, frame.put(format.array(), 4, 8).flip());

    assertThatThrownBy(() -> store(disk)).hasMessageContaining("format 2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "z"})
  void filesOfFormatOneStillOpen(String packed, @TempDir Path dir) throws IOException {
    for (String name : List.of(LOG + packed, INDEX + packed, "000000000001.sum")) {
      try (InputStream sample = getClass().getResourceAsStream("/format-1/" + name)) {
        Files.copy(sample, dir.resolve(name));
      }
    }
    try (BatchStore store = store(new LocalDisk(dir))) {
      store.packNext();
      assertThat(EventColumns.parse(contents(store).get(0).getEvents()).get(1))
          .isEqualTo(Samples.block("ads", "request-1"));
      assertThat(CheckedBatch.counts(store.scan(Term.TALLIES, 0, 9000, false).next().read()))
          .satisfies(counts -> assertThat(counts.getFlows(0).getCount()).isEqualTo(42));
      assertThat(
              store
                  .segments()
                  .get(0)
                  .summaryWithin(0, 9000)
                  .orElseThrow()
                  .getCounts()
                  .getFlows(0)
                  .getCount())
          .isEqualTo(42);
    }
  }

  @Test
  void aScanThatRunsOutOfTimeStopsBetweenMilliseconds() throws IOException {
    BatchStore store = store(disk);
    store.commit(
        List.of(batch(1, 0, 1, 5, "ads"), batch(2, 0, 1, 5, "ads"), batch(3, 0, 1, 6, "ads")));
    SearchRequest all = SearchRequest.newBuilder().setToMillis(9).setLimit(100).build();

    assertThat(new RecordScan(all).run(store, Duration.ZERO))
        .extracting(RecordsReply::getPositionsCount, RecordsReply::getStoppedAtMillis)
        .containsExactly(tuple(1, 0L), tuple(1, 0L), tuple(0, 5L));
  }

  private BatchStore sealedPair() throws IOException {
    store(disk).commit(List.of(batch(7, 0, 1, 100, "ads"), batch(7, 1, 1, 200, "ads")));
    BatchStore store = store(disk);
    store.upkeep(0);
    return store;
  }
}
