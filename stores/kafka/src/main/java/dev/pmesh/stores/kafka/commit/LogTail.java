package dev.pmesh.stores.kafka.commit;

import dev.pmesh.stores.kafka.commit.Group.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.storage.internals.log.LogSegments;
import org.jspecify.annotations.Nullable;

/**
 * The end of one partition's log, for which the journal stands in until the file is synced. Only
 * the active segment ever has entries, so compaction and retention never meet one. Kafka's lock of
 * the log guards the fields. Public for the code that {@link KafkaHooks} puts into Kafka.
 */
public final class LogTail {
  private final Journal journal;
  private final Disk disk;
  private final LogSegments segments;
  private @Nullable Segment journaled;

  /** The last group with an entry of this log, and the first offset that it holds. */
  private long lastGroup;

  private long lastGroupStart;
  private long earlierGroup;

  /** What {@link KafkaHooks} makes of Kafka's {@code LocalLog}. */
  public interface Owner {
    @Nullable LogTail tail();
  }

  LogTail(Journal journal, Disk disk, LogSegments segments) {
    this.journal = journal;
    this.disk = disk;
    this.segments = segments;
  }

  /** A segment's first entry needs the file to exist, and an earlier cut of it to be durable. */
  public void beforeAppend() throws IOException {
    if (journaled == null) {
      Path file = activeFile();
      disk.sync(file);
      disk.sync(file.resolveSibling("."));
      if (active().sizeInBytes() == 0) {
        disk.sync(file.resolveSibling("..")); // The partition's folder may be new too.
      }
      journaled = new Segment(file);
    }
  }

  /** The entry follows the write, so a later sync of the file is sure to cover it. */
  public void afterAppend(long firstOffset, MemoryRecords records) {
    int position = active().sizeInBytes() - records.sizeInBytes();
    long group = journal.add(Objects.requireNonNull(journaled), position, records.buffer());
    if (group != lastGroup) {
      earlierGroup = lastGroup;
      lastGroup = group;
      lastGroupStart = firstOffset;
    }
  }

  /** Comes before the log is rolled, cut or moved, after which a replay would do harm. */
  public void settle() throws IOException {
    disk.sync(activeFile());
    if (journaled != null) {
      journal.voidEntries(journaled);
      journaled = null;
    }
  }

  /** Returns once the records below this offset are durable. Appends go on meanwhile. */
  public void awaitDurable(long offset, Object logLock) {
    long group;
    synchronized (logLock) {
      group = offset > lastGroupStart ? lastGroup : earlierGroup;
    }
    journal.awaitNow(group);
  }

  private Path activeFile() {
    return active().file().toPath();
  }

  private FileRecords active() {
    return segments.activeSegment().log();
  }
}
