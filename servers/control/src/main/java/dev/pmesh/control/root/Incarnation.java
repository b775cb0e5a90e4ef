package dev.pmesh.control.root;

import com.google.common.collect.Iterators;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.control.raft.Replica;
import dev.pmesh.control.raft.RootDisk;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.control.raft.StoredState;
import dev.pmesh.protocol.internal.lease.Farewells;
import dev.pmesh.protocol.internal.lease.Rosters;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.wire.Chunk;
import dev.pmesh.protocol.wire.ConsensusGrpc;
import dev.pmesh.protocol.wire.Farewell;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.RaftGroupName;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.RootReport.Phase;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.Seat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One life of a root, from waiting to being a member. Only the root's own thread changes it. */
final class Incarnation {
  private final RootDisk disk;
  private final Channels channels;
  private final Granting granting;
  private final StoredState remains;
  private final Duration longestTerm;
  private final BooleanSupplier toldToFound;
  private final Map<String, Farewell> farewells = new ConcurrentSkipListMap<>();
  private long pledgedAt;
  private Farewells.Ending ending = Farewells.Ending.NONE;
  private volatile RootReport report;
  private volatile @Nullable StoredState seed;
  private volatile @Nullable Replica replica;

  Incarnation(
      RootReport waiting,
      StoredState remains,
      RootDisk disk,
      Channels channels,
      Granting granting,
      Duration longestTerm,
      BooleanSupplier toldToFound) {
    this.toldToFound = toldToFound;
    this.longestTerm = longestTerm;
    this.report = waiting;
    this.remains = remains;
    this.disk = disk;
    this.channels = channels;
    this.granting = granting;
  }

  Seat seat() {
    return report.getSeat();
  }

  RootReport report() {
    RootReport.Builder now = report.toBuilder().addAllFarewells(farewells.values());
    now.setToldToFound(toldToFound.getAsBoolean());
    now.setLeader(replica().map(Replica::isLeader).orElse(false));
    if (now.getPhase() == Phase.MEMBER) {
      now.setRoster(granting.roster()).setClear(granting.clear());
      ledger()
          .map(Ledger::view)
          .ifPresent(
              view ->
                  now.setBlank(view.policy().version() == 0)
                      .setLineage(view.lineage())
                      .setResumed(view.stretches().getResumed()));
    } else if (now.getPhase() == Phase.STARTED) {
      replica()
          .flatMap(Replica::ledger)
          .ifPresent(ledger -> now.setRoster(ledger.view().directory().getRoster()));
    }
    // Read last: if this life ended meanwhile, the figures above may be its successor's.
    return replica != null || now.getPhase() == Phase.WAITING
        ? now.build()
        : now.clearClear().setRoster(Roster.getDefaultInstance()).build();
  }

  Optional<Replica> replica() {
    return Optional.ofNullable(replica);
  }

  /** The ledger, once this is a member. */
  Optional<Ledger> ledger() {
    return report.getPhase() == Phase.MEMBER
        ? replica().flatMap(Replica::ledger)
        : Optional.empty();
  }

  boolean foundedWithin(Duration time) {
    return report.hasPledge() && System.nanoTime() - pledgedAt < time.toNanos();
  }

  void pledge(Founding founding) throws IOException {
    disk.pledge(founding.getGroup().getEpoch());
    pledgedAt = System.nanoTime();
    if (founding.getSource().equals(seat().getName())) {
      seed = remains.with(Seeds.of(remains.state(), founding, longestTerm));
    }
    report = report.toBuilder().setPledge(founding).build();
  }

  /** As a founding's source: what the other founders start from. */
  List<ByteBuffer> seed(Founding founding) throws IOException {
    StoredState state = seed;
    if (state == null || !founding.equals(report.getPledge())) {
      throw new IOException("this root is not the source of that founding");
    }
    return StateFile.encode(state);
  }

  void found() throws IOException {
    Founding founding = report.getPledge();
    StoredState state = seed;
    if (state == null) {
      Roster founders = Roster.newBuilder().addAllSeats(founding.getSeatsList()).build();
      String source = Rosters.seat(founders, founding.getSource()).orElseThrow().getAddress();
      Iterator<Chunk> chunks =
          ConsensusGrpc.newBlockingStub(channels.to(source))
              .withDeadlineAfter(30, TimeUnit.SECONDS)
              .seed(founding);
      state = disk.receive(Iterators.transform(chunks, Chunk::getData), "the founding state");
    }
    start(founding.getGroup(), state);
  }

  void join(RaftGroupName group) throws IOException {
    start(group, null);
  }

  void serve() throws IOException {
    granting.start(seat().getIncarnation(), replica().orElseThrow());
    report = report.toBuilder().setPhase(Phase.MEMBER).build();
    disk.keepOnly(seat().getIncarnation(), ledger().orElseThrow().branch());
  }

  void end() throws IOException {
    granting.stop();
    Replica running = replica;
    replica = null;
    if (running != null) {
      running.close();
      ending = running.ending();
    }
  }

  Farewells.Ending ending() {
    return ending;
  }

  /** May be called from any thread. */
  void inherit(Farewell farewell) throws IOException {
    if (!farewell.getHeir().equals(seat())) {
      throw new IOException("the heir has restarted");
    }
    farewells.put(farewell.getSeat().getName(), farewell);
  }

  private void start(RaftGroupName group, @Nullable StoredState state) throws IOException {
    var store = disk.storeOf(seat().getIncarnation());
    replica = new Replica(seat(), group, state, store, channels, granting::ledgerChanged);
    report = report.toBuilder().setPhase(Phase.STARTED).setGroup(group).clearFarewells().build();
  }
}
