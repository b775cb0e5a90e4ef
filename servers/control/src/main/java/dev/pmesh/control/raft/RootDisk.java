package dev.pmesh.control.raft;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.internal.lease.ColdStart;
import dev.pmesh.protocol.wire.DiskPosition;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A root's folder, with one Ratis store for each incarnation. An old store is only ever read, as
 * evidence for a cold start, and goes once a later incarnation holds all that was committed.
 */
public final class RootDisk {
  private static final Logger LOG = LoggerFactory.getLogger(RootDisk.class);

  /** The state after a whole log, uncommitted tail included, and where that log ends. */
  public record Remains(DiskPosition position, RootState state) {
    public static final Remains NONE =
        new Remains(DiskPosition.getDefaultInstance(), RootState.getDefaultInstance());

    /** A backup ranks below every real log of its epoch, and vouches for nothing. */
    public static Remains ofBackup(RootState state) {
      return new Remains(DiskPosition.newBuilder().setEpoch(state.getEpoch()).build(), state);
    }

    public Remains orNewer(Remains other) {
      return ColdStart.NEWEST_LAST.compare(other.position, position) > 0 ? other : this;
    }
  }

  private static final String PLEDGE = "pledge";

  private final Path dir;

  public RootDisk(Path dir) throws IOException {
    this.dir = Files.createDirectories(dir);
  }

  /**
   * Reads the newest log, and deletes the readable ones that it outranks. No Raft may be running.
   */
  public Remains recover() throws IOException {
    Remains newest = Remains.NONE;
    Path kept = null;
    for (Path store : stores()) {
      Optional<Remains> found = tryRead(store);
      if (found.isPresent()) {
        Path outranked = store;
        if (kept == null || !newest.orNewer(found.get()).equals(newest)) {
          outranked = kept;
          kept = store;
          newest = found.get();
        }
        if (outranked != null) {
          delete(outranked);
        }
      }
    }
    return newest;
  }

  /** The epoch of the last pledge, or zero. A damaged record of it makes this an old disk. */
  public long pledgedEpoch() {
    Path file = dir.resolve(PLEDGE);
    try {
      return Files.exists(file) ? StateFile.read(file).getEpoch() : 0;
    } catch (IOException e) {
      LOG.warn("Ignoring {}, which cannot be read: {}", file, e.toString());
      return 0;
    }
  }

  /** Durable on return. */
  public void pledge(long epoch) throws IOException {
    RootState.Builder state = RootState.newBuilder().setFormat(Ledger.FORMAT).setEpoch(epoch);
    StateFile.write(dir.resolve(PLEDGE), state.build());
    StateFile.force(dir.resolve(".."));
  }

  public Path storeOf(long incarnation) {
    return dir.resolve(Long.toHexString(incarnation));
  }

  /** Deletes all other stores. */
  public void keepOnly(long incarnation) throws IOException {
    for (Path store : stores()) {
      if (!store.equals(storeOf(incarnation))) {
        delete(store);
      }
    }
  }

  /** Ratis forces its log, but neither a snapshot that it was sent nor any folder. */
  static void sync(Path store) throws IOException {
    StateFile.force(store.resolve("../.."));
    StateFile.force(store.resolve(".."));
    StateFile.force(store);
    for (Path group : list(store)) {
      for (Path snapshot : list(group.resolve("sm"))) {
        StateFile.force(snapshot);
      }
      StateFile.force(group);
      StateFile.force(group.resolve("current"));
      StateFile.force(group.resolve("sm"));
    }
  }

  private List<Path> stores() throws IOException {
    return list(dir).stream().filter(Files::isDirectory).toList();
  }

  private static Optional<Remains> tryRead(Path store) {
    try {
      Remains newest = Remains.NONE;
      for (Path group : list(store)) {
        newest = newest.orNewer(replay(group));
      }
      return Optional.of(newest);
    } catch (IOException e) {
      LOG.warn("Ignoring {}, which cannot be read: {}", store, e.toString());
      return Optional.empty();
    }
  }

  private static Remains replay(Path group) throws IOException {
    Optional<Path> snapshot =
        list(group.resolve("sm")).stream()
            .filter(
                f ->
                    SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(f.toFile().getName())
                        .matches())
            .max(Comparator.comparing(RootDisk::endOf));
    if (snapshot.isEmpty()) {
      return Remains.NONE;
    }
    Ledger ledger = new Ledger(StateFile.read(snapshot.get()));
    TermIndex end = endOf(snapshot.get());
    for (LogEntryProto entry : entries(group.resolve("current"))) {
      if (entry.getIndex() == end.getIndex() + 1) {
        if (entry.hasStateMachineLogEntry()) {
          ledger.apply(LedgerMachine.command(entry));
        }
        end = TermIndex.valueOf(entry);
      }
    }
    RootState state = ledger.save();
    return new Remains(
        DiskPosition.newBuilder()
            .setEpoch(state.getEpoch())
            .setTerm(end.getTerm())
            .setIndex(end.getIndex())
            .setWitness(true)
            .build(),
        state);
  }

  /** A torn or damaged entry ends its segment, which leaves a shorter but valid log. */
  private static List<LogEntryProto> entries(Path folder) throws IOException {
    List<LogSegmentPath> segments =
        list(folder).stream()
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    List<LogEntryProto> entries = new ArrayList<>();
    for (LogSegmentPath segment : segments) {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          Replica.MAX_ENTRY,
          CorruptionPolicy.WARN_AND_RETURN,
          null,
          entries::add);
    }
    return entries;
  }

  private static TermIndex endOf(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }

  private static List<Path> list(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    }
  }

  private static void delete(Path store) throws IOException {
    MoreFiles.deleteRecursively(store, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
