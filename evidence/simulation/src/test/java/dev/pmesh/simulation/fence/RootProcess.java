package dev.pmesh.simulation.fence;

import static dev.pmesh.simulation.world.World.MILLI;

import com.google.protobuf.Empty;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.control.ledger.Suspension;
import dev.pmesh.control.ledger.Timekeeper;
import dev.pmesh.control.raft.RootDisk.Remains;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.Farewells;
import dev.pmesh.protocol.internal.lease.LeaderWatch;
import dev.pmesh.protocol.internal.lease.Membership;
import dev.pmesh.protocol.internal.lease.Root;
import dev.pmesh.protocol.internal.lease.Rosters;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Farewell;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.RaftGroupName;
import dev.pmesh.protocol.wire.Receipt;
import dev.pmesh.protocol.wire.RegistryRequest;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.RootReport.Phase;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.Seat;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Node;
import dev.pmesh.simulation.world.Post;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hosts the real {@link Root} and {@link Membership}, in the way that a control node does. */
final class RootProcess extends Node {
  private final Mesh mesh;
  private final String name;
  private final SimulatedDisk disk;
  private final LeaderWatch leaderWatch;
  private final Root root = new Root(this::nanos, this::cleared);
  private final Map<String, RootProcess> connections = new HashMap<>();
  private final Map<String, RootReport> reports = new TreeMap<>();
  private final Map<String, RootReport> clearReports = new TreeMap<>();
  private final Set<String> probing = new HashSet<>();
  private final Timekeeper timekeeper = new Timekeeper(this::nanos);
  private RootReport self = RootReport.getDefaultInstance();
  private Remains remains = Remains.NONE;
  private @Nullable RootState seed;
  private @Nullable Raft raft;
  private Ledger.@Nullable View published;
  private long clear;
  private boolean fetchingSeed;
  private boolean serving;

  RootProcess(Mesh mesh, String name, String address, SimulatedDisk disk) {
    super(mesh.network, address);
    this.mesh = mesh;
    this.name = name;
    this.disk = disk;
    leaderWatch = new LeaderWatch(mesh.size);
  }

  @Override
  protected void start() {
    incarnate();
    every(mesh.term / 4, root::tick);
    poll();
    if (mesh.reserving.isOn()) {
      every(mesh.term / 3, this::keepTime);
    }
  }

  /** Stops in good order, and then has the process exit. */
  void leave(Runnable exit) {
    RootReport last = report();
    var heirs =
        reports.values().stream().filter(other -> Farewells.mayInherit(other, last)).toList();
    if (!heirs.isEmpty()) {
      Seat heir = world.pick(heirs).getSeat();
      RootProcess host = mesh.hosts.get(heir);
      Farewells.write(last, raft.ending(), heir, disk.recover().position(), disk.pledgedEpoch)
          .ifPresent(farewell -> network.send(this, host, () -> host.inherit(farewell)));
    }
    exit.run();
  }

  private void inherit(Farewell farewell) {
    if (farewell.getHeir().equals(self.getSeat())) {
      self = self.toBuilder().addFarewells(farewell).build();
    }
  }

  boolean leads() {
    return isMember() && raft.isLeader();
  }

  void file(Filing filing, Consumer<@Nullable Receipt> reply) {
    if (leads()) {
      raft.submit(
          Ledger.command().setFiling(filing).build(),
          outcome ->
              reply.accept(outcome.getCode() == 0 ? outcome.getRegistry().getReceipt() : null));
    }
  }

  void submit(Command command, Consumer<Outcome> reply) {
    if (leads()) {
      raft.submit(command, reply);
    }
  }

  void announce() {
    if (leads() && !raft.view().suspended() && !mesh.restore.isUnderWay()) {
      raft.submit(Ledger.command().setAnnounce(Empty.getDefaultInstance()).build());
    }
  }

  private void keepTime() {
    if (leads()) {
      Raft led = raft;
      timekeeper
          .next(new Ledger(raft.state()).reserveClock())
          // Later, since a pause may have put the reading of the clock into the future.
          .ifPresent(tick -> after(0, () -> led.submit(Ledger.command().setTick(tick).build())));
    }
  }

  private void publishReserves() {
    Ledger ledger = new Ledger(raft.state());
    root.reservesClear(ledger.reservesClear());
    if (ledger.reservesClear() < raft.inForce().edition()) {
      mark(Mark.FENCE_AWAITS_RESERVE);
    }
    var ask =
        RegistryRequest.newBuilder().setKey(Reserving.KEY).setHeard(Empty.getDefaultInstance());
    long heard = ledger.read(ask.build()).getAnnouncement();
    Reserving reserving = mesh.reserving;
    reserving.announced = Math.max(reserving.announced, published.directory().getAnnouncement());
    if (heard > reserving.heard) {
      reserving.heard = heard;
      mark(Mark.ANNOUNCEMENT_HEARD);
      mesh.enforcers.forEach(post -> post.node().useCopy());
    }
  }

  Root grantor() {
    return root;
  }

  boolean isMember() {
    return alive() && self.getPhase() == Phase.MEMBER;
  }

  /** An admin's change, which only the leader takes. */
  /**
   * Any change that allows more. While nothing at all is allowed, it is the one that lifts this,
   * since no enforcer may deliver however many others are drawn.
   */
  void loosen() {
    if (raft == null
        || !raft.isLeader()
        || mesh.restore.willBeAbandoned()
        || raft.view().suspended()
        || raft.view().policy().version() == 0
        || Policies.allowed(raft.inForce()) != 0) {
      change(Policies.ALL);
      return;
    }
    Policy rules = raft.view().policy();
    long version = rules.version() + 1;
    mesh.proposed = Math.max(mesh.proposed + (mesh.consenting ? 1 : 0), version);
    raft.submit(
        Policies.allowed(rules.compiled().inForce(1, Choices.NONE)) == Policies.ALL
            ? Policies.choose(raft.inForce().edition(), Policies.ALL)
            : Policies.change(rules, version, Policies.ALL, false, mesh.consenting));
  }

  void change(int allowed) {
    if (raft != null && raft.isLeader() && !mesh.restore.willBeAbandoned()) {
      Ledger.View view = raft.view();
      if (view.policy().version() == 0 && mesh.restore.isUnderWay()) {
        return;
      }
      if (mesh.witnessed && view.policy().version() > 0 && undertake(view, allowed)) {
        return;
      }
      // Stands for the jump to the time of day.
      long version = (view.suspended() ? mesh.proposed : view.policy().version()) + 1;
      mesh.proposed = Math.max(mesh.proposed + (mesh.consenting ? 1 : 0), version);
      raft.submit(
          mesh.consenting
                  && !mesh.witnessed
                  && version > 1
                  && !view.suspended()
                  && world.chance(0.6)
              ? Policies.choose(raft.inForce().edition(), allowed)
              : Policies.change(
                  view.policy(), version, allowed, view.suspended(), mesh.consenting));
    }
  }

  /** Whether the change is a choice, a revocation or a resume, and so no plain version. */
  private boolean undertake(Ledger.View view, int allowed) {
    Raft led = raft;
    if (view.suspended()) {
      mesh.undertakings.recover(this, led, () -> resume(led, view, allowed));
    } else if (world.chance(0.5)) {
      mesh.undertakings.choose(this, led);
    } else if (world.chance(0.3)) {
      mesh.proposed++;
      mesh.undertakings.revoke(led);
    } else {
      return false;
    }
    return true;
  }

  private void resume(Raft led, Ledger.View suspended, int allowed) {
    led.submit(Policies.change(suspended.policy(), ++mesh.proposed, allowed, true, true));
  }

  /** What a backup from this root would hold, if it gives one. */
  @Nullable RootState state() {
    return isMember() ? raft.state() : null;
  }

  @Override
  protected void stepWallClock(long nanos) {
    super.stepWallClock(nanos);
    mesh.restore.clockStepped = true;
  }

  private void poll() {
    mesh.roots.stream().filter(post -> !post.name().equals(name)).forEach(this::probe);
    if (leaderWatch.isStuck(
        report(), reports.values(), running -> raft == null || raft.canElect(running), nanos())) {
      log(() -> "no leader");
      restart();
    }
    overtakeHolders();
    if (mesh.witnessed && leads() && !raft.view().suspended()) {
      makeUpForLosses();
    }
    step();
    after(world.between(mesh.term / 20, mesh.term / (isMember() ? 1 : 5)), this::poll);
  }

  private void makeUpForLosses() {
    List<String> unread = raft.view().directory().getUnreadCellsList();
    if (raft.view().lacks(root.stray())) {
      Duration term = Duration.ofNanos(mesh.term);
      raft.submit(Suspension.lacking(root.stray(), term).setMillis(millis()).build());
    } else if (!unread.isEmpty()) {
      mesh.proposed++;
      var read = ChoiceBatch.newBuilder().setRecovered(true).addAllReadCells(unread);
      raft.submit(Ledger.command().setChoices(read).build());
    }
  }

  private void overtakeHolders() {
    long revision = root.witnessedRevision();
    if (isMember()
        && raft.isLeader()
        && raft.view().isOutbid(revision, raft.view().lacks(root.stray()))) {
      raft.submit(Ledger.command().setWitnessedRevision(revision).build());
    }
  }

  /** A connection stays with its process until it fails, so a zombie goes on being heard. */
  private void probe(Post<RootProcess> post) {
    String other = post.name();
    if (probing.add(other)) {
      RootProcess peer = connections.computeIfAbsent(other, unknown -> post.node());
      network.<RootReport>call(
          this,
          peer,
          reply -> reply.accept(peer.self.hasSeat() ? peer.report() : null),
          report -> {
            probing.remove(other);
            if (report == null) {
              reports.remove(other);
              connections.remove(other);
            } else if (!report.equals(reports.put(other, report))) {
              watch(report);
              step();
            }
          });
    }
  }

  private RootReport report() {
    RootReport.Builder report = self.toBuilder().setLeader(raft != null && raft.isLeader());
    if (self.getPhase() == Phase.MEMBER) {
      report.setRoster(published.directory().getRoster()).setClear(clear);
    } else if (raft != null && raft.view() != null) {
      report.setRoster(raft.view().directory().getRoster());
    }
    return report.build();
  }

  private void step() {
    if (fetchingSeed) {
      return;
    }
    Membership membership = new Membership(mesh.size, report(), reports.values());
    Membership.Action action = membership.next();
    if (action != Membership.Action.WAIT) {
      log(action::name);
    }
    switch (action) {
      case WAIT -> {}
      case PLEDGE -> pledge(membership.founding().orElseThrow());
      case FOUND -> found(self.getPledge());
      case JOIN -> startRaft(membership.leader().orElseThrow().getGroup(), null);
      case ASK_ADMISSION -> askAdmission(membership.leader().orElseThrow().getSeat());
      case SERVE -> serve();
      case RESTART -> restart();
      case REPLACED -> mesh.replaced(name, this);
    }
  }

  private void pledge(Founding founding) {
    disk.pledgedEpoch = founding.getGroup().getEpoch();
    if (founding.getSource().equals(name)) {
      seed = Seeds.of(remains.state(), founding, Duration.ofMillis(founding.getTermMillis()));
      mesh.restore.planned(seed);
    }
    self = self.toBuilder().setPledge(founding).build();
  }

  private void found(Founding founding) {
    if (seed != null) {
      startRaft(founding.getGroup(), seed);
      return;
    }
    Roster founders = Roster.newBuilder().addAllSeats(founding.getSeatsList()).build();
    RootProcess source = mesh.hosts.get(Rosters.seat(founders, founding.getSource()).orElseThrow());
    fetchingSeed = true;
    network.<RootState>call(
        this,
        source,
        reply -> reply.accept(founding.equals(source.self.getPledge()) ? source.seed : null),
        state -> {
          fetchingSeed = false;
          if (state == null) {
            restart();
          } else {
            startRaft(founding.getGroup(), state);
          }
        });
  }

  private void startRaft(RaftGroupName group, @Nullable RootState state) {
    raft = new Raft(mesh, this, self.getSeat(), disk, this::applied);
    raft.start(state);
    self = self.toBuilder().setPhase(Phase.STARTED).setGroup(group).clearFarewells().build();
    if (state != null) {
      log(() -> "epoch " + group.getEpoch() + " from " + self.getPledge().getSource());
      mesh.lastFounder = name;
      mark(Mark.SEED_WRITTEN);
    }
  }

  private void askAdmission(Seat seat) {
    RootProcess leader = mesh.hosts.get(seat);
    Seat newcomer = self.getSeat();
    Raft theirs = mesh.rafts.get(seat);
    network.send(this, leader, () -> theirs.admit(newcomer));
  }

  private void serve() {
    publish();
    self = self.toBuilder().setPhase(Phase.MEMBER).build();
    disk.keepOnlyLog();
    mesh.caughtUp(name, this);
    if (!self.hasPledge()) {
      mark(Mark.ROOT_ADMITTED);
    } else if (!self.getPledge().getLossy()) {
      boolean all = self.getPledge().getSeatsCount() == mesh.size;
      mark(all ? Mark.COLD_START : Mark.COLD_START_WITHOUT_ALL);
      if (self.getPledge().getSeatsCount() == 2) {
        mark(Mark.REJOINED_WITH_HEIR);
      }
    }
  }

  /** The lease thread follows Raft's at a distance. */
  private void applied() {
    after(
        world.anyScale(MILLI / 10, mesh.term / 20),
        () -> {
          if (isMember()) {
            publish();
          }
        });
  }

  private void publish() {
    published = raft.view();
    mesh.restore.published(this, published);
    if (mesh.reserving.isOn()) {
      publishReserves();
    }
    if (!published.grants()) {
      serving = false;
      root.suspend(published.lineage(), published.directory());
      return;
    }
    mesh.checker.published(this, raft.inForce());
    mesh.undertakings.published(this, raft.inForce());
    root.applied(published.lineage(), raft.inForce(), published.directory());
    if (!serving) {
      serving = true;
      root.serve(self.getSeat().getIncarnation(), published.longestTermMillis() * MILLI);
    }
  }

  /** Answers the long polls of those who follow a fence. */
  private void cleared(long version) {
    clear = version;
    if (isMember()) {
      RootReport report = report();
      for (Post<RootProcess> post : mesh.roots) {
        RootProcess watcher = post.node();
        network.send(this, watcher, () -> watcher.watch(report));
      }
    }
  }

  /** Every member follows every fence, so each is acknowledged as early as any admin could be. */
  private void watch(RootReport report) {
    clearReports.put(report.getSeat().getName(), report);
    if (isMember()) {
      Ledger.View view = raft.view();
      long fenced = Rosters.fenced(view.directory().getRoster(), clearReports.values());
      mesh.acknowledge(this, Math.min(fenced, raft.inForce().edition()));
    }
  }

  private void restart() {
    if (self.hasPledge() && !isMember()) {
      mark(Mark.FOUNDING_ABANDONED);
    }
    if (raft != null) {
      raft.close();
    }
    incarnate();
    root.stop();
  }

  private void incarnate() {
    RootReport last = report();
    long seatedAt = Rosters.seatedAt(last);
    Farewells.Ending ending = raft == null ? Farewells.Ending.NONE : raft.ending();
    raft = null;
    seed = null;
    serving = false;
    remains = disk.recover().orNewer(mesh.restore.backupOf(name));
    Seat.Builder seat = Seat.newBuilder().setName(name).setAddress(address());
    self =
        RootReport.newBuilder()
            .setSeat(seat.setIncarnation(world.random().nextLong()))
            .setDisk(remains.position())
            .setPledgedEpoch(disk.pledgedEpoch)
            .setBeganMillis(millis())
            .addAllFarewells(Farewells.kept(last, ending, remains.position()))
            .setSeatedAt(seatedAt)
            // Its holders follow one control plane, so no second is ever founded.
            .setFirstUse(true)
            .setTermMillis(mesh.term / MILLI)
            .setReserveMillis(mesh.reserving.millis)
            .build();
    mesh.hosts.put(self.getSeat(), this);
  }
}
