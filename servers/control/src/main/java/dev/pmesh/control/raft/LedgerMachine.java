package dev.pmesh.control.raft;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/**
 * Feeds Ratis's log to the {@link Ledger}. A founder's seed is its first snapshot, so the log never
 * starts at zero and a newcomer is always sent a snapshot before any entry.
 */
final class LedgerMachine extends BaseStateMachine {
  /**
   * Not term 0: Ratis takes that for an empty log, and disregards the votes of those who have it.
   */
  private static final TermIndex SEED = TermIndex.valueOf(1, 1);

  private static final long SNAPSHOT_PATIENCE_MILLIS = 30_000;

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final Runnable onApplied;
  private final Object progress = new Object();
  private @Nullable StoredState seed;
  private volatile @Nullable Ledger ledger;
  private volatile @Nullable Snapshots snapshots;
  private volatile boolean logFailed;

  /** No later entry has changed the ledger, so a root that has applied this one is up to date. */
  private volatile long changedAt;

  LedgerMachine(@Nullable StoredState seed, Runnable onApplied) {
    this.seed = seed;
    this.onApplied = onApplied;
  }

  static Command command(LogEntryProto entry) throws IOException {
    return Command.parseFrom(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
  }

  /** Null until a newcomer has been sent its first snapshot. */
  @Nullable Ledger ledger() {
    return ledger;
  }

  /** Ratis holds on to a closed machine, and the disk's state needs the room to be read. */
  void release() {
    ledger = null;
  }

  long changedAt() {
    return changedAt;
  }

  boolean hasLogFailed() {
    return logFailed;
  }

  /** Ratis stays up after this, but fails every later write to its log. */
  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    logFailed = true;
  }

  /** Whether the index was applied in time. */
  boolean awaitApplied(long index, long nanos) throws InterruptedException {
    long end = System.nanoTime() + nanos;
    synchronized (progress) {
      while (ledger == null || getLastAppliedTermIndex().getIndex() < index) {
        if (end - System.nanoTime() <= 0) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(progress, end - System.nanoTime());
      }
    }
    return true;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage raft)
      throws IOException {
    super.initialize(server, group, raft);
    storage.init(raft);
    Snapshots own =
        new Snapshots(
            storage, raft.getStorageDir().getRoot().toPath(), () -> askForSnapshot(server, group));
    snapshots = own;
    if (seed != null) {
      own.write(SEED, seed);
      var unused = own.adopt();
      seed = null;
    }
    reinitialize();
  }

  @Override
  public void pause() {
    getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING);
    getLifeCycle().compareAndTransition(LifeCycle.State.PAUSING, LifeCycle.State.PAUSED);
  }

  @Override
  public void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::load, IOException.class);
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    Command command;
    try {
      command = command(entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Ledger applying = Objects.requireNonNull(ledger);
    Outcome outcome = applying.apply(command);
    if (Ledger.mayChange(command)) {
      // First, for a reader that has waited for this entry.
      changedAt = entry.getIndex();
    }
    updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    if (Ledger.mayChange(command)) {
      onApplied.run();
    }
    Objects.requireNonNull(snapshots).applied(command, TermIndex.valueOf(entry), applying);
    byte[] reply = outcome.toBuilder().setIndex(changedAt).build().toByteArray();
    return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(reply)));
  }

  /** Ratis's own entries come through here too, and a reader may be waiting for one. */
  @Override
  protected boolean updateLastAppliedTermIndex(TermIndex applied) {
    boolean updated = super.updateLastAppliedTermIndex(applied);
    wakeReaders();
    return updated;
  }

  @Override
  public long takeSnapshot() throws IOException {
    return Objects.requireNonNull(snapshots).adopt();
  }

  private static void askForSnapshot(RaftServer server, RaftGroupId group) throws IOException {
    RaftClientReply reply =
        server.snapshotManagement(
            SnapshotManagementRequest.newCreate(
                ClientId.randomId(), server.getId(), group, 0, SNAPSHOT_PATIENCE_MILLIS, 1));
    if (!reply.isSuccess()) {
      throw new IOException(reply.getException());
    }
  }

  @Override
  public void close() throws IOException {
    Snapshots own = snapshots;
    if (own != null) {
      own.close();
    }
    super.close();
  }

  private void load() throws IOException {
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot != null) {
      ledger = StateFile.open(snapshot.getFile().getPath()).ledger();
      changedAt = snapshot.getIndex();
      setLastAppliedTermIndex(snapshot.getTermIndex());
      wakeReaders();
      onApplied.run();
    }
  }

  private void wakeReaders() {
    synchronized (progress) {
      progress.notifyAll();
    }
  }
}
