package dev.pmesh.enforcer.link;

import com.google.common.base.Preconditions;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.spi.ControlLink;
import dev.pmesh.enforcer.spi.Leaseholder;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.admin.Outset;
import dev.pmesh.protocol.internal.lease.Drift;
import dev.pmesh.protocol.internal.lease.Holder;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.Failover;
import dev.pmesh.protocol.internal.link.LeaseLine;
import dev.pmesh.protocol.internal.link.LeaseThread;
import dev.pmesh.protocol.internal.link.PanelLinks;
import dev.pmesh.protocol.internal.link.RandomIds;
import dev.pmesh.protocol.internal.link.RegistryClient;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.internal.link.Site;
import dev.pmesh.protocol.internal.will.Undertaker;
import dev.pmesh.protocol.internal.will.Wills;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.PolicyUpdate;
import dev.pmesh.protocol.wire.Position;
import io.grpc.Context;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The link to a real control plane: leases from two wardens, found through any control node. */
public final class WardenLink implements ControlLink {
  private static final Duration BETWEEN_EARLY_RENEWALS = Duration.ofMillis(500);

  private static final Duration WHILE_SIGNATURES_RUN = Duration.ofMillis(50);

  /** Outlasts an election among the roots. See journal/peer-memory.md before you change it. */
  private static final Duration PEER_NOTICE = Duration.ofSeconds(2);

  private static final Duration CONSENT_PATIENCE = Duration.ofSeconds(20);

  private record Lease(Position position, long deadlineNanos) {}

  private final long incarnation = RandomIds.draw();
  private final LeaseThread thread = new LeaseThread();
  private final WardenChoice choice = new WardenChoice(incarnation);
  private final AtomicBoolean renewedEarly = new AtomicBoolean();
  private final Credentials credentials;
  private final Channels channels;
  private final Channels leaseChannels;
  private final RemoteRegistry registry;
  private final Holder holder;
  private final Wills wills;
  private final Optional<PanelLinks> panel;
  private final Discovery discovery;
  private final WardenLines lines;
  private @Nullable Leaseholder enforcer;
  private final ConsentClient consent;
  private volatile List<String> roots = List.of();
  private volatile Lease lease = new Lease(Position.getDefaultInstance(), HolderClock.nanos());
  private long revision;
  private volatile boolean everObserved;

  /** {@code seeds} are the {@code host:port} of some control nodes. */
  public WardenLink(Credentials credentials, List<String> seeds) {
    this(credentials, seeds, System.getenv());
  }

  /** As above, where the environment declares this instance's machine and availability zone. */
  public WardenLink(Credentials credentials, List<String> seeds, Map<String, String> environment) {
    Preconditions.checkArgument(!seeds.isEmpty(), "no control node's address was given");
    for (String seed : seeds) {
      Preconditions.checkArgument(HostAndPort.fromString(seed).hasPort(), "%s has no port", seed);
    }
    this.credentials = credentials;
    channels = new Channels(credentials);

    holder = new Holder(incarnation, HolderClock::nanos, Holder.Quorum.ANY_WARDEN, new Relay());
    panel =
        Site.declaredIn(environment)
            .map(site -> new PanelLinks(holder, site, seeds, credentials, thread));
    leaseChannels = thread.channels(credentials);
    var client = new RegistryClient(new Failover(leaseChannels, choice::addresses));
    var forLists = new RegistryClient(new Failover(channels, choice::addresses));
    registry = new RemoteRegistry(client, forLists, holder.reserve());
    Failover toRoots = new Failover(channels, () -> roots);
    consent = new ConsentClient(() -> toRoots, CONSENT_PATIENCE, AdminClient.FOR_FENCES);
    wills = new Wills(client::file);
    var origin = new LeaseLine.Origin(holder, thread, leaseChannels, LeaseLine.Level.WARDEN);
    discovery = new Discovery(thread, leaseChannels, seeds, this::learn, this::isInUse);
    lines = new WardenLines(origin, choice, discovery::askAgain);
  }

  /** Why the last attempt to find a cell failed, for an error message. */
  public String lastProblem() {
    return discovery.lastProblem();
  }

  @Override
  public void start(Leaseholder leaseholder) {
    thread.execute(
        () -> {
          enforcer = leaseholder;
          discovery.start();
        });
  }

  @Override
  public void renewSoon() {
    if (!renewedEarly.get() && renewedEarly.compareAndSet(false, true)) {
      thread.execute(lines::renew);
      thread.after(BETWEEN_EARLY_RENEWALS, () -> renewedEarly.set(false));
    }
  }

  @Override
  public List<Cell> cells() {
    return choice.cells();
  }

  /**
   * The cell of the two wardens that it is connected to, with only those. It gives all cells if
   * they are of different ones, and none until two have answered.
   */
  public List<Cell> connectedCells() {
    return choice.cellsOf(lines.answering());
  }

  /** Whether it is plain that no two wardens of a cell would answer. */
  public boolean reachesNoCell() {
    return !lines.isPaired()
        && (holder.reserve().isDrawnOn() || cells().stream().allMatch(this::isMostlyDown));
  }

  private boolean isMostlyDown(Cell cell) {
    return cell.wardens().stream().filter(w -> !leaseChannels.isDown(w.address())).count() < 2;
  }

  /** Whether each warden that it leases from is of its home cell. */
  public boolean isServedAtHome() {
    List<Cell> cells = choice.cells();
    return !cells.isEmpty()
        && Directories.addresses(cells.get(0).wardens()).containsAll(lines.answering());
  }

  /** The connections that the leases use. Other calls on them must be few and small. */
  public Channels channels() {
    return leaseChannels;
  }

  @Override
  public Registry registry() {
    return registry;
  }

  @Override
  public Duration peerNotice() {
    return PEER_NOTICE;
  }

  @Override
  public void choose(List<Choice> choices) {
    Outset outset = outset();
    try {
      // A choice goes on when the request that brought it is cancelled.
      Context.ROOT.run(() -> consent.apply(choices, outset));
    } catch (StatusRuntimeException e) {
      throw refusal(e);
    }
  }

  @Override
  public CompletionStage<Void> chooseAsync(List<Choice> choices) {
    Outset outset = outset();
    CompletableFuture<Void> done = new CompletableFuture<>();
    Context.ROOT.run(
        () -> {
          var unused =
              consent
                  .applyAsync(choices, outset)
                  .handle(
                      (none, failure) ->
                          failure == null
                              ? done.complete(null)
                              : done.completeExceptionally(refusal(failure)));
        });
    return done;
  }

  private Outset outset() {
    Lease held = lease;
    return Outset.holding(held.position, held.deadlineNanos - HolderClock.nanos() > 0);
  }

  private static RuntimeException refusal(Throwable failure) {
    Status status = Status.fromThrowable(failure);
    String why = Objects.requireNonNullElse(status.getDescription(), failure.toString());
    return status.getCode() == Status.Code.INVALID_ARGUMENT
        ? new IllegalArgumentException(why, failure)
        : new RefusedException(RefusedException.Reason.NO_CONTROL, why);
  }

  @Override
  public void close() {
    wills.close();
    channels.close();
    panel.ifPresent(PanelLinks::close);
    thread.await(discovery::stop);
    while (!thread.ask(holder::release)) {
      Uninterruptibles.sleepUninterruptibly(WHILE_SIGNATURES_RUN);
    }
    thread.ask(lines::finish).join();
    leaseChannels.close();
  }

  @Override
  public boolean everObserved() {
    return everObserved;
  }

  private boolean isInUse(String address) {
    return lines.inUse().contains(address);
  }

  private void learn(Directory directory) {
    if (directory.getRevision() > revision) {
      revision = directory.getRevision();
      everObserved = directory.getObserved();
      roots = Directories.addresses(Directories.roots(directory));
      choice.update(Directories.activeCells(directory));
      // Later, because the holder may be in the middle of a call to its grantors.
      thread.execute(lines::fill);
    }
  }

  private final class Relay implements Holder.User {
    private PolicyUpdate shadowed = PolicyUpdate.getDefaultInstance();
    private boolean testate;
    private long rules;
    private long announcement;

    @Override
    public void hold(Policy policy, long deadlineNanos) {
      Policy held = holder.policy();
      // Zones and sealed values keep their labels, so this enforcer gets no lease again.
      Preconditions.checkState(
          policy.version() == held.version() || policy.keepsIdsOf(held),
          "the roots lost ids that this process may have in labels; restart it");
      enforcer().hold(policy, deadlineNanos);
      lease = new Lease(holder.position(), deadlineNanos);
      wills.relax(holder.hasPanel());
    }

    @Override
    public void drain(long version) {
      CompletableFuture<Void> drained = enforcer().drain();
      if (!drained.isDone()) {
        // A transfer that is never closed has no effect after its deadline.
        Duration span = Duration.ofNanos(Drift.lengthen(holder.longestSpanNanos()));
        thread.after(span, () -> drained.complete(null));
      }
      var unused = drained.thenRunAsync(() -> holder.drained(version), thread);
      if (rules != holder.policy().version()) {
        rules = holder.policy().version();
        if (!holder.hasPanel()) {
          Wills.lookNow();
        }
      }
      updateShadow();
    }

    @Override
    public void directory(Directory directory) {
      Revoked.obey(directory.getRevoked());
      registry.learn(directory);
      if (directory.getReserveMillis() > 0 && !testate) {
        testate = true;
        long lineage = holder.lineage();
        wills.make(
            lineage,
            incarnation,
            () -> Undertaker.engage(credentials, choice.addresses(), lineage));
      }
      if (directory.getAnnouncement() != announcement && holder.hasPanel()) {
        // Panels do not help an announcer past a dead neighbour.
        Wills.lookNow();
      }
      announcement = directory.getAnnouncement();
      learn(directory);
      updateShadow();
      enforcer().rollCall(directory.getRollCall());
    }

    /** A candidate is a delta from one version, and means nothing under another. */
    private void updateShadow() {
      PolicyUpdate offered = holder.directory().getShadow();
      boolean fits = offered.hasBase() && offered.getBase() == holder.policy().version();
      PolicyUpdate wanted = fits ? offered : PolicyUpdate.getDefaultInstance();
      if (!wanted.equals(shadowed)) {
        shadowed = wanted;
        enforcer()
            .shadow(fits ? holder.policy().applyDelta(offered.getContent().toByteArray()) : null);
      }
    }

    private Leaseholder enforcer() {
      return Objects.requireNonNull(enforcer);
    }
  }
}
