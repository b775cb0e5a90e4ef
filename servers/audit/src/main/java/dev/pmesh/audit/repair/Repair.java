package dev.pmesh.audit.repair;

import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.Holdings;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.BatchLimits;
import dev.pmesh.protocol.audit.wire.FetchReply;
import dev.pmesh.protocol.audit.wire.FetchRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a warden's store in step with the others of its cell. It has no thread, clock or socket of
 * its own, so a simulation can drive it.
 */
public final class Repair {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);

  /** With a margin for clocks that drift. */
  private static final long SETTLING_NANOS = BatchLimits.CONFIRM_NANOS * 11 / 10;

  /** A record that was passed over within this much of its expiry is not worth a new sweep. */
  private static final long SETBACK_MILLIS = Duration.ofHours(1).toMillis();

  private final BatchStore store;
  private final RepairEnvironment environment;
  private final Map<Member, Peer> peers = new LinkedHashMap<>();
  private List<Member> fellows = List.of();
  private int ticks;

  /** Repairs a store that was just opened, and so is not caught up. */
  public Repair(BatchStore store, RepairEnvironment environment) {
    this.store = store;
    this.environment = environment;
  }

  /**
   * Starts or resumes sweeps of the cell's other wardens. Once swept they take turns: a confirmed
   * record that is missing here is on both, and sweeps side by side would fetch it twice.
   */
  public void tick(List<Member> others, long nowNanos) {
    tick(others, List.of(), nowNanos);
  }

  /**
   * Also copies from the wardens of retiring cells, which answer for their own records meanwhile.
   */
  public void tick(List<Member> fellows, List<Member> retiring, long nowNanos) {
    List<Member> others = Stream.concat(fellows.stream(), retiring.stream()).toList();
    List<Peer> idle = new ArrayList<>();
    synchronized (this) {
      this.fellows = fellows;
      Holdings holdings = store.holdings();
      // A clock that was ahead has had records passed over as expired.
      long keepFrom = environment.keepFromMillis();
      peers.values().removeIf(peer -> peer.skippedUpToMillis.get() > keepFrom + SETBACK_MILLIS);
      peers.values().removeIf(p -> !others.contains(p.member) || !p.follower.follows(holdings));
      others.forEach(other -> peers.computeIfAbsent(other, m -> new Peer(m, holdings, nowNanos)));
      int turn = ticks++;
      for (Peer peer : peers.values()) {
        if ((turn++ % 2 == 0 || !peer.swept) && !peer.busy) {
          idle.add(peer);
        }
      }
      idle.forEach(peer -> peer.busy = true);
    }
    idle.forEach(peer -> peer.sweep(nowNanos));
  }

  /**
   * Whether every other warden has been swept since the store was opened or last found damage. One
   * is not enough: a record lost here may have had its second copy on the other.
   */
  public synchronized boolean canAnswer() {
    return !fellows.isEmpty() && !store.damaged() && ofTheCell().allMatch(Peer::isSwept);
  }

  /**
   * Whether the cell can lose another disk. A writer may still count a copy that was lost here, and
   * make the second one only now. So the sweeps must have begun after all such writers gave up.
   */
  public synchronized boolean caughtUp() {
    return canAnswer() && ofTheCell().allMatch(p -> p.sweptNanos - p.firstNanos > SETTLING_NANOS);
  }

  /** Whether the retiring wardens have been swept as well. */
  public synchronized boolean hasInherited() {
    return canAnswer() && peers.values().stream().allMatch(Peer::isSwept);
  }

  private Stream<Peer> ofTheCell() {
    return peers.values().stream().filter(peer -> fellows.contains(peer.member));
  }

  /** The time since the stalest peer was last swept. */
  public synchronized long lagNanos(long nowNanos) {
    return peers.values().stream().mapToLong(peer -> nowNanos - peer.sweptNanos).max().orElse(0);
  }

  /** Only the one sweep that is running touches the follower. */
  private final class Peer {
    final Member member;
    final Follower follower;
    final long firstNanos;
    volatile boolean busy;
    volatile boolean swept;
    volatile long sweptNanos;
    final LongAccumulator skippedUpToMillis = new LongAccumulator(Math::max, Long.MIN_VALUE);

    Peer(Member member, Holdings holdings, long nowNanos) {
      this.member = member;
      this.follower = new Follower(holdings);
      this.firstNanos = nowNanos;
      this.sweptNanos = nowNanos;
    }

    boolean isSwept() {
      return swept && follower.follows(store.holdings());
    }

    void sweep(long startNanos) {
      FetchRequest fetch = follower.nextFetch(environment.keepFromMillis());
      if (follower.finishSweep()) {
        swept = true;
        sweptNanos = startNanos;
        busy = false;
        return;
      }
      if (fetch != null) {
        skippedUpToMillis.accumulate(fetch.getKeepFromMillis());
      }
      CompletableFuture<?> step =
          fetch != null
              ? environment.fetch(member, fetch).thenCompose(this::store)
              : environment.list(member, follower.nextListing()).thenAccept(follower::listed);
      var unused =
          step.thenRun(() -> sweep(startNanos))
              .exceptionally(
                  failure -> {
                    LOG.debug("Repair from {} failed: {}", member.name(), failure.toString());
                    busy = false;
                    return null;
                  });
    }

    private CompletableFuture<Void> store(FetchReply reply) {
      List<CheckedBatch> batches = reply.getBatchesList().stream().map(CheckedBatch::new).toList();
      return environment.commit(batches).thenRun(() -> follower.stored(reply));
    }
  }
}
