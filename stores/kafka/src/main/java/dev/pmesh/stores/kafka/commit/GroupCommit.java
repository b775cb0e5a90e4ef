package dev.pmesh.stores.kafka.commit;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.storage.internals.log.LogSegments;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Group commit for the one broker of this process. */
public final class GroupCommit implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCommit.class);

  /** Larger files mean fewer syncs of the partitions, and a longer replay. */
  private static final long FILE_BYTES = 64 << 20;

  private static volatile @Nullable GroupCommit current;

  private final Journal journal;
  private final Disk disk;
  private final Consumer<Throwable> onFailure;

  private GroupCommit(Journal journal, Disk disk, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    this.journal = journal;
    this.disk = disk;
  }

  /**
   * Gives the partitions back what a power cut took from them. Call it before anything reads them
   * or loads Kafka's log classes.
   *
   * @throws IllegalStateException if this is not the Kafka that the hooks were written for
   */
  public static GroupCommit start(Path logs) throws IOException {
    return start(logs, FILE_BYTES, Disk.REAL, GroupCommit::halt);
  }

  static GroupCommit start(Path logs, long fileBytes, Disk disk, Consumer<Throwable> onFailure)
      throws IOException {
    KafkaHooks.install();
    Disk watched = disk.reportingTo(onFailure);
    Journal journal = new Journal(new JournalFiles(logs, fileBytes, watched), onFailure);
    GroupCommit started = new GroupCommit(journal, watched, onFailure);
    current = started;
    return started;
  }

  /** For the hooks. The KRaft log has no tail, as it syncs itself. */
  public static @Nullable LogTail tailOf(TopicPartition partition, LogSegments segments)
      throws IOException {
    if (partition.equals(Topic.CLUSTER_METADATA_TOPIC_PARTITION)) {
      return null;
    }
    GroupCommit commit = Objects.requireNonNull(current);
    LogTail tail = new LogTail(commit.journal, commit.disk, segments);
    if (segments.sizeInBytes() > 0) {
      // Logs are opened side by side, where their first appends come one after another.
      tail.beforeAppend();
    }
    return tail;
  }

  /** For the hooks. */
  public static Rounds newRounds() {
    return new Rounds(Objects.requireNonNull(current).journal);
  }

  /** Stops the broker at once. An orderly stop would tell Kafka that its logs need no recovery. */
  public static void fail(IOException cause) {
    Objects.requireNonNull(current).onFailure.accept(cause);
  }

  /** How long appends have been waiting for the disk's present sync. */
  public Duration diskWait() {
    return journal.diskWait();
  }

  /** Call it after the broker has stopped. */
  @Override
  public void close() {
    journal.close();
  }

  /** As Kafka does when its only disk fails. The other copies take over. */
  private static void halt(Throwable cause) {
    LOG.error("Stopping, as records cannot be made durable. Free or replace the disk.", cause);
    Runtime.getRuntime().halt(1);
  }
}
