package dev.pmesh.stores.kafka;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.jspecify.annotations.Nullable;

/**
 * What Kafka's recovery would keep of a segment, found without changing it.
 *
 * @param whole whether that is all of it
 */
record SegmentScan(LogEnd end, boolean whole) {
  private static final String RECOVERY_POINTS = "recovery-point-offset-checkpoint";

  /** Starting nodes ask ten times a second, and a scan reads the whole file. */
  private static final Cache<Version, SegmentScan> SCANS =
      CacheBuilder.newBuilder().maximumSize(50_000).build();

  private static final Cache<Version, Map<String, Long>> POINTS =
      CacheBuilder.newBuilder().maximumSize(1).build();

  private record Version(Path file, @Nullable Object inode, long size, FileTime changed) {
    static Version of(Path file) throws IOException {
      var facts = Files.readAttributes(file, BasicFileAttributes.class);
      return new Version(file, facts.fileKey(), facts.size(), facts.lastModifiedTime());
    }
  }

  /**
   * The segments up to the first in which Kafka will find damage. It reads those that it has not
   * noted as flushed, and those that have no index.
   */
  static List<Path> survivors(Path partition, List<Path> oldestFirst) throws IOException {
    long flushed = oldestFirst.size() > 1 ? recoveryPoint(partition) : 0;
    for (int next = 1; next < oldestFirst.size(); next++) {
      Path segment = oldestFirst.get(next - 1);
      boolean read =
          start(oldestFirst.get(next)) > flushed
              || !LogFileUtils.offsetIndexFile(partition.toFile(), start(segment)).exists();
      if (read && !of(segment).whole) {
        return oldestFirst.subList(0, next);
      }
    }
    return oldestFirst;
  }

  /** An error of the disk is thrown, and never taken for damage. */
  static SegmentScan of(Path segment) throws IOException {
    Version version = Version.of(segment);
    SegmentScan scan = SCANS.getIfPresent(version);
    if (scan == null) {
      scan = read(segment);
      SCANS.put(version, scan);
    }
    return scan;
  }

  private static SegmentScan read(Path segment) throws IOException {
    LogEnd end = LogEnd.EMPTY;
    long next = start(segment);
    long sound = 0;
    try (FileRecords records = FileRecords.open(segment.toFile(), false)) {
      for (RecordBatch batch : records.batches()) {
        batch.ensureValid();
        if (batch.baseOffset() < next) {
          // No checksum covers a batch's offset. Kafka may empty a segment in which they go back.
          return new SegmentScan(LogEnd.EMPTY, false);
        }
        end = new LogEnd(batch.partitionLeaderEpoch(), batch.lastOffset());
        next = batch.nextOffset();
        sound += batch.sizeInBytes();
      }
      return new SegmentScan(end, sound == records.sizeInBytes());
    } catch (CorruptRecordException | InvalidRecordException damaged) {
      return new SegmentScan(end, false);
    }
  }

  private static long recoveryPoint(Path partition) throws IOException {
    Path file = partition.resolveSibling(RECOVERY_POINTS);
    if (!Files.exists(file)) {
      return 0;
    }
    Version version = Version.of(file);
    Map<String, Long> points = POINTS.getIfPresent(version);
    if (points == null) {
      points = readPoints(file.toFile());
      POINTS.put(version, points);
    }
    return points.getOrDefault(partition.toFile().getName(), 0L);
  }

  private static Map<String, Long> readPoints(File file) throws IOException {
    Map<String, Long> points = new HashMap<>();
    try {
      new OffsetCheckpointFile(file, new LogDirFailureChannel(1))
          .read()
          .forEach((partition, offset) -> points.put(partition.toString(), offset));
      return points;
    } catch (KafkaStorageException unreadable) {
      return Map.of(); // Kafka then reads every segment too.
    }
  }

  private static long start(Path segment) {
    return LogFileUtils.offsetFromFile(segment.toFile());
  }
}
