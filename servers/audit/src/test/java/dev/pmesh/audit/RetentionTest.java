package dev.pmesh.audit;

import static dev.pmesh.audit.Samples.batch;
import static dev.pmesh.audit.Samples.contents;
import static dev.pmesh.audit.Samples.store;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.DamageException;
import dev.pmesh.audit.store.Disk;
import dev.pmesh.audit.store.IdSet;
import dev.pmesh.protocol.audit.wire.Batch;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Records are deleted when the wall clock and the warden's running time agree, and only then. */
class RetentionTest {
  private static final Duration KEPT = Duration.ofDays(400);
  private static final Duration LONGER = KEPT.plusHours(1);
  private static final long FAR_AHEAD = 10 * KEPT.toMillis();

  private MemoryDisk disk = new MemoryDisk();
  private BatchStore store;
  private long nanos;
  private int written;

  @BeforeEach
  void restart() throws IOException {
    disk = disk.afterPowerLoss(new SplittableRandom(1));
    store = store(disk);
    // A monotonic clock starts anywhere.
    nanos += 3 * KEPT.toNanos();
    store.upkeep(nanos);
  }

  @Test
  void aClockThatIsAheadDeletesNothingAtAStartOrLater() throws IOException {
    closedSegment(100, 200);
    assertThat(keptAt(FAR_AHEAD)).hasSize(2);
    run(KEPT.minusHours(1));
    assertThat(keptAt(FAR_AHEAD)).hasSize(2);
    run(Duration.ofHours(2));
    assertThat(keptAt(FAR_AHEAD)).isEmpty();
  }

  @Test
  void aRecordThatWasWrittenWhileAllClocksWereBehindIsKeptInFull() throws IOException {
    closedSegment(100);
    run(LONGER);
    assertThat(keptAt(FAR_AHEAD)).isEmpty();

    restart();
    closedSegment(5);
    run(KEPT.minusHours(1));
    assertThat(keptAt(FAR_AHEAD)).hasSize(1);
  }

  @Test
  void runningTimeAddsUpOverPowerCutsThoughTheNewestCountIsDamaged() throws IOException {
    closedSegment(100);
    for (int i = 0; i < 2; i++) {
      assertThat(keptAt(FAR_AHEAD)).hasSize(1);
      run(LONGER.dividedBy(2));
      restart();
    }
    run(Duration.ofMinutes(1));
    disk.flip("ages.0", 20);
    restart();
    assertThat(keptAt(FAR_AHEAD)).isEmpty();
  }

  @Test
  void onlySegmentsThatAreWhollyOldAreDeleted() throws IOException {
    closedSegment(100, 200);
    run(LONGER);
    assertThat(keptAt(KEPT.toMillis() + 200)).hasSize(2);

    assertThat(keptAt(KEPT.toMillis() + 201)).isEmpty();
    assertThat(disk.list()).containsExactly("ages.0");
    assertThat(store.holdings().contains(IdSet.run(7, 0, 1))).isFalse();
  }

  @Test
  void aWritersSlowClockDoesNotShortenRetention() throws IOException {
    Batch late = batch(7, 0, 1, 5, "ads").batch().toBuilder().setReceivedMillis(9000).build();
    store.commit(List.of(new CheckedBatch(late)));
    restart();
    run(LONGER);
    assertThat(keptAt(KEPT.toMillis() + 8000)).containsExactly(late);
  }

  @Test
  void aSegmentWhoseIndexHasDecayedExpiresAllTheSame() throws IOException {
    closedSegment(100);
    run(LONGER);
    String index = "000000000001.idx";
    try (Disk.File file = disk.open(index)) {
      for (int at = 0; at < file.size(); at += 16) {
        disk.flip(index, at);
      }
    }
    assertThatThrownBy(() -> keptAt(FAR_AHEAD)).isInstanceOf(DamageException.class);
    assertThat(keptAt(FAR_AHEAD)).isEmpty();
    assertThat(store.damaged()).isFalse();
  }

  @Test
  void segmentsGoOneAtATime() throws IOException {
    closedSegment(100);
    closedSegment(200);
    run(LONGER);
    assertThat(keptAt(FAR_AHEAD)).extracting(Batch::getTimeMillis).containsExactly(200L);
    assertThat(keptAt(FAR_AHEAD)).isEmpty();
  }

  private void closedSegment(long... times) throws IOException {
    for (long time : times) {
      store.commit(List.of(batch(7, written++, 1, time, "ads")));
    }
    restart();
  }

  private void run(Duration time) throws IOException {
    nanos += time.toNanos();
    store.upkeep(nanos);
  }

  private List<Batch> keptAt(long wallMillis) throws IOException {
    store.expireNext(wallMillis, KEPT);
    return contents(store);
  }
}
