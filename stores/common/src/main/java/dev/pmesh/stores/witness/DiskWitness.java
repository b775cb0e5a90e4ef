package dev.pmesh.stores.witness;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Chores;
import dev.pmesh.protocol.internal.link.Failover;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.DiskCount;
import dev.pmesh.protocol.wire.RecordedCount;
import dev.pmesh.protocol.wire.WitnessGrpc;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Raises a {@link Count} each second, first on a store's disk and then at the roots. Whichever of
 * the two later has less than the other has seen went back in time. No request waits for it.
 */
public final class DiskWitness {
  private static final Duration BEAT = Duration.ofSeconds(1);
  private static final Duration FIRST_RETRY = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** All snapshots from a time with no answer have one count, so a longer one leaves no proof. */
  private static final int MOST_MISSED = 10;

  private final String disk;
  private final Path file;
  private final @Nullable Function<DiskCount, RecordedCount> roots;
  private volatile @Nullable RecordedCount recorded;
  private volatile boolean unanswered;
  private volatile @Nullable Obedience obedience;

  DiskWitness(String disk, Path file, @Nullable Function<DiskCount, RecordedCount> roots) {
    this.disk = disk;
    this.file = file;
    this.roots = roots;
  }

  /**
   * Does nothing until it is started.
   *
   * @param disk a name that no other node of this control plane has
   * @param file on the same volume as the node's data
   * @param roots their addresses. With none, every verdict is {@link Verdict#UNKNOWN}.
   */
  public static DiskWitness of(String disk, Path file, Credentials store, List<String> roots) {
    if (roots.isEmpty()) {
      return new DiskWitness(disk, file, null);
    }
    Failover nodes = new Failover(new Channels(store), () -> roots);
    return new DiskWitness(
        disk,
        file,
        count ->
            nodes.callAny(
                PATIENCE,
                Duration.ZERO,
                (root, deadline) ->
                    WitnessGrpc.newFutureStub(root).withDeadline(deadline).compare(count)));
  }

  /**
   * Counts for as long as the process lives.
   *
   * @param sound whether the node has caught up, after which its disk counts again whatever it was
   */
  public void start(BooleanSupplier sound) throws IOException {
    if (roots == null) {
      // The count stands still from now on, and must not pass for current at a later start.
      acknowledge();
      return;
    }
    Runnable beat = Chores.lasting("Comparing this disk with the roots", () -> beat(sound));
    Runnable beats =
        () -> {
          while (true) {
            beat.run();
            Uninterruptibles.sleepUninterruptibly(recorded == null ? FIRST_RETRY : BEAT);
          }
        };
    Thread thread = new Thread(beats, "disk-witness");
    thread.setDaemon(true);
    thread.start();
  }

  /** Has its calls carry revocations too. */
  public void relayTo(Obedience store) {
    obedience = store;
  }

  /** Judges the disk as it is now. */
  public Verdict verdict() throws IOException {
    // In this order, since the disk's count rises first.
    RecordedCount known = recorded;
    return roots == null ? Verdict.UNKNOWN : judge(Count.read(file, disk), known);
  }

  /** Whether the last call to the roots failed. */
  public boolean isUnanswered() {
    return unanswered;
  }

  /** Makes the verdict unknown, once the node has noted on its disk what follows from it. */
  public synchronized void acknowledge() throws IOException {
    Count count = Count.read(file, disk);
    RecordedCount known = recorded;
    long value = Math.max(count.value(), known == null ? 0 : known.getCount());
    if (value > 0) {
      new Count(value, count.confirmed(), count.lineage(), count.restored(), MOST_MISSED + 1)
          .write(file, disk);
    }
  }

  synchronized void beat(BooleanSupplier sound) throws IOException {
    Count count = Count.read(file, disk);
    RecordedCount known = recorded;
    DiskCount.Builder request = DiskCount.newBuilder().setDisk(disk);
    if (known != null && !unanswered && !known.getSuspended()) {
      if (judge(count, known) == Verdict.CURRENT || sound.getAsBoolean()) {
        long next = Math.max(count.value(), known.getCount() + 1);
        count = new Count(next, known.getCount(), known.getLineage(), known.getRestored(), 0);
        count.write(file, disk);
        request.setNext(next);
      }
    } else if (count.value() > 0 && count.missed() <= MOST_MISSED && sound.getAsBoolean()) {
      count.withMissed(count.missed() + 1).write(file, disk);
    }
    request
        .setConfirmed(count.confirmed())
        .setLineage(count.lineage())
        .setRestored(count.restored());
    Obedience store = obedience;
    if (store != null) {
      store.unheard().ifPresent(request::setRevoked);
    }
    try {
      RecordedCount answer =
          Objects.requireNonNull(roots)
              .apply(request.setObeys(store == null ? 0 : store.obeyed()).build());
      if (store != null && answer.hasRevoked()) {
        store.hear(answer.getRevoked());
      }
      recorded = answer;
      unanswered = false;
    } catch (StatusRuntimeException e) {
      unanswered = true;
      throw new IOException("the roots do not answer", e);
    }
  }

  private static Verdict judge(Count count, @Nullable RecordedCount known) {
    if (known == null) {
      return Verdict.PENDING;
    }
    if (count.value() < known.getCount()) {
      return Verdict.WENT_BACK;
    }
    boolean inStep = known.getCount() == count.value() || known.getCount() == count.confirmed();
    return inStep && known.getCount() > 0 && !known.getOutdated() && count.missed() <= MOST_MISSED
        ? Verdict.CURRENT
        : Verdict.UNKNOWN;
  }
}
