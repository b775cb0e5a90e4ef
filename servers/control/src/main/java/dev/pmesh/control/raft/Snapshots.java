package dev.pmesh.control.raft;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.internal.link.PackedLists;
import dev.pmesh.protocol.wire.Command;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a snapshot is due, and writes it while later entries are applied. Only the rename
 * into Ratis's folder happens on Ratis's thread.
 */
final class Snapshots implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
  private static final int MOST_ENTRIES = 4_096;

  /** In what a packed choice takes to replay. A start replays a second or two at most. */
  private static final long MOST_WORK = 4_000_000;

  private static final int WORK_A_SINGLE_CHOICE = 30;
  private static final int BYTES_A_WORK = 32;

  private record Written(TermIndex end, MD5Hash digest) {}

  /** Has Ratis call {@link #adopt}, and returns once it has. */
  interface Offer {
    void make() throws IOException;
  }

  private final SimpleStateMachineStorage storage;
  private final Path next;
  private final Offer offer;
  private final AtomicBoolean busy = new AtomicBoolean();
  private final AtomicReference<@Nullable Written> written = new AtomicReference<>();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-snapshots").build());
  private int entries;
  private long work;

  /** The folder must be on the storage's disk, and not the one that a sent snapshot replaces. */
  Snapshots(SimpleStateMachineStorage storage, Path folder, Offer offer) {
    this.storage = storage;
    this.next = folder.resolve("next-snapshot");
    this.offer = offer;
  }

  /** Call it after each entry, before the ledger changes again. */
  void applied(Command command, TermIndex end, Ledger ledger) {
    entries++;
    work +=
        command.getSerializedSize() / BYTES_A_WORK
            + (long) command.getChoices().getChoicesCount() * WORK_A_SINGLE_CHOICE
            + command.getChoices().getPackedList().stream().mapToLong(PackedLists::size).sum();
    if ((entries >= MOST_ENTRIES || work >= MOST_WORK) && busy.compareAndSet(false, true)) {
      entries = 0;
      work = 0;
      StoredState state = StoredState.of(ledger.save());
      writer.execute(() -> writeAndOffer(end, state));
    }
  }

  private void writeAndOffer(TermIndex end, StoredState state) {
    try {
      write(end, state);
      offer.make();
    } catch (IOException | RuntimeException e) {
      if (!writer.isShutdown()) {
        LOG.warn("No snapshot was taken at {}, so the log grows until the next", end, e);
      }
    } finally {
      busy.set(false);
    }
  }

  void write(TermIndex end, StoredState state) throws IOException {
    synchronized (this) {
      // From here on an earlier one, which Ratis never took, is not in the file.
      written.set(null);
    }
    StateFile.write(next, state);
    written.set(new Written(end, MD5FileUtil.computeMd5ForFile(next.toFile())));
  }

  /** Makes what was last written the latest snapshot, unless a later was sent. Gives its index. */
  synchronized long adopt() throws IOException {
    Written ready = written.getAndSet(null);
    SnapshotInfo latest = storage.getLatestSnapshot();
    if (ready == null || (latest != null && latest.getIndex() >= ready.end.getIndex())) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    File file = storage.getSnapshotFile(ready.end.getTerm(), ready.end.getIndex());
    MD5FileUtil.saveMD5File(file, ready.digest);
    Files.move(next, file.toPath(), StandardCopyOption.ATOMIC_MOVE);
    StateFile.force(file.toPath().resolveSibling("."));
    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(file.toPath(), ready.digest), ready.end));
    return ready.end.getIndex();
  }

  /** Nothing is written once it returns. */
  @Override
  public void close() {
    writer.shutdownNow();
    Uninterruptibles.awaitTerminationUninterruptibly(writer);
  }
}
