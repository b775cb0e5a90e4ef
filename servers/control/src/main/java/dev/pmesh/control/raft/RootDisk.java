package dev.pmesh.control.raft;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Iterators;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.protocol.internal.lease.ColdStart;
import dev.pmesh.protocol.internal.link.Birthmark;
import dev.pmesh.protocol.wire.DiskPosition;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A root's folder, with one Ratis store for each incarnation. An old store is only ever read, as
 * evidence for a cold start, and goes once a later incarnation holds all that was committed. One
 * that may hold more is set aside for an operator.
 */
public final class RootDisk {
  private static final Logger LOG = LoggerFactory.getLogger(RootDisk.class);

  /** The state after a whole log, uncommitted tail included, and where that log ends. */
  public record Remains(DiskPosition position, StoredState stored) {
    public static final Remains NONE =
        new Remains(
            DiskPosition.getDefaultInstance(), StoredState.of(RootState.getDefaultInstance()));

    /** A large one lacks its choices. */
    public RootState state() {
      return stored.state();
    }

    /** A backup vouches for nothing. */
    public static Remains ofBackup(RootState state) {
      return ofBackup(StoredState.of(state));
    }

    public static Remains ofBackup(StoredState stored) {
      return new Remains(position(stored.state()).build(), stored);
    }

    /** The state after a log that ends at this term and index. */
    public static Remains ofLog(RootState state, long term, long index) {
      return new Remains(
          position(state).setTerm(term).setIndex(index).setWitness(true).build(),
          StoredState.of(state));
    }

    public Remains orNewer(Remains other) {
      Remains newer = ColdStart.newest(List.of(this, other), Remains::position);
      return position.getUnreadable() ? newer.besideUnreadable() : newer;
    }

    Remains copied() {
      return new Remains(position.toBuilder().setCopied(true).build(), stored);
    }

    private Remains besideUnreadable() {
      return new Remains(position.toBuilder().setUnreadable(true).build(), stored);
    }

    private static DiskPosition.Builder position(RootState state) {

      return DiskPosition.newBuilder()
          .setEpoch(state.getEpoch())
          .setLineage(state.getLineage())
          .setBranch(Seeds.branch(state))
          .setVersion(Seeds.version(state))
          .setEdition(Seeds.edition(state))
          .setResumed(state.getDirectory().getStretches().getResumed())
          .setRoots(state.getDirectory().getRoster().getSeatsCount())
          .setRevision(state.getDirectory().getRevision());
    }
  }

  private static final String PLEDGE = "pledge";
  private static final String ASIDE = "set-aside";

  private final Path dir;

  /** What the last recovery found. An old store does not change. */
  private final Map<Path, OldStore> recovered = new ConcurrentHashMap<>();

  public RootDisk(Path dir) throws IOException {
    this.dir = Files.createDirectories(dir);
  }

  /**
   * Reads the newest log, and deletes those that it covers. No Raft may be running.
   *
   * @throws IOException also if another release wrote a store, and then nothing is deleted
   */
  public Remains recover() throws IOException {
    List<OldStore> found = new ArrayList<>();
    for (Path store : stores()) {
      found.add(offHeap(OldStore.read(store)));
    }
    recovered.clear();
    found.forEach(store -> recovered.put(store.folder(), store));
    if (found.isEmpty()) {
      return Remains.NONE;
    }
    OldStore newest = ColdStart.newest(found, store -> store.remains().position());
    for (OldStore store : found) {
      if (newest.whole()
          && !store.folder().equals(newest.folder())
          && store.isCoveredBy(newest.remains().position().getBranch())) {
        delete(store.folder());
      }
    }
    Remains remains = newest.remains();
    if (Birthmark.showsACopy(newest.folder())) {
      LOG.warn("{} is a copy. Roots that have only copies start suspended.", newest.folder());
      remains = remains.copied();
    }
    return found.stream().allMatch(OldStore::whole) ? remains : remains.besideUnreadable();
  }

  private OldStore offHeap(OldStore store) throws IOException {
    Remains found = store.remains();
    return new OldStore(
        store.folder(), new Remains(found.position(), offHeap(found.stored())), store.whole());
  }

  /** The same state, with large choices in a file of its own that has no name. */
  public StoredState offHeap(StoredState stored) throws IOException {
    return stored.isSplit()
        ? inFile(StateFile.encode(stored).iterator(), "a copy of the state")
        : stored;
  }

  /** Decodes a state from its pieces, and keeps large choices off the heap. */
  public StoredState receive(Iterator<ByteString> pieces, String origin) throws IOException {
    ByteString start = ByteString.EMPTY;
    while (pieces.hasNext() && start.size() <= StoredState.LARGE_BYTES) {
      start = start.concat(pieces.next());
    }
    if (start.size() <= StoredState.LARGE_BYTES) {
      return StoredState.of(StateFile.decode(start, origin));
    }
    return inFile(
        Iterators.concat(
            start.asReadOnlyByteBufferList().iterator(),
            Iterators.transform(pieces, ByteString::asReadOnlyByteBuffer)),
        origin);
  }

  private StoredState inFile(Iterator<ByteBuffer> pieces, String origin) throws IOException {
    Path name = Files.createTempFile(dir, "state", ".tmp");
    try (FileChannel file = FileChannel.open(name, READ, WRITE, DELETE_ON_CLOSE)) {
      StateFile.writeTo(Channels.newOutputStream(file), pieces);
      return StateFile.open(file, origin);
    }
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

  /** Clears away all other stores, now that this one has all the commits of its branch. */
  public void keepOnly(long incarnation, long branch) throws IOException {
    for (Path store : stores()) {
      if (store.equals(storeOf(incarnation))) {
        continue;
      }
      OldStore known = recovered.remove(store);
      if ((known != null ? known : OldStore.read(store)).isCoveredBy(branch)) {
        delete(store);
      } else {
        String name = store.toFile().getName() + "-" + Long.toHexString(incarnation);
        Path kept = Files.move(store, Files.createDirectories(dir.resolve(ASIDE)).resolve(name));
        LOG.warn("Keeping {}, which is damaged or from before a restore. It is not used.", kept);
      }
    }
  }

  /** Ratis forces its log, but neither a snapshot that it was sent nor any folder. */
  static void sync(Path store) throws IOException {
    StateFile.force(store.resolve("../.."));
    StateFile.force(store.resolve(".."));
    StateFile.force(store);
    for (Path group : list(store).stream().filter(Files::isDirectory).toList()) {
      for (Path snapshot : list(group.resolve("sm"))) {
        StateFile.force(snapshot);
      }
      StateFile.force(group);
      StateFile.force(group.resolve("current"));
      StateFile.force(group.resolve("sm"));
    }
  }

  private List<Path> stores() throws IOException {
    return list(dir).stream().filter(f -> Files.isDirectory(f) && !f.endsWith(ASIDE)).toList();
  }

  static List<Path> list(Path folder) throws IOException {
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
