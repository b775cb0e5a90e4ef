package dev.pmesh.audit;

import static dev.pmesh.audit.Samples.batch;
import static dev.pmesh.audit.Samples.contents;
import static dev.pmesh.audit.Samples.store;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.audit.repair.Repair;
import dev.pmesh.audit.repair.RepairEnvironment;
import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.DamageException;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.BatchLimits;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.audit.wire.ListHeldReply;
import dev.pmesh.protocol.audit.wire.ListHeldRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepairTest implements RepairEnvironment {
  private static final Member A = new Member("a", "a:1");
  private static final Member B = new Member("b", "b:1");

  private final Map<Member, BatchStore> up = new HashMap<>();
  private final MemoryDisk disk = new MemoryDisk();
  private BatchStore own;
  private Repair repair;
  private long keepFromMillis;
  private int runsListed;
  private long now;

  @BeforeEach
  void start() throws IOException {
    own = store(disk);
    repair = new Repair(own, this);
    up.put(A, store(new MemoryDisk()));
    up.put(B, store(new MemoryDisk()));
  }

  @Test
  void anEmptyWardenIsNotCaughtUpUntilItHasSweptBothPeers() throws IOException {
    up.get(A).commit(List.of(batch(1, 0, 2, 10, "ads")));
    up.get(B).commit(List.of(batch(1, 2, 2, 11, "ads")));
    BatchStore away = up.remove(B);
    tick();
    assertThat(repair.canAnswer()).isFalse();

    up.put(B, away);
    tick();
    assertThat(repair.canAnswer()).isTrue();
    assertThat(contents(own)).hasSize(2);
  }

  @Test
  void aListingOfManyPagesIsCopiedOnceAndThenOnlyChangesAreListed() throws IOException {
    up.get(A)
        .commit(LongStream.range(-10_000, 10_000).mapToObj(i -> batch(i, 0, 1, 5, "ads")).toList());
    tick();
    assertThat(contents(own)).hasSize(20_000);

    runsListed = 0;
    up.get(A).commit(List.of(batch(-9000, 1, 1, 6, "ads")));
    tick();
    assertThat(runsListed).isEqualTo(1);
    assertThat(contents(own)).hasSize(20_001);
  }

  @Test
  void aPeerBackWithAnOldDiskIsListedFromTheStart() throws IOException {
    MemoryDisk peerDisk = new MemoryDisk();
    up.put(A, store(peerDisk));
    MemoryDisk backup = peerDisk.afterPowerLoss(new SplittableRandom(1));
    up.get(A).commit(List.of(batch(1, 0, 1, 1, "ads"), batch(2, 0, 1, 2, "ads")));
    tick();

    up.put(A, store(backup));
    up.get(A).commit(List.of(batch(3, 0, 1, 3, "ads")));
    tick();
    assertThat(contents(own)).hasSize(3);
  }

  @Test
  void aFullDiskPostponesCatchingUpAndLosesNothing() throws IOException {
    up.get(A).commit(List.of(batch(1, 0, 1, 1, "ads")));
    disk.full = true;
    tick();
    assertThat(repair.canAnswer()).isFalse();

    disk.full = false;
    tick();
    assertThat(repair.canAnswer()).isTrue();
    assertThat(contents(own)).hasSize(1);
  }

  @Test
  void decayStopsAnswersUntilTheBatchIsFetchedAgain() throws IOException {
    CheckedBatch only = batch(1, 0, 1, 1, "ads");
    up.get(A).commit(List.of(only));
    tick();
    disk.flip("000000000001.log", 60);
    assertThatThrownBy(own::scrubNext).isInstanceOf(DamageException.class);
    assertThat(repair.canAnswer()).isFalse();
    own.upkeep(0);
    assertThat(repair.canAnswer()).isFalse();

    tick();
    assertThat(repair.canAnswer()).isTrue();
    assertThat(contents(own)).containsExactly(only.batch());
  }

  @Test
  void expiredRecordsAreNotBroughtBack() throws IOException {
    up.get(A).commit(List.of(batch(1, 0, 1, 10, "ads"), batch(1, 1, 1, 20, "ads")));
    keepFromMillis = 15;
    tick();
    assertThat(repair.canAnswer()).isTrue();
    assertThat(contents(own)).singleElement().matches(batch -> batch.getTimeMillis() == 20);
  }

  @Test
  void whatWasPassedOverWhileTheClockWasAheadIsFetchedAfterAll() throws IOException {
    up.get(A).commit(List.of(batch(1, 0, 1, 10, "ads"), batch(1, 1, 1, 20, "ads")));
    keepFromMillis = Duration.ofDays(1).toMillis();
    tick();
    keepFromMillis = 15;
    tick();
    assertThat(contents(own)).singleElement().matches(batch -> batch.getTimeMillis() == 20);
  }

  @Test
  void sweptPeersTakeTurnsAndEachTurnBringsWhatBothHave() throws IOException {
    repair.tick(List.of(A, B), 0);
    assertThat(repair.canAnswer()).isTrue();
    for (int i = 1; i <= 2; i++) {
      for (BatchStore peer : up.values()) {
        peer.commit(List.of(batch(1, i, 1, i, "ads")));
      }
      repair.tick(List.of(A, B), 0);
      assertThat(runsListed).isEqualTo(i);
      assertThat(contents(own)).hasSize(i);
    }
  }

  @Test
  void aWardenIsCaughtUpOnlyOnceNoWriterCanCountACopyThatItLost() throws IOException {
    tick();
    assertThat(repair.canAnswer()).isTrue();
    now = BatchLimits.CONFIRM_NANOS;
    tick();
    assertThat(repair.caughtUp()).isFalse();

    CheckedBatch secondCopy = batch(1, 0, 1, 1, "ads");
    up.get(A).commit(List.of(secondCopy));
    BatchStore away = up.remove(A);
    now *= 2;
    tick();
    assertThat(repair.caughtUp()).isFalse();

    up.put(A, away);
    tick();
    assertThat(repair.caughtUp()).isTrue();
    assertThat(contents(own)).containsExactly(secondCopy.batch());
  }

  @Test
  void aRetiringWardenThatIsDownHoldsUpOnlyTheRetirement() throws IOException {
    Member retiring = new Member("r", "r:1");
    for (; now <= 4 * BatchLimits.CONFIRM_NANOS; now += BatchLimits.CONFIRM_NANOS) {
      repair.tick(List.of(A, B), List.of(retiring), now);
    }
    assertThat(repair.caughtUp()).isTrue();
    assertThat(repair.hasInherited()).isFalse();

    up.put(retiring, store(new MemoryDisk()));
    up.get(retiring).commit(List.of(batch(1, 0, 1, 1, "ads")));
    repair.tick(List.of(A, B), List.of(retiring), now);
    assertThat(repair.hasInherited()).isTrue();
    assertThat(contents(own)).hasSize(1);
  }

  /** Gives each peer a turn. */
  private void tick() {
    repair.tick(List.of(A, B), now);
    repair.tick(List.of(A, B), now);
  }

  @Override
  public CompletableFuture<ListHeldReply> list(Member peer, ListHeldRequest request) {
    if (!up.containsKey(peer)) {
      return CompletableFuture.failedFuture(new IOException("down"));
    }
    ListHeldReply reply = up.get(peer).holdings().list(request);
    runsListed += reply.getRunsCount();
    return CompletableFuture.completedFuture(reply);
  }

  @Override
  public CompletableFuture<FetchReply> fetch(Member peer, FetchRequest request) {
    return CompletableFuture.completedFuture(up.get(peer).fetch(request));
  }

  @Override
  public CompletableFuture<?> commit(List<CheckedBatch> batches) {
    try {
      own.commit(batches);
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public long keepFromMillis() {
    return keepFromMillis;
  }
}
