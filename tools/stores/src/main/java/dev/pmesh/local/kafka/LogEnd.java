package dev.pmesh.local.kafka;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** How far one copy of a replicated log reaches. Of two copies, the greater is the newer. */
record LogEnd(int epoch, long offset) implements Comparable<LogEnd> {
  static final LogEnd EMPTY = new LogEnd(-1, -1);

  /**
   * Less than even an empty copy. Kafka would wait for ever to elect a last leader that has a new
   * disk, so that node must hand over its empty partitions too.
   */
  static final LogEnd MISSING = new LogEnd(-2, -1);

  private static final Comparator<LogEnd> ORDER =
      Comparator.comparingInt(LogEnd::epoch).thenComparingLong(LogEnd::offset);

  /** Reads the last whole batch in a partition's folder. */
  static LogEnd of(Path partition) throws IOException {
    if (!Files.isDirectory(partition)) {
      return EMPTY;
    }
    List<Path> newestFirst;
    try (Stream<Path> files = Files.list(partition)) {
      newestFirst =
          files
              .filter(f -> f.toString().endsWith(".log"))
              .sorted(Comparator.reverseOrder())
              .toList();
    }
    for (Path segment : newestFirst) {
      LogEnd end = ofSegment(segment);
      if (!end.equals(EMPTY)) {
        return end;
      }
    }
    return EMPTY;
  }

  private static LogEnd ofSegment(Path segment) throws IOException {
    LogEnd end = EMPTY;
    try (FileRecords records = FileRecords.open(segment.toFile(), false)) {
      for (RecordBatch batch : records.batches()) {
        end = new LogEnd(batch.partitionLeaderEpoch(), batch.lastOffset());
      }
      return end;
    } catch (CorruptRecordException tornTail) {
      return end;
    }
  }

  boolean isAfter(LogEnd other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(LogEnd other) {
    return ORDER.compare(this, other);
  }
}
