package dev.pmesh.stores.kafka.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import kafka.server.KafkaConfig;
import kafka.server.RemoteLeaderEndPoint;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LocalLog;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** One of Kafka's logs. No test's signature may name it, or JUnit would load it without hooks. */
public record Replica(UnifiedLog log) {

  /** Its scheduler is not running, so Kafka itself flushes and deletes nothing. */
  public static Replica open(Path folder) throws IOException {
    return open(folder, Time.SYSTEM);
  }

  static Replica open(Path folder, Time time) throws IOException {
    return new Replica(
        UnifiedLog.create(
            folder.toFile(),
            new LogConfig(Map.of("max.message.bytes", 32 << 20, "segment.index.bytes", 4096)),
            0,
            0,
            new KafkaScheduler(1),
            new BrokerTopicStats(),
            time,
            60_000,
            new ProducerStateManagerConfig(60_000, false),
            60_000,
            new LogDirFailureChannel(1),
            false,
            Optional.of(Uuid.ONE_UUID)));
  }

  public void append(String value) throws IOException {
    append(value, 0);
  }

  /** Each epoch and its first offset, as lines of Kafka's file. */
  List<String> epochs() {
    return log.leaderEpochCache().epochEntries().stream()
        .map(entry -> entry.epoch() + " " + entry.startOffset())
        .toList();
  }

  void append(String value, int epoch) throws IOException {
    log.appendAsLeader(
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1, value.getBytes(UTF_8))),
        epoch);
  }

  /** Appends an idempotent producer's first batch, which may be a repeat. */
  void appendOnce(String value) throws IOException {
    log.appendAsLeader(
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 7, (short) 0, 0, new SimpleRecord(1, value.getBytes(UTF_8))),
        0);
  }

  /** Appends a transaction that is aborted, which Kafka notes in an index of its own. */
  void appendAborted(String value) throws IOException {
    var record = new SimpleRecord(1, value.getBytes(UTF_8));
    log.appendAsLeader(
        MemoryRecords.withTransactionalRecords(Compression.NONE, 8, (short) 0, 0, record), 0);
    var abort = new EndTransactionMarker(ControlRecordType.ABORT, 0);
    log.appendAsFollower(
        MemoryRecords.withEndTransactionMarker(log.logEndOffset(), 1, 0, 8, (short) 0, abort), 0);
  }

  void expireProducers(long wallMillis) {
    log.removeExpiredProducers(wallMillis);
  }

  /** Does as a leader does once its followers have everything. */
  long acknowledge() throws IOException {
    log.maybeIncrementHighWatermark(log.logEndOffsetMetadata());
    return log.highWatermark();
  }

  /** Does as Kafka's cleaner does when none of the oldest segment's records is wanted. */
  void compact(CuttableDisk disk) throws IOException {
    if (log.numberOfSegments() > 1) {
      LogSegment old = log.logSegments().get(0);
      LogSegment cleaned =
          LocalLog.createNewCleanedSegment(log.dir(), log.config(), old.baseOffset());
      disk.remember(cleaned.log().file().toPath());
      log.replaceSegments(List.of(cleaned), List.of(old));
    }
  }

  /** Whether a round of retention leaves any record. */
  boolean outlastsRetention() throws IOException {
    log.deleteOldSegments();
    return !values().isEmpty();
  }

  List<String> values() {
    List<String> values = new ArrayList<>();
    for (LogSegment segment : log.logSegments()) {
      segment.log().records().forEach(record -> values.add(Utils.utf8(record.value())));
    }
    return values;
  }

  /** A follower's fetch, which fails as soon as it tries to send. */
  static Callable<?> unconnectedFetch() {
    KafkaConfig config =
        new KafkaConfig(
            Map.of(
                "node.id",
                0,
                "process.roles",
                "broker",
                "controller.listener.names",
                "CONTROLLER",
                "controller.quorum.voters",
                "1@127.0.0.1:1"));
    var leader = new RemoteLeaderEndPoint("", null, null, config, null, null, null, null);
    return () -> leader.fetch(null);
  }
}
