package dev.pmesh.control.root;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Timekeeper;
import dev.pmesh.control.raft.Replica;
import dev.pmesh.protocol.internal.link.Chores;
import dev.pmesh.protocol.wire.Command;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges a member and its leader by progress. Raft goes by heartbeats, which a leader also sends
 * when its disk has stalled or nobody can call it. So each member commits an empty command now and
 * then, and stops following a leader through which that fails.
 */
final class Pulse implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Pulse.class);
  private static final int BEAT_MILLIS = 1_000;
  private static final Duration STALL = Duration.ofSeconds(10);

  /** Each is three seconds of attempts. One alone may be a pause of this process. */
  private static final int FAILURES_TOLERATED = 1;

  /** Long enough for the other members to come to the same view. */
  private static final Duration SHUNNED = Duration.ofSeconds(10);

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-pulse").build());
  private final Supplier<Incarnation> current;
  private final Consensus consensus;
  private Timekeeper timekeeper = new Timekeeper(System::nanoTime);
  private volatile @Nullable Replica watched;
  private volatile long progressNanos;
  private long servingNanos;
  private long applied;
  private Optional<String> leader = Optional.empty();
  private int failures;

  Pulse(Supplier<Incarnation> current, Consensus consensus) {
    this.current = current;
    this.consensus = consensus;
  }

  void start() {
    Runnable beat = Chores.lasting("A root's trial commit", this::beat);
    var unused = thread.scheduleWithFixedDelay(beat, 0, BEAT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Whether this is a member that cannot commit, or whose log does not follow. */
  boolean isStalled() {
    return current.get().replica().filter(replica -> replica.equals(watched)).isPresent()
        && System.nanoTime() - progressNanos > STALL.toNanos();
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private void beat() {
    Incarnation self = current.get();
    Replica replica = self.replica().orElse(null);
    Ledger ledger = self.ledger().orElse(null);
    if (replica == null || ledger == null) {
      return;
    }
    if (!replica.equals(watched)) {
      servingNanos = System.nanoTime();
      progressNanos = servingNanos;
      timekeeper = new Timekeeper(System::nanoTime);
      applied = -1;
      failures = 0;
      watched = replica;
    }
    if (!replica.leaderAddress().equals(leader)) {
      leader = replica.leaderAddress();
      failures = 0;
    }
    try {
      Command.Builder command = ledger.upkeep(Duration.ofNanos(System.nanoTime() - servingNanos));
      if (replica.isLeader() && !command.hasOutlasted()) {
        timekeeper.next(ledger.reserveClock()).ifPresent(command::setTick);
      }
      long began = System.nanoTime();
      consensus.write(command);
      replica.tempo().committedIn(Duration.ofNanos(System.nanoTime() - began));
      failures = 0;
      if (replica.applied() > applied) {
        applied = replica.applied();
        progressNanos = System.nanoTime();
      }
    } catch (IOException e) {
      if (leader.isPresent()
          && replica.leaderAddress().equals(leader)
          && ++failures > FAILURES_TOLERATED) {
        LOG.warn("Nothing commits through the leader at {}: {}", leader.get(), e.getMessage());
        replica.shunLeader(SHUNNED);
        failures = 0;
      }
    }
  }
}
