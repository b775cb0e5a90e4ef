package dev.pmesh.control.root;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.control.NodeConfig;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.raft.Replica;
import dev.pmesh.control.raft.RootDisk;
import dev.pmesh.control.raft.RootDisk.Remains;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.control.rpc.LeaseEndpoint;
import dev.pmesh.control.rpc.RegistryService;
import dev.pmesh.policy.PolicyCompiler;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.lease.Farewells;
import dev.pmesh.protocol.internal.lease.Grantor;
import dev.pmesh.protocol.internal.lease.LeaderWatch;
import dev.pmesh.protocol.internal.lease.Membership;
import dev.pmesh.protocol.internal.lease.Rosters;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Founders;
import dev.pmesh.protocol.internal.link.KeptRevocations;
import dev.pmesh.protocol.internal.link.RandomIds;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.FirstUse;
import dev.pmesh.protocol.wire.ConsensusGrpc;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.GrantorStatus;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.protocol.wire.PanelCensus;
import dev.pmesh.protocol.wire.ProbeRequest;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.Seat;
import io.grpc.BindableService;
import io.grpc.StatusRuntimeException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A root: carries out what {@link Membership} decides, one incarnation after another. */
public final class RootNode implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(RootNode.class);
  private static final Duration FOUNDING = Duration.ofMillis(10);
  private static final Duration EAGER = Duration.ofMillis(50);
  private static final Duration CALM = Duration.ofMillis(250);

  private static final Duration SETTLED = Duration.ofSeconds(2);
  private static final Duration JUST_FOUNDED = Duration.ofSeconds(15);

  private final NodeConfig config;
  private final Channels channels;
  private final Runnable onReplaced;
  private final RootDisk disk;
  private final RootList roots;
  private final Remains backup;
  private final Peers peers;

  private final Granting granting = new Granting();
  private final PolicyCompiler compiler = new PolicyCompiler();
  private final CompilerWarmUp rehearsal = new CompilerWarmUp(compiler);
  private final Semaphore news = new Semaphore(0);
  private final Thread thread = new Thread(this::run, "pmesh-root");
  private final FoundingOrder order = new FoundingOrder(() -> this.current, news::release);
  private final Consensus consensus;
  private final Pulse pulse;
  private final WitnessService witness;
  private final CopyDesk copies;
  private final PolicyDesk desk;
  private final ConsentDesk choices;
  private final MemberReports members;
  private final Losses losses;
  private LeaderWatch leaderWatch;
  private long seatedAt;
  private boolean firstUse;
  private boolean toldOfEmptyRoots;
  private boolean askedForAnOrder;
  private volatile Incarnation current;
  private volatile boolean running = true;
  private volatile boolean settled;

  /** Reads the disk. {@code onReplaced} is called if another process takes this root's seat. */
  public RootNode(
      NodeConfig config,
      Credentials credentials,
      Channels channels,
      KeptRevocations revocations,
      Runnable onReplaced)
      throws IOException {
    this.config = config;
    this.channels = channels;
    this.onReplaced = onReplaced;
    disk = new RootDisk(config.dir().resolve("root"));
    firstUse = FirstUse.take(credentials);
    Path restore = config.restore();
    backup =
        restore == null ? Remains.NONE : Remains.ofBackup(disk.offHeap(StateFile.open(restore)));
    roots = new RootList(config);
    peers = new Peers(channels, others(), news::release);
    peers.watchConnections();
    leaderWatch = new LeaderWatch(roots.all().size());
    current = incarnate(RootReport.getDefaultInstance(), Farewells.Ending.NONE);
    consensus = new Consensus(() -> current, channels);
    pulse = new Pulse(() -> current, consensus);
    copies = new CopyDesk(consensus, new RollCall(consensus, credentials));
    ConsentRecovery recovery = new ConsentRecovery(consensus, credentials);
    revocations.add(backup.state().getDirectory().getRevoked());
    losses = new Losses(consensus, granting, recovery, revocations::all, config.longestTerm());
    witness = new WitnessService(consensus, credentials, config.longestTerm(), pulse::isStalled);
    desk = new PolicyDesk(consensus, compiler, copies, recovery, credentials, config.longestTerm());
    choices = new ConsentDesk(consensus, new EditionPace(granting), credentials);
    members = new MemberReports(consensus, credentials);
  }

  public void start() {
    thread.start();
    pulse.start();
  }

  public List<BindableService> services() {
    Survey survey = new Survey(channels, roots::all);
    return List.of(
        new ConsensusService(
            () -> current,
            granting,
            waiting -> {
              peers.heardFrom(waiting);
              unsettle();
            },
            roots),
        new AdminService(consensus, desk, copies, roots, order, channels),
        new ConsentService(
            consensus, choices, new ConsentFence(consensus, survey, channels), members),
        witness,
        new RegistryService(consensus::registry));
  }

  public LeaseEndpoint leases() {
    return granting.endpoint();
  }

  /** Its grants to wardens, and the reserves that a fence waits for. */
  public GrantorStatus status() {
    GrantorStatus grants = leases().status();
    List<LeaseInfo> reserves = current.ledger().map(Ledger::laggingReserves).orElse(List.of());
    return grants.toBuilder()
        .addAllLagging(Iterables.limit(reserves, Grantor.LAGGARDS_LISTED))
        .setPanels(current.ledger().map(Ledger::panels).orElseGet(PanelCensus::getDefaultInstance))
        .setLaggingTotal(grants.getLaggingTotal() + reserves.size())
        .build();
  }

  public RootReport report() {
    return current.report();
  }

  /** Whether it is a member through which nothing commits, or whose log does not follow. */
  public boolean isStalled() {
    return pulse.isStalled();
  }

  public Optional<Directory> directory() {
    return current.ledger().map(ledger -> ledger.view().directory());
  }

  /** Stops in good order, so that it can rejoin with one other root. Close it afterwards. */
  public synchronized void leave() throws IOException {
    if (running) {
      halt();
      new Leaving(disk, channels).bidFarewell(current, peers.reports());
    }
  }

  @Override
  public void close() throws IOException {
    halt();
    copies.close();
    choices.close();
    granting.endpoint().close();
  }

  private void halt() throws IOException {
    running = false;
    news.release();
    Uninterruptibles.joinUninterruptibly(thread);
    pulse.close();
    current.end();
  }

  private void run() {
    boolean failed = false;
    while (running) {
      try {
        peers.probe(
            ProbeRequest.newBuilder()
                .setWaiting(directory().isEmpty())
                .setAddress(report().getSeat().getAddress())
                .build());
        if (failed) {
          restart();
          failed = false;
        }
        if (step()) {
          continue;
        }
      } catch (IOException | RuntimeException e) {
        LOG.warn("Root {} starts over", config.name(), e);
        failed = true;
        Uninterruptibles.sleepUninterruptibly(CALM);
      }
      settled = isSettled();
      var unused = Uninterruptibles.tryAcquireUninterruptibly(news, pause());
      news.drainPermits();
    }
  }

  private Duration pause() {
    if (directory().isPresent()) {
      return settled ? SETTLED : CALM;
    }
    // No lease is given until each founder has seen the others take two more steps.
    return current.foundedWithin(SETTLED) ? FOUNDING : EAGER;
  }

  /** Whether nothing needs doing until a root restarts, and that root will say so itself. */
  private boolean isSettled() {
    List<RootReport> others = peers.reports();
    // Just after a cold start, a holder may yet show that the disks were rolled back.
    return !current.foundedWithin(JUST_FOUNDED)
        && others.size() == roots.all().size() - 1
        && others.stream().allMatch(other -> other.getPhase() == RootReport.Phase.MEMBER);
  }

  private void unsettle() {
    if (settled) {
      news.release();
    }
  }

  /** Whether it did anything. */
  private boolean step() throws IOException {
    if (!current.replica().map(Replica::isAlive).orElse(true)) {
      throw new IOException("Raft has shut itself down, or its log has failed");
    }
    if (directory().isEmpty() && current.replica().map(Replica::hasFailedASnapshot).orElse(false)) {
      throw new IOException("Raft could not install the leader's snapshot");
    }
    succeedADeadLeader();
    directory().ifPresent(directory -> peers.relocate(directory.getRoster()));
    Predicate<Set<Long>> canElect =
        running -> current.replica().map(replica -> replica.canElect(running)).orElse(true);
    if (leaderWatch.isStuck(report(), peers.reports(), canElect, System.nanoTime())) {
      throw new IOException("the roots that answer cannot elect a leader");
    }
    List<RootReport> others = peers.reports();
    current.ledger().ifPresent(ledger -> losses.look(ledger, others));
    current.ledger().ifPresent(rehearsal::consider);
    if (grows(others)) {
      return true;
    }
    Membership membership = new Membership(report().getRoots(), report(), others);
    Membership.Action action = membership.next();
    if (action != Membership.Action.WAIT) {
      LOG.info("Root {} ({}): {}", config.name(), hex(current.seat()), action);
    }
    if ((membership.hasMoreThanTheGroup() || membership.hasRivals()) && !toldOfEmptyRoots) {
      toldOfEmptyRoots = true;
      LOG.warn(
          "Root {} waits, as the roots' folders are of two control planes. If some came up empty by mistake, restart all together on their real folders. Otherwise move the older plane's folders away.",
          config.name());
    }
    if (!askedForAnOrder && membership.awaitsOrder()) {
      askedForAnOrder = true;
      LOG.warn("Root {} waits. {}", config.name(), Founders.ADVICE);
    }
    switch (action) {
      case WAIT -> {}
      case PLEDGE -> current.pledge(membership.founding().orElseThrow());
      case FOUND -> current.found();
      case JOIN -> current.join(membership.leader().orElseThrow().getGroup());
      case ASK_ADMISSION -> askAdmission(membership.leader().orElseThrow().getSeat());
      case SERVE -> serve();
      case RESTART -> restart();
      case REPLACED -> {
        LOG.error("Another process has taken root {}'s seat, so this one stops", config.name());
        running = false;
        current.end();
        onReplaced.run();
      }
    }
    return action != Membership.Action.WAIT;
  }

  private List<Member> others() {
    return roots.all().stream().filter(root -> !root.name().equals(config.name())).toList();
  }

  /** Starts over if there are more roots than this incarnation knew of. */
  private boolean grows(List<RootReport> others) throws IOException {
    for (RootReport other : others) {
      roots.growTo(other.getGrown());
    }
    if (report().getGrown().equals(roots.grown())) {
      return false;
    }
    LOG.info("Root {} starts over, as one of {}", config.name(), roots.all().size());
    peers.include(others());
    leaderWatch = new LeaderWatch(roots.all().size());
    restart();
    return true;
  }

  private void serve() throws IOException {
    firstUse = false;
    order.serve();
    seatedAt = Rosters.seatedAt(report());
    if (config.restore() != null && !current.ledger().orElseThrow().view().suspended()) {
      LOG.warn(
          "The backup {} is not used: the other roots were running, or a disk has a state as new",
          config.restore());
    }
  }

  /**
   * Raft would notice only after its timeout, and commits wait meanwhile. Of the members that
   * answer the first by name stands, so that the votes are not split.
   */
  private void succeedADeadLeader() throws IOException {
    Replica replica = current.replica().orElse(null);
    if (replica != null
        && replica.leaderAddress().filter(peers::takeGone).isPresent()
        && directory().isPresent()
        && peers.reports().stream()
            .filter(other -> other.getPhase() == RootReport.Phase.MEMBER)
            .allMatch(other -> other.getSeat().getName().compareTo(config.name()) > 0)) {
      replica.standForElection();
    }
  }

  private void askAdmission(Seat leader) {
    try {
      ConsensusGrpc.newBlockingStub(channels.to(leader.getAddress()))
          .withDeadlineAfter(5, TimeUnit.SECONDS)
          .admit(current.seat().toBuilder().setReturning(seatedAt > 0).build());
    } catch (StatusRuntimeException e) {
      LOG.info("Root {} is not admitted yet: {}", config.name(), e.getMessage());
    }
    Uninterruptibles.sleepUninterruptibly(EAGER);
  }

  private void restart() throws IOException {
    current.end();
    current = incarnate(report(), current.ending());
  }

  private Incarnation incarnate(RootReport last, Farewells.Ending ending) throws IOException {
    Remains remains = disk.recover().orNewer(backup);
    if (remains.position().getUnreadable() && remains.position().getVersion() == 0) {
      LOG.error(
          "Root {} cannot read its state. Unless another root has it, start this one with --restore,"
              + " or move its folder away and run 'pmesh control found'",
          config.name());
    }
    RootReport.Builder report =
        RootReport.newBuilder().setDisk(remains.position()).setTermMillis(config.term().toMillis());
    report
        .setReserveMillis(config.reserve().toMillis())
        .setPledgedEpoch(disk.pledgedEpoch())
        .addAllFarewells(Farewells.kept(last, ending, remains.position()))
        .setSeatedAt(seatedAt)
        .setGrown(roots.grown())
        .setRoots(roots.all().size())
        .setFirstUse(firstUse)
        .setBeganMillis(System.currentTimeMillis())
        .getSeatBuilder()
        .setName(config.name())
        .setAddress(config.address())
        .setIncarnation(RandomIds.draw());
    return new Incarnation(
        report.build(),
        remains.stored(),
        disk,
        channels,
        granting,
        config.longestTerm(),
        order::isGiven);
  }

  private static String hex(Seat seat) {
    return Long.toHexString(seat.getIncarnation());
  }
}
