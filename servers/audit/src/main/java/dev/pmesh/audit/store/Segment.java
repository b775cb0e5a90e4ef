package dev.pmesh.audit.store;

import com.google.common.collect.Iterators;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.FlowsReply;
import java.io.Closeable;
import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A log and its index. Only the process that created a segment appends to it. */
public final class Segment implements Closeable {
  private static final int LOG_BLOCK_BYTES = 32 << 10;
  private static final int INDEX_BLOCK_BYTES = 8 << 10;

  private final Disk disk;
  private final long number;
  private final SegmentFile logFile;
  private final BatchLog log;

  private volatile Index index = new MemoryIndex();
  private volatile boolean damaged;
  private volatile boolean summarized;
  private boolean hasSummaryFile;
  private @Nullable SegmentFile indexFile;
  private boolean packingTried;

  Segment(Disk disk, long number, Set<String> files) throws IOException {
    this.disk = disk;
    this.number = number;
    logFile = new SegmentFile(disk, name(".log"), files);
    log = new BatchLog(logFile);
  }

  /** Finds what an earlier process left in the files. */
  void recover(Set<String> files) throws IOException {
    hasSummaryFile = files.contains(name(".sum"));
    summarized = hasSummaryFile;
    if (SegmentFile.exists(name(".idx"), files)) {
      indexFile = new SegmentFile(disk, name(".idx"), files);
      IndexFile sealed = IndexFile.open(indexFile(), logFile.size(), this::damage);
      if (sealed != null) {
        index = sealed;
        return;
      }
    }
    // A killed process may have left writes in the page cache, and they will count as held.
    logFile.sync();
    reindex();
  }

  /** Indexes what is intact in the log now. */
  void reindex() throws IOException {
    MemoryIndex fresh = new MemoryIndex();
    log.scan((batch, offset) -> fresh.add(new CheckedBatch(batch), offset));
    summarized = false;
    index = fresh;
    damaged = false;
  }

  void append(List<CheckedBatch> batches) throws IOException {
    log.append(batches, ((MemoryIndex) index)::add);
  }

  void dropUnsynced() throws IOException {
    log.dropUnsynced();
  }

  boolean exceeds(BatchStore.Limits limits) {
    return log.written() >= limits.segmentBytes()
        || ((MemoryIndex) index).size() >= limits.segmentKeys();
  }

  /** Moves the index from memory to disk, unless it is there. Nothing is appended afterwards. */
  void seal() throws IOException {
    if (index instanceof MemoryIndex memory) {
      if (hasSummaryFile) {
        // The sum is of what the log once had, and would be judged by the new index's times.
        try (Disk.File file = disk.open(name(".sum"))) {
          file.truncate(0);
          file.sync();
        }
      }
      IndexFile.write(indexFile(), memory, logFile.size());
      IndexFile sealed = IndexFile.open(indexFile(), logFile.size(), this::damage);
      if (sealed == null) {
        throw new IOException(name(".idx") + " does not read back");
      }
      index = sealed;
      packingTried = false;
    }
  }

  /** Whether it is sealed, and {@link #pack} has yet to be tried. */
  boolean needsPacking() {
    return !packingTried
        && !damaged
        && index instanceof IndexFile
        && !(logFile.isPacked() && Objects.requireNonNull(indexFile).isPacked());
  }

  /** One that fails stays as it is until the next start, so that it does not hold up the others. */
  void pack() throws IOException {
    packingTried = true;
    logFile.pack(LOG_BLOCK_BYTES);
    indexFile().pack(INDEX_BLOCK_BYTES);
  }

  /** Reads every batch, so that decay is noticed while the other copies are still good. */
  void scrub() {
    Iterator<Key> keys =
        index.range(
            Index.Table.IDS,
            Key.before(Long.MIN_VALUE, 0),
            Key.before(Long.MAX_VALUE, Long.MAX_VALUE),
            false);
    keys.forEachRemaining(this::read);
  }

  Batch read(Key key) {
    Batch batch = log.read(key.offset());
    if (batch == null) {
      throw damage(null);
    }
    return batch;
  }

  /** Rises with each new segment. */
  public long number() {
    return number;
  }

  /** The batches under a term whose time is in {@code [from, to)}, in order of time. */
  public Iterator<Located> scan(Term term, long fromMillis, long toMillis, boolean newestFirst) {
    Index current = index;
    if (Math.max(fromMillis, current.times().minMillis()) >= toMillis
        || current.times().maxMillis() < fromMillis) {
      return Collections.emptyIterator();
    }
    Key from = Key.before(term.hash(), fromMillis);
    Key to = Key.before(term.hash(), toMillis);
    return Iterators.transform(
        current.range(Index.Table.TERMS, from, to, newestFirst), key -> new Located(this, key));
  }

  /** The sum of its tallies, if there is one and the whole segment is in {@code [from, to)}. */
  public Optional<FlowsReply> summaryWithin(long fromMillis, long toMillis) {
    Index.Times times = index.times();
    if (!summarized || times.minMillis() < fromMillis || times.maxMillis() >= toMillis) {
      return Optional.empty();
    }
    Optional<FlowsReply> summary;
    try (Disk.File file = disk.open(name(".sum"))) {
      summary = SummaryFile.read(file, logFile.size());
    } catch (IOException unreadable) {
      summary = Optional.empty();
    }
    if (summary.isEmpty()) {
      summarized = false;
    }
    return summary;
  }

  /** Whether it is sealed, and has no usable sum of its tallies. */
  public boolean needsSummary() {
    return !summarized && !damaged && index instanceof IndexFile;
  }

  /** Keeps the sum of its tallies. Only the thread that does upkeep may call this. */
  public void summarize(FlowsReply sum) throws IOException {
    hasSummaryFile = true;
    try (Disk.File file = disk.open(name(".sum"))) {
      SummaryFile.write(file, logFile.size(), sum);
    }
    summarized = true;
  }

  Index index() {
    return index;
  }

  boolean damaged() {
    return damaged;
  }

  long bytes() throws IOException {
    return logFile.bytesOnDisk();
  }

  void delete() throws IOException {
    close();
    summarized = false;
    disk.delete(name(".sum"));
    SegmentFile.delete(disk, name(".idx"));
    SegmentFile.delete(disk, name(".log"));
  }

  @Override
  public void close() throws IOException {
    try (logFile) {
      if (indexFile != null) {
        indexFile.close();
      }
    }
  }

  private SegmentFile indexFile() throws IOException {
    if (indexFile == null) {
      indexFile = new SegmentFile(disk, name(".idx"), Set.of());
    }
    return indexFile;
  }

  private DamageException damage(@Nullable IOException cause) {
    damaged = true;
    return new DamageException(name(""), cause);
  }

  private String name(String suffix) {
    return String.format(Locale.ROOT, "%012d%s", number, suffix);
  }
}
