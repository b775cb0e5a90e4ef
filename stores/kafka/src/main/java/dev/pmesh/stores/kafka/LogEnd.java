package dev.pmesh.stores.kafka;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile;
import org.apache.kafka.storage.internals.log.EpochEntry;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogFileUtils;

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

  /**
   * Where a partition's folder will end once Kafka has recovered it: at the last batch before the
   * first damage that it will find, or else where the records expired.
   */
  static LogEnd of(Path partition) throws IOException {
    List<Path> all = segments(partition);
    for (Path segment : Lists.reverse(SegmentScan.survivors(partition, all))) {
      LogEnd end = SegmentScan.of(segment).end();
      if (!end.equals(EMPTY)) {
        return end;
      }
    }
    return all.isEmpty() ? EMPTY : ofExpired(all.get(0));
  }

  interface Reader<T> {
    LogEnd of(T partition) throws IOException;
  }

  /** Reads many side by side. */
  static <T> List<LogEnd> ofEach(List<T> partitions, Reader<T> reader) throws IOException {
    ExecutorService threads = ForkJoinPool.commonPool();
    List<LogEnd> ends = new ArrayList<>();
    for (Future<LogEnd> end :
        partitions.stream().map(one -> threads.submit(() -> reader.of(one))).toList()) {
      ends.add(Futures.getChecked(end, IOException.class));
    }
    return ends;
  }

  /** The oldest comes first. */
  static List<Path> segments(Path partition) throws IOException {
    if (!Files.isDirectory(partition)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(partition)) {
      return files.filter(f -> f.toString().endsWith(".log")).sorted().toList();
    }
  }

  /**
   * Gives an epoch to each copy that was rebuilt after its records had expired, and so knows none.
   * Only committed records expire, so it is no older than any copy that it reaches past.
   */
  static Map<Integer, LogEnd> withEpochs(Map<Integer, LogEnd> copies) {
    return Map.copyOf(Maps.transformValues(copies, end -> end.withEpochFrom(copies.values())));
  }

  private LogEnd withEpochFrom(Collection<LogEnd> copies) {
    if (epoch != EMPTY.epoch || offset == EMPTY.offset) {
      return this;
    }
    return new LogEnd(
        copies.stream().filter(c -> c.offset <= offset).mapToInt(LogEnd::epoch).max().orElse(epoch),
        offset);
  }

  /** A copy with no records still ends where its first segment begins. */
  private static LogEnd ofExpired(Path firstSegment) throws IOException {
    long start = LogFileUtils.offsetFromFile(firstSegment.toFile());
    if (start == 0) {
      return EMPTY;
    }
    File epochs = LeaderEpochCheckpointFile.newFile(firstSegment.toFile().getParentFile());
    List<EpochEntry> known =
        epochs.exists()
            ? new LeaderEpochCheckpointFile(epochs, new LogDirFailureChannel(1)).read()
            : List.of();
    return new LogEnd(
        known.stream()
            .filter(entry -> entry.startOffset() <= start)
            .mapToInt(EpochEntry::epoch)
            .max()
            .orElse(EMPTY.epoch),
        start - 1);
  }

  static LogEnd read(DataInput in) throws IOException {
    return new LogEnd(in.readInt(), in.readLong());
  }

  void write(DataOutput out) throws IOException {
    out.writeInt(epoch);
    out.writeLong(offset);
  }

  boolean isAfter(LogEnd other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(LogEnd other) {
    return ORDER.compare(this, other);
  }
}
