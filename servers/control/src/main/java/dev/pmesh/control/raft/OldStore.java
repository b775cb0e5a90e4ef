package dev.pmesh.control.raft;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.raft.RootDisk.Remains;
import dev.pmesh.protocol.wire.DiskPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What an earlier incarnation left in its Ratis store.
 *
 * @param whole false if a part of it could not be read
 */
record OldStore(Path folder, Remains remains, boolean whole) {
  private static final Logger LOG = LoggerFactory.getLogger(OldStore.class);

  /** Throws only if another release wrote the store. Damage costs what it hides, and no more. */
  static OldStore read(Path folder) throws StateFile.UnknownFormatException {
    List<Path> snapshots = new ArrayList<>();
    try {
      for (Path group : RootDisk.list(folder)) {
        RootDisk.list(group.resolve("sm")).stream()
            .filter(OldStore::isSnapshot)
            .forEach(snapshots::add);
      }
    } catch (IOException e) {
      LOG.error("{} cannot be read: {}", folder, e.toString());
      return new OldStore(folder, Remains.NONE, false);
    }
    snapshots.sort(Comparator.comparing(OldStore::endOf).reversed());
    for (Path snapshot : snapshots) {
      try {
        Remains found = replay(snapshot);
        // From an older snapshot, the log may have a gap.
        return found.position().getWitness()
                && found.position().getIndex()
                    >= Math.max(endOf(snapshots.get(0)).getIndex(), LogEnd.read(folder))
            ? new OldStore(folder, found, true)
            : new OldStore(folder, Remains.ofBackup(found.stored()), false);
      } catch (StateFile.UnknownFormatException e) {
        throw e;
      } catch (IOException e) {
        LOG.error("{} or its log cannot be read: {}", snapshot, e.toString());
      }
    }
    return new OldStore(folder, Remains.NONE, snapshots.isEmpty());
  }

  /** Whether a later log of this branch has all that this store can be needed for. */
  boolean isCoveredBy(long branch) {
    DiskPosition position = remains.position();
    return whole && (position.getVersion() == 0 || position.getBranch() == branch);
  }

  private static boolean isSnapshot(Path file) {
    return SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.toFile().getName()).matches();
  }

  private static Remains replay(Path snapshot) throws IOException {
    Ledger ledger = StateFile.open(snapshot).ledger();
    TermIndex end = endOf(snapshot);
    OldLog log = OldLog.read(snapshot.resolve("../../current").normalize());
    for (LogEntryProto entry : log.entries()) {
      if (entry.getIndex() == end.getIndex() + 1) {
        if (entry.hasStateMachineLogEntry()) {
          ledger.apply(LedgerMachine.command(entry));
        }
        end = TermIndex.valueOf(entry);
      }
    }
    return end.getIndex() >= log.reached()
        ? Remains.ofLog(ledger.save(), end.getTerm(), end.getIndex())
        : Remains.ofBackup(ledger.save());
  }

  private static TermIndex endOf(Path snapshot) {
    return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
  }
}
