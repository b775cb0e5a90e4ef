package dev.pmesh.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.audit.query.FlowScan;
import dev.pmesh.audit.repair.Repair;
import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.Disk;
import dev.pmesh.audit.store.GroupCommit;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.WardenChannels;
import dev.pmesh.protocol.internal.link.Chores;
import dev.pmesh.protocol.internal.link.EventLoops;
import dev.pmesh.protocol.tls.Credentials;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The audit side of one warden: its store, its repair and the calls that reach them. */
public final class AuditNode implements AutoCloseable {
  /**
   * How long records are kept unless a node is told otherwise: a year, and time to report on it.
   */
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(400);

  private static final Logger LOG = LoggerFactory.getLogger(AuditNode.class);
  private static final int REPAIR_MILLIS = 500;
  private static final int UPKEEP_MILLIS = 500;
  private static final int SCRUB_MILLIS = 300_000;

  /**
   * How the node is doing.
   *
   * @param caughtUp whether it has all that its cell confirmed, so that another disk may fail
   * @param writable false while the disk is full or failing
   * @param appended records taken from writers since the start
   * @param refusals those that enforcers reported to the cell since the start, by cause
   * @param bytes the size of the logs
   * @param commitLag how long the oldest unsynced batch has waited
   * @param repairLag the time since the stalest peer was last compared
   */
  public record Stats(
      boolean caughtUp,
      boolean writable,
      long appended,
      Map<String, Long> refusals,
      long bytes,
      Duration commitLag,
      Duration repairLag) {}

  private final ScheduledExecutorService repairClock = timer("pmesh-audit-tick");
  private final ScheduledExecutorService upkeep = timer("pmesh-audit-upkeep");
  private final ExecutorService pulling = pool("pmesh-audit-pull-%d", 4);
  private final ExecutorService serving = pool("pmesh-audit-serve-%d", 2);
  private final ExecutorService querying = pool("pmesh-audit-query-%d", 4);

  private final EventLoopGroup writing = EventLoops.group(1, "pmesh-commit");

  private final BatchStore store;
  private final Intake intake;
  private final GroupCommit commit;
  private final WardenChannels channels;
  private final GrpcRepair environment;
  private final Repair repair;
  private final AuditService service;
  private volatile long bytes;

  private AuditNode(
      BatchStore store, Credentials credentials, BooleanSupplier retired, Duration retention) {
    this.store = store;
    commit = new GroupCommit(store, writing);
    intake = new Intake(credentials.identity().name(), commit, retired);
    channels = new WardenChannels(credentials);
    environment = new GrpcRepair(channels, commit, retention, pulling);
    repair = new Repair(store, environment);
    service =
        new AuditService(store, intake, repair, serving, querying, environment::keepFromMillis);
  }

  /**
   * Opens the store. The supplier gives null until the node knows its cell, whose wardens should
   * all have the same retention. It also copies from the {@code retiring} wardens of other cells. A
   * warden of a retired cell confirms nothing.
   */
  public static AuditNode open(
      Disk disk,
      Credentials credentials,
      Supplier<@Nullable Cell> ownCell,
      Supplier<List<Member>> retiring,
      BooleanSupplier retired,
      Duration retention)
      throws IOException {
    BatchStore store = BatchStore.open(disk, BatchStore.Limits.DEFAULT, new SecureRandom());
    AuditNode node = new AuditNode(store, credentials, retired, retention);
    String self = credentials.identity().name();
    every(node.repairClock, 0, REPAIR_MILLIS, () -> node.tick(self, ownCell.get(), retiring.get()));
    every(node.upkeep, 0, UPKEEP_MILLIS, node::keepUp);
    every(node.upkeep, 0, UPKEEP_MILLIS, node.commit::checkDisk);
    every(node.upkeep, SCRUB_MILLIS, SCRUB_MILLIS, store::scrubNext);
    return node;
  }

  /** The services to mount on the warden's server, which must be a {@link SharedPort}. */
  public List<ServerServiceDefinition> services() {
    return List.of(ServerInterceptors.intercept(service, new Access()));
  }

  void serveFrames(Channel connection) {
    FrameAppends.serve(connection, intake, writing.next());
  }

  public Stats stats() {
    return new Stats(
        repair.caughtUp(),
        !commit.failing(),
        intake.records(),
        store.refusals(),
        bytes,
        Duration.ofNanos(commit.lagNanos()),
        Duration.ofNanos(repair.lagNanos(System.nanoTime())));
  }

  /** Whether it has caught up with its cell far enough to answer queries. */
  public boolean canAnswer() {
    return repair.canAnswer();
  }

  /** Whether it has been through all that the retiring wardens have, at least once. */
  public boolean hasInherited() {
    return repair.hasInherited();
  }

  private void tick(String self, @Nullable Cell cell, List<Member> retiring) {
    if (cell != null) {
      repair.tick(
          cell.wardens().stream().filter(warden -> !warden.name().equals(self)).toList(),
          retiring,
          System.nanoTime());
    }
  }

  private void keepUp() throws IOException {
    bytes = store.bytes();
    // Deleting comes first, since sealing can fail on a full disk.
    store.expireNext(System.currentTimeMillis(), environment.retention());
    store.upkeep(System.nanoTime());
    FlowScan.summarizeNext(store);
    store.packNext();
  }

  @Override
  public void close() {
    // No thread is interrupted, since that would close the files under the others.
    List<ExecutorService> executors = List.of(repairClock, upkeep, pulling, serving, querying);
    executors.forEach(ExecutorService::shutdown);
    channels.close();
    commit.close();
    var unused = writing.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly();
    for (ExecutorService executor : executors) {
      if (!Uninterruptibles.awaitTerminationUninterruptibly(executor, 5, SECONDS)) {
        LOG.warn("Closing the audit store under a task that is still running");
      }
    }
    try {
      store.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void every(
      ScheduledExecutorService timer, int first, int millis, Chores.Chore chore) {
    Runnable guarded = Chores.lasting("Audit upkeep", chore);
    var unused = timer.scheduleWithFixedDelay(guarded, first, millis, MILLISECONDS);
  }

  private static ScheduledExecutorService timer(String name) {
    return Executors.newSingleThreadScheduledExecutor(threads(name));
  }

  private static ExecutorService pool(String name, int size) {
    return new ThreadPoolExecutor(
        size, size, 0, SECONDS, new ArrayBlockingQueue<>(1024), threads(name));
  }

  private static ThreadFactory threads(String name) {
    return new ThreadFactoryBuilder().setDaemon(true).setNameFormat(name).build();
  }
}
