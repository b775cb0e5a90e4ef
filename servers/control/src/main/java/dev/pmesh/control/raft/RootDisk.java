package dev.pmesh.control.raft;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.protocol.internal.lease.ColdStart;
import dev.pmesh.protocol.internal.link.Birthmark;
import dev.pmesh.protocol.wire.DiskPosition;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
  public record Remains(DiskPosition position, RootState state) {
    public static final Remains NONE =
        new Remains(DiskPosition.getDefaultInstance(), RootState.getDefaultInstance());

    /** A backup vouches for nothing. */
    public static Remains ofBackup(RootState state) {
      return new Remains(position(state).build(), state);
    }

    /** The state after a log that ends at this term and index. */
    public static Remains ofLog(RootState state, long term, long index) {
      return new Remains(
          position(state).setTerm(term).setIndex(index).setWitness(true).build(), state);
    }

    public Remains orNewer(Remains other) {
      Remains newer = ColdStart.newest(List.of(this, other), Remains::position);
      return position.getUnreadable() ? newer.besideUnreadable() : newer;
    }

    Remains copied() {
      return new Remains(position.toBuilder().setCopied(true).build(), state);
    }

    private Remains besideUnreadable() {
      return new Remains(position.toBuilder().setUnreadable(true).build(), state);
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
      found.add(OldStore.read(store));
    }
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
      if (OldStore.read(store).isCoveredBy(branch)) {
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
