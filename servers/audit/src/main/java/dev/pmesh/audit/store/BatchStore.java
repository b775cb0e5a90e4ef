package dev.pmesh.audit.store;

import com.google.common.collect.Iterators;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import dev.pmesh.protocol.audit.wire.Run;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One warden's set of batches. It has no thread or clock of its own. Commits, upkeep and reads may
 * run at once, but upkeep only on one thread. Reads throw {@link DamageException}.
 */
public final class BatchStore implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(BatchStore.class);
  private static final String PROBE = "probe";
  private static final long SEGMENT_MILLIS = Duration.ofDays(1).toMillis();

  /** A segment is sealed when its log has this many bytes, or its index this many entries. */
  public record Limits(int segmentBytes, int segmentKeys) {
    public static final Limits DEFAULT = new Limits(64 << 20, 300_000);
  }

  private final Disk disk;
  private final Limits limits;
  private final RandomGenerator random;
  private final Ages ages;
  private final List<Segment> segments = new CopyOnWriteArrayList<>();
  private final RefusalTotals refusals = new RefusalTotals();

  private final LastReports lastReports = new LastReports();
  private volatile Holdings holdings;
  private volatile @Nullable Segment active;
  private volatile boolean recounting;
  private long nextNumber = 1;
  private int scrubbed;
  private long timedSegment;
  private long timedFromMillis;

  private BatchStore(Disk disk, Limits limits, RandomGenerator random) {
    this.disk = disk;
    this.limits = limits;
    this.random = random;
    ages = new Ages(disk);
    holdings = new Holdings(random.nextLong());
  }

  /** Opens what is on a disk. It writes nothing, so it works on a full one. */
  public static BatchStore open(Disk disk, Limits limits, RandomGenerator random)
      throws IOException {
    BatchStore store = new BatchStore(disk, limits, random);
    try {
      store.recover();
    } catch (IOException | RuntimeException e) {
      store.close();
      throw e;
    }
    return store;
  }

  private void recover() throws IOException {
    Set<String> files = new TreeSet<>(disk.list());
    Set<Long> opened = new HashSet<>();
    for (String name : files) {
      if (name.matches("\\d{12}\\.(logz?|idxz?|sum)")) {
        long number = Long.parseLong(name.substring(0, 12));
        // A stray index keeps its number too, or a new log could be taken for the one it describes.
        nextNumber = number + 1;
        if (name.contains(".log") && opened.add(number)) {
          Segment segment = new Segment(disk, number, files);
          segments.add(segment);
          segment.recover(files);
        }
      }
    }
    ages.recover(files);
    nextNumber = Math.max(nextNumber, ages.lastNumber() + 1);
    recount();
  }

  /** Retention counts from the later of two clocks, so that one slow clock deletes nothing. */
  static long agesFromMillis(Batch batch) {
    return Math.max(batch.getTimeMillis(), batch.getReceivedMillis());
  }

  /** Makes the batches durable with one sync. Those already held are not written again. */
  public synchronized void commit(List<CheckedBatch> batches) throws IOException {
    IdSet fresh = new IdSet();
    List<CheckedBatch> unheld = new ArrayList<>();
    for (CheckedBatch checked : batches) {
      Run run = IdSet.run(checked.batch());
      if (!holdings.contains(run) && !fresh.contains(run)) {
        fresh.add(run);
        unheld.add(checked);
      }
    }
    if (!unheld.isEmpty()) {
      append(unheld);
      fresh.runs().forEach(holdings::add);
      unheld.forEach(refusals::add);
      unheld.forEach(checked -> checked.report().ifPresent(lastReports::note));
    }
  }

  /** The refusals stored since opening, whether a writer or repair brought them, by cause. */
  public Map<String, Long> refusals() {
    return refusals.snapshot();
  }

  /** It has the tallies stored since opening. Whoever reads the older ones adds them. */
  public LastReports lastReports() {
    return lastReports;
  }

  private void append(List<CheckedBatch> batches) throws IOException {
    if (!disk.hasRoom()) {
      throw new IOException("the audit disk is full");
    }
    Segment segment = active;
    if (segment == null) {
      segment = new Segment(disk, nextNumber++, Set.of());
      active = segment;
      segments.add(segment);
    }
    try {
      segment.append(batches);
    } catch (IOException e) {
      try {
        segment.dropUnsynced();
      } catch (IOException alsoFailed) {
        active = null;
        e.addSuppressed(alsoFailed);
      }
      throw e;
    }
    if (segment.exceeds(limits)) {
      active = null;
    }
  }

  /** Whether the disk has room for more records. */
  public boolean hasRoom() throws IOException {
    return disk.hasRoom();
  }

  /** Throws unless the disk takes a small write. */
  public void tryWriting() throws IOException {
    try (Disk.File file = disk.open(PROBE)) {
      file.write(0, ByteBuffer.allocate(4096));
      file.sync();
    } finally {
      disk.delete(PROBE);
    }
  }

  /** What is durable here. A new epoch means that something may have been lost. */
  public Holdings holdings() {
    return holdings;
  }

  /** Returns as many of the wanted batches as fit in one reply. */
  public FetchReply fetch(FetchRequest request) {
    return new Fetcher(segments, holdings).fetch(request);
  }

  /** The batches under a term whose time is in {@code [from, to)}, in order of time. */
  public Iterator<Located> scan(Term term, long fromMillis, long toMillis, boolean newestFirst) {
    List<Iterator<Located>> parts =
        segments.stream()
            .map(s -> s.scan(term, fromMillis, toMillis, newestFirst))
            .filter(Iterator::hasNext)
            .toList();
    Comparator<Located> order = Comparator.comparingLong(Located::timeMillis);
    return Iterators.mergeSorted(parts, newestFirst ? order.reversed() : order);
  }

  /** The segments, oldest first. */
  public List<Segment> segments() {
    return List.copyOf(segments);
  }

  /** Sets damage aside, and seals the closed segments. The time is a monotonic clock's. */
  public void upkeep(long nowNanos) throws IOException {
    ages.advance(nowNanos);
    if (damaged()) {
      recount();
    }
    Segment current = active;
    // By this warden's clock. By a writer's, a slow one would have a segment closed at every turn.
    if (current != null && current.number() != timedSegment) {
      timedSegment = current.number();
      timedFromMillis = ages.ranMillis();
    } else if (current != null && ages.ranMillis() - timedFromMillis > SEGMENT_MILLIS) {
      retire(current);
    }
    List<Segment> closed = closedSegments();
    closed.forEach(segment -> ages.closed(segment.number()));
    for (Segment segment : closed) {
      segment.seal();
    }
    ages.saveIfDue();
  }

  /**
   * Deletes one segment at most, as a part of upkeep. All its records must be past retention by the
   * wall clock, and this warden must also have run for that long with them.
   */
  public void expireNext(long wallMillis, Duration retention) throws IOException {
    if (damaged()) {
      recount();
    }
    for (Segment segment : closedSegments()) {
      long newestMillis = segment.index().times().agesFromMillis();
      if (newestMillis < wallMillis - retention.toMillis()
          && ages.hasHeld(segment.number(), retention)) {
        LOG.info(
            "Deleting audit segment {}, with {} bytes of records up to {}, after {} days",
            segment.number(),
            segment.bytes(),
            Instant.ofEpochMilli(newestMillis),
            retention.toDays());
        ages.forgetBefore(segments.get(0).number());
        for (Run run : segment.index().runs()) {
          if (holdings.remove(run)) {
            lastReports.forget(run.getIncarnation());
          }
        }
        segments.remove(segment);
        segment.delete();
        return;
      }
    }
  }

  /** Compresses one sealed segment at most, as a part of upkeep. */
  public void packNext() throws IOException {
    Optional<Segment> next = segments.stream().filter(Segment::needsPacking).findFirst();
    if (next.isPresent()) {
      next.get().pack();
    }
  }

  /** Verifies the next segment in turn. */
  public void scrubNext() {
    if (!segments.isEmpty()) {
      scrubbed = (scrubbed + 1) % segments.size();
      segments.get(scrubbed).scrub();
    }
  }

  /** Whether a read has met damage that upkeep has not dealt with yet. */
  public boolean damaged() {
    return recounting || segments.stream().anyMatch(Segment::damaged);
  }

  /** The size of the logs. */
  public long bytes() throws IOException {
    long bytes = 0;
    for (Segment segment : segments) {
      bytes += segment.bytes();
    }
    return bytes;
  }

  private synchronized List<Segment> closedSegments() {
    return segments.stream().filter(segment -> !segment.equals(active)).toList();
  }

  private synchronized void retire(Segment segment) {
    if (segment.equals(active)) {
      active = null;
    }
  }

  /** Works out afresh what is held, under a new epoch, so that repair starts over. */
  private synchronized void recount() throws IOException {
    recounting = true;
    Holdings counted = new Holdings(random.nextLong());
    for (Segment segment : segments) {
      intactRuns(segment).forEach(counted::add);
    }
    holdings = counted;
    recounting = false;
  }

  private List<Run> intactRuns(Segment segment) throws IOException {
    try {
      if (!segment.damaged()) {
        return segment.index().runs();
      }
    } catch (DamageException e) {
      LOG.warn("{}", e.getMessage());
    }
    LOG.warn("Indexing a damaged audit segment again; what it lost is fetched from the cell");
    retire(segment);
    segment.reindex();
    return segment.index().runs();
  }

  @Override
  public synchronized void close() throws IOException {
    for (Segment segment : segments) {
      segment.close();
    }
  }
}
