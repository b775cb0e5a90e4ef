package dev.pmesh.control.warden;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.control.NodeConfig;
import dev.pmesh.control.ledger.Suspension;
import dev.pmesh.control.rpc.LeaseEndpoint;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.lease.Warden;
import dev.pmesh.protocol.internal.link.CertificateNotary;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.internal.link.Failover;
import dev.pmesh.protocol.internal.link.LeaseLine;
import dev.pmesh.protocol.internal.link.LeaseThread;
import dev.pmesh.protocol.internal.link.RandomIds;
import dev.pmesh.protocol.internal.link.RegistryClient;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.internal.will.Wills;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.ConsensusGrpc;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.Receipt;
import dev.pmesh.protocol.wire.RegistryGrpc;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import dev.pmesh.protocol.wire.Revocations;
import io.grpc.Context;
import java.io.Closeable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A warden's connections: a lease line to every root, and the streams of its enforcers. */
public final class WardenNode implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(WardenNode.class);
  private static final Duration REDIAL = Duration.ofMillis(100);
  private static final Duration REVIEW = Duration.ofMillis(250);
  private static final Duration SILENCE = Duration.ofSeconds(1);

  /** Only a disk that has refused a write needs the helpers to wake by themselves. */
  private static final Duration DOZE = Duration.ofSeconds(2);

  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration ROOT_PATIENCE = Duration.ofMillis(3_500);

  private final Cell cell;
  private final Path dir;
  private final String name;
  private final Duration longestTerm;
  private final Revocations revoked;

  /** Empty until the audit is open. */
  private final Supplier<Optional<Boolean>> auditAnswers;

  private final Semaphore editions = new Semaphore(0);
  private final Semaphore directories = new Semaphore(0);
  private final List<Member> configuredRoots;
  private final LeaseThread thread = new LeaseThread();
  private final Warden warden =
      new Warden(RandomIds.draw(), HolderClock::nanos, System::nanoTime, this::file);
  private final LeaseEndpoint endpoint = new LeaseEndpoint(warden, thread);
  private final LeaseLine.Origin origin;
  private final Map<String, LeaseLine> lines = new HashMap<>();
  private final Set<String> dialled = new HashSet<>();
  private final Failover roots;
  private final RegistryClient registry;
  private final Wills wills;
  private final Executor filings =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-clerk").build());
  private final List<Thread> helpers = new ArrayList<>();
  private final Context.CancellableContext calls = Context.ROOT.withCancellation();
  private volatile boolean running = true;

  /** What the disk had before this process noted anything. Null until the witness has read it. */
  private volatile @Nullable Position stopped;

  public WardenNode(
      Cell cell,
      NodeConfig config,
      Credentials credentials,
      Channels channels,
      Revocations revoked,
      Supplier<Optional<Boolean>> auditAnswers) {
    this.auditAnswers = auditAnswers;
    this.revoked = revoked;
    this.cell = cell;
    this.dir = config.dir();
    this.name = config.name();
    this.longestTerm = config.longestTerm();

    this.configuredRoots = config.roots();
    this.origin =
        new LeaseLine.Origin(
            warden.holder(), thread, thread.channels(credentials), LeaseLine.Level.ROOT);
    this.roots = new Failover(channels, () -> knownRoots().stream().map(this::addressOf).toList());
    this.registry = new RegistryClient(roots);
    warden.signWith(new CertificateNotary(credentials));
    warden.onDirectory(
        directory -> {
          Revoked.obey(directory.getRevoked());
          // Later, when the warden has taken it.
          thread.execute(this::wakeHelpers);
        });
    this.wills = new Wills(registry::file);
  }

  public void start() {
    // Until it knows whose warden it is, and so what its disk has seen.
    thread.execute(() -> warden.awaitDisk(editions::release));
    thread.execute(() -> configuredRoots.forEach(this::followRoster));
    thread.repeat(() -> REVIEW, () -> running, () -> knownRoots().forEach(this::followRoster));
    spawn("pmesh-register", this::register);
    spawn("pmesh-witness", this::witness);
  }

  public LeaseEndpoint leases() {
    return endpoint;
  }

  /** Empty until a root has been heard. */
  public Directory directory() {
    return warden.directory();
  }

  public RegistryReply forward(RegistryRequest request) {
    return roots.callHedged(
        ROOT_PATIENCE,
        Duration.ofSeconds(1),
        (root, deadline) -> RegistryGrpc.newFutureStub(root).withDeadline(deadline).call(request));
  }

  /**
   * Waits for what it handed down to end, which takes a term at most, and hands its grants back.
   */
  public void leave() {
    thread.await(warden::leave);
    while (!thread.ask(warden::hasLeft)) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  @Override
  public void close() {
    running = false;
    wakeHelpers();
    calls.close();
    wills.close();
    endpoint.close();
    thread
        .ask(() -> lines.values().stream().map(LeaseLine::finish).toList())
        .forEach(CompletableFuture::join);
    origin.channels().close();
    // They write to the folder, which another node may be about to take.
    helpers.forEach(Uninterruptibles::joinUninterruptibly);
  }

  private void file(Filing filing, Consumer<@Nullable Receipt> answer) {
    var unused =
        CompletableFuture.supplyAsync(() -> registry.file(filing), filings)
            .whenComplete((receipt, failure) -> thread.execute(() -> answer.accept(receipt)));
  }

  /** Roots may have been added since it got its flags. */
  private List<Member> knownRoots() {
    return Directories.union(configuredRoots, Directories.roots(directory()));
  }

  private String addressOf(Member root) {
    return Directories.roots(directory()).stream()
        .filter(seated -> seated.name().equals(root.name()))
        .findAny()
        .orElse(root)
        .address();
  }

  private void dial(Member root, String address) {
    if (!running) {
      return;
    }
    if (origin.channels().isDown(address)) {
      redial(root, address);
    } else {
      lines.put(root.name(), new LeaseLine(origin, address, lost -> redial(root, address)));
    }
  }

  /**
   * A root that is frozen, or cut off from the other roots, keeps its connections up, so nothing
   * else would lead to its replacement. That may even have the same address, by a name that moved.
   */
  private void followRoster(Member root) {
    LeaseLine line = lines.get(root.name());
    String seated = addressOf(root);
    if (dialled.add(root.name())) {
      dial(root, seated);
    }
    if (line == null || line.ended()) {
      return;
    }
    boolean astray =
        line.address().equals(seated)
            ? line.hasServed() && line.unseatedFor(SILENCE)
            : line.silentFor(SILENCE) || line.unseatedFor(SILENCE);
    if (astray) {
      lines.remove(root.name());
      line.windDown();
      dial(root, seated);
    }
  }

  /** The roster's address and the configured one take turns, as either may be out of date. */
  private void redial(Member root, String failed) {
    thread.after(
        LeaseThread.jitter(REDIAL),
        () -> dial(root, failed.equals(root.address()) ? addressOf(root) : root.address()));
  }

  private void wakeHelpers() {
    editions.release();
    directories.release();
  }

  private void spawn(String name, Runnable work) {
    Thread helper = new Thread(calls.wrap(work), name);
    helper.setDaemon(true);
    helpers.add(helper);
    helper.start();
  }

  private void witness() {
    while (running && directory().getRevision() == 0) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
    if (!running) {
      return;
    }
    long lineage = thread.ask(warden.holder()::lineage);
    wills.watch(lineage);
    KeptPosition kept = new KeptPosition(dir, lineage);
    Position before = kept.position();
    stopped = before;
    thread.execute(() -> warden.remember(before));
    long saved = 0;
    long shownTo = 0;
    long behindIn = 0;
    while (running) {
      kept.catchUp();
      Position held = warden.holder().position();
      if (held.getEdition() > saved) {
        Wills.lookNow();
        kept.note(held, directory().getStretches());
        saved = held.getEdition();
        thread.execute(() -> warden.saved(held.getEdition()));
      }
      Directory known = directory();
      if (known.getRevision() > shownTo && isAsked(known)) {
        boolean behind =
            known.getAbsentWardensList().contains(name) && !auditAnswers.get().orElse(false);
        if (!behind || known.getStretches().getCurrent() != behindIn) {
          Optional<Outcome> outcome = show(kept.position(), known, behind);
          if (outcome.isPresent() && behind && outcome.get().getCode() == 0) {
            behindIn = known.getStretches().getCurrent();
          }
          shownTo = outcome.isPresent() ? known.getRevision() : shownTo;
        }
      }
      boolean listed =
          known.getAwaitedWardensList().contains(name)
              || known.getAbsentWardensList().contains(name);
      var unused = Uninterruptibles.tryAcquireUninterruptibly(editions, listed ? REDIAL : DOZE);
    }
  }

  /** An excused warden's word has the roots read its audit, so that must be open. */
  private boolean isAsked(Directory known) {
    return known.getAwaitedWardensList().contains(name)
        || (known.getAbsentWardensList().contains(name) && auditAnswers.get().isPresent());
  }

  /** Empty if the roots did not answer. If they reject it, a new directory will follow. */
  private Optional<Outcome> show(Position kept, Directory asking, boolean behind) {
    Command.Builder command = Suspension.showing(name, kept, asking.getStretches(), longestTerm);
    command.getShowingBuilder().setBehind(behind);
    try {
      return Optional.of(commit(command.build()));
    } catch (RuntimeException e) {
      LOG.info("The roots have not heard this warden's position yet: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private void register() {
    Registrar registrar = null;
    long reconciled = 0;
    while (running) {
      Directory known = directory();
      Position before = stopped;
      if (registrar != null) {
        registrar.catchUp();
      }
      try {
        if (before != null && known.getRevision() > reconciled) {
          if (registrar == null) {
            registrar =
                new Registrar(
                    cell, dir, thread.ask(warden.holder()::lineage), before, revoked, this::submit);
          }
          registrar.reconcile(known);
          reconciled = known.getRevision();
        }
      } catch (RuntimeException e) {
        LOG.info("Cell {} is not registered yet: {}", cell.name(), e.getMessage());
      }
      Uninterruptibles.sleepUninterruptibly(reconciled == 0 ? POLL : REDIAL);
      directories.drainPermits();
      if (running && reconciled > 0 && reconciled == directory().getRevision()) {
        var unused = Uninterruptibles.tryAcquireUninterruptibly(directories, DOZE);
      }
    }
  }

  private void submit(Command command) {
    Outcome outcome = commit(command);
    if (outcome.getCode() != 0) {
      LOG.error("The roots refuse this warden: {}", outcome.getMessage());
    }
  }

  private Outcome commit(Command command) {
    return roots.call(
        ROOT_PATIENCE,
        ROOT_PATIENCE,
        (root, deadline) ->
            ConsensusGrpc.newBlockingStub(root).withDeadline(deadline).submit(command));
  }
}
