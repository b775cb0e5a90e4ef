package dev.pmesh.stores.kafka.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's own logs with the hooks in them, on a disk whose power the test can cut. */
class GroupCommitTest {
  private static final int FILE_BYTES = 64 << 10;

  @TempDir Path dir;

  private final CuttableDisk disk = new CuttableDisk();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final SplittableRandom luck = new SplittableRandom(1);
  private int cuts;

  @BeforeAll
  static void hookKafka() {
    KafkaHooks.install();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPowerCutLeavesWhatWasAcknowledgedWhateverHappenedToTheLogs(long seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    start();
    Replica[] logs = {open("node", 0), open("node", 1)};
    for (int step = 1; step <= 200; step++) {
      int partition = random.nextInt(logs.length);
      var log = logs[partition].log();
      switch (random.nextInt(24)) {
        case 0 -> log.roll();
        case 1, 2 -> log.truncateTo(random.nextLong(log.logStartOffset(), log.logEndOffset() + 1));
        case 3 -> log.truncateFullyAndStartAt(log.logEndOffset() + 1, Optional.empty());
        case 4 -> {
          log.renameDir(LocalLog.logDeleteDirName(log.topicPartition()), false);
          logs[partition] = open("node", partition);
        }
        case 5 -> logs[partition].compact(disk);
        default -> {}
      }
      // Values of one size, so that a stale one would fit in the place of a new one.
      logs[partition].append("%1000d".formatted(step));
      logs[partition].acknowledge();
      if (step % 10 == 0) {
        List<List<String>> acknowledged = List.of(logs[0].values(), logs[1].values());
        String copy = cut();
        assertThat(List.of(stored(copy, 0), stored(copy, 1))).isEqualTo(acknowledged);
      }
    }
    assertThat(failure).isNotDone();
  }

  @Test
  void newEpochsReachTheirFileOnlyWithAFlushAndOutlastAPowerCutBefore() throws Exception {
    start();
    Replica log = open("node", 0);
    Path file = log.log().dir().toPath().resolve("leader-epoch-checkpoint");
    log.append("first", 1);
    log.append("second", 3);
    assertThat(file).isEmptyFile();
    assertThat(open(cut(), 0).epochs()).containsExactly("1 0", "3 1");

    log.log().flush(false);
    assertThat(Files.readAllLines(file)).endsWith("1 0", "3 1");

    // An epoch that was cut off must not come back over another's records.
    log.log().truncateTo(1);
    log.append("another second", 2);
    assertThat(Files.readAllLines(file)).endsWith("1 0", "2 1");
  }

  @Test
  void aLeaderAndAFollowerWaitForTheSyncThatManyAppendsShare() throws Exception {
    start();
    Replica[] logs = {open("node", 0), open("node", 1)};
    disk.turning = new CompletableFuture<>();
    int before = disk.journalSyncs.get();
    for (int i = 0; i < 100; i++) {
      logs[i % 2].append("record " + i);
    }
    FutureTask<?> leader = blocked(() -> logs[0].acknowledge());
    FutureTask<?> follower = blocked(Replica.unconnectedFetch());
    assertThat(logs[0].log().highWatermark()).isZero();

    disk.turning.complete(null);
    assertThat(leader.get()).isEqualTo(50L);
    assertThatThrownBy(follower::get).hasRootCauseInstanceOf(NullPointerException.class);
    assertThat(disk.journalSyncs.get() - before).isBetween(1, 2);
    assertThat(stored(cut(), 0)).hasSize(50);
  }

  @Test
  void aSyncThatHangsShowsUntilItEnds() throws Exception {
    GroupCommit commit = start();
    Replica log = open("node", 0);
    assertThat(commit.diskWait()).isZero();
    disk.turning = new CompletableFuture<>();
    log.append("record");
    await().atMost(Duration.ofMinutes(1)).until(() -> commit.diskWait().toMillis() > 100);
    disk.turning.complete(null);
    log.acknowledge();
    assertThat(commit.diskWait()).isZero();
  }

  @Test
  void aDeletedTopicsRecordsDoNotReachTheNextOfItsName() throws Exception {
    start();
    Replica deleted = open("node", 0);
    deleted.append("old 1");
    deleted.append("old 2");
    deleted.log().renameDir(LocalLog.logDeleteDirName(deleted.log().topicPartition()), false);
    Replica next = open("node", 0);
    next.append("new 1");
    next.acknowledge();
    assertThat(stored(cut(), 0)).containsExactly("new 1");
  }

  @Test
  void nothingIsAcknowledgedAfterAFailedSync() throws Exception {
    start();
    Replica log = open("node", 0);
    log.append("kept");
    log.acknowledge();
    disk.turning = CompletableFuture.failedFuture(new IOException());
    log.append("doubtful");
    assertThat(failure.get()).hasMessageContaining("No space");

    disk.turning = CompletableFuture.completedFuture(null);
    log.append("later");
    assertThat(blocked(log::acknowledge)).isNotDone();
    assertThat(log.log().highWatermark()).isEqualTo(1);
    assertThat(stored(cut(), 0)).startsWith("kept");
  }

  @Test
  void aBatchMayBeLargerThanAGroup() throws Exception {
    GroupCommit.start(logs("node"), 1 << 30, disk, failure::complete);
    Replica log = open("node", 0);
    String large = "0123456".repeat(Group.CAPACITY / 3);
    log.append(large);
    log.acknowledge();
    assertThat(stored(cut(), 0).equals(List.of(large))).isTrue();
  }

  @Test
  void aCleanStopLeavesPartitionsThatNeedNoJournal() throws Exception {
    GroupCommit commit = start();
    open("node", 0).append("last");
    commit.close();
    disk.cut(dir.resolve("node"), dir.resolve("copy"), luck);
    Utils.delete(dir.resolve("copy/journal").toFile());
    assertThat(stored("copy", 0)).containsExactly("last");
  }

  @Test
  void aStartSyncsWhatAKilledProcessHadNotJournaled() throws Exception {
    start();
    disk.turning = new CompletableFuture<>();
    open("node", 0).append("in memory");
    CuttableDisk afterKill = new CuttableDisk();
    Utils.delete(dir.resolve("node/journal").toFile());
    GroupCommit.start(logs("node"), FILE_BYTES, afterKill, failure::complete);
    afterKill.cut(dir.resolve("node"), dir.resolve("copy"), luck);
    assertThat(stored("copy", 0)).containsExactly("in memory");
  }

  @Test
  void aJournalOfFormatOneIsReplayed() throws Exception {
    HexFormat hex = HexFormat.of();
    ByteBuffer sample = ByteBuffer.allocate(8192);
    sample.put(hex.parseHex("00000001" + "0000000000000007" + "0123456789abcdef")).position(4096);
    sample.put(hex.parseHex("00000016" + "c887bc09" + "0009")).put("t-0/0.log".getBytes(UTF_8));
    sample.put(hex.parseHex("00000002" + "00000003")).put("new".getBytes(UTF_8));
    Files.write(Files.createDirectories(dir.resolve("node/journal")).resolve("a"), sample.array());
    Path segment = Files.createDirectories(logs("node").resolve("t-0")).resolve("0.log");
    Files.writeString(segment, "a ");

    start().close();
    assertThat(segment).hasContent("a new");
  }

  @Test
  void anotherKafkaOrFormatIsRefused() throws Exception {
    KafkaHooks.requireKnown("4.4.1");
    assertThatThrownBy(() -> KafkaHooks.requireKnown("4.5.0")).hasMessageContaining("not 4.5.0");
    assertThatThrownBy(() -> KafkaHooks.requireKnown("4.40.0")).hasMessageContaining("not 4.40.0");
    start().close();
    Files.write(dir.resolve("node/journal/b"), ByteBuffer.allocate(4).putInt(2).array());
    assertThatThrownBy(this::start).hasMessageContaining("has format 2");
  }

  private GroupCommit start() throws IOException {
    return GroupCommit.start(logs("node"), FILE_BYTES, disk, failure::complete);
  }

  private Path logs(String node) throws IOException {
    return Files.createDirectories(dir.resolve(node).resolve("logs"));
  }

  /** Cuts the power of a copy of the node, replays its journal, and returns its name. */
  private String cut() throws IOException {
    String copy = "cut" + ++cuts;
    disk.cut(dir.resolve("node"), dir.resolve(copy), luck);
    new JournalFiles(logs(copy), FILE_BYTES, (file, channel, metadata) -> {}).close();
    return copy;
  }

  private Replica open(String node, int partition) throws IOException {
    return Replica.open(logs(node).resolve("topic-" + partition));
  }

  private List<String> stored(String node, int partition) throws IOException {
    Replica replica = open(node, partition);
    List<String> values = replica.values();
    replica.log().close();
    return values;
  }

  /** Starts the call, and returns once it waits for the journal. */
  private static FutureTask<?> blocked(Callable<?> call) {
    FutureTask<?> task = new FutureTask<>(call);
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    await()
        .pollInterval(Duration.ofMillis(5))
        .until(() -> task.isDone() || thread.getState() == Thread.State.WAITING);
    assertThat(task).isNotDone();
    return task;
  }
}
