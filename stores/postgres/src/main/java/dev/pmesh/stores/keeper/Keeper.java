package dev.pmesh.stores.keeper;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.stores.health.DiskProbe;
import dev.pmesh.stores.health.Health;
import dev.pmesh.stores.health.HostProbe;
import dev.pmesh.stores.health.LinkProbe;
import dev.pmesh.stores.health.Starvation;
import dev.pmesh.stores.keeper.Request.Mandate;
import dev.pmesh.stores.keeper.Request.Reply;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.stores.postgres.RevokedClients;
import dev.pmesh.stores.witness.DiskWitness;
import dev.pmesh.stores.witness.Farewell;
import dev.pmesh.stores.witness.Lives;
import dev.pmesh.stores.witness.Obedience;
import dev.pmesh.stores.witness.RootsOption;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one copy of a shard, as the primary or as a standby, until the process is stopped. */
public final class Keeper {
  private static final Logger log = LoggerFactory.getLogger(Keeper.class);

  /** The file by which an operator states that this copy's disk has not gone back. */
  private static final String WHOLE = "whole";

  private static final long IN_TOUCH_MILLIS = 500;
  private static final long DETACH_MILLIS = 2000;
  private static final long STUCK_MILLIS = 1000;

  /** By then, the clients have their new connections. */
  private static final long CHECKPOINT_MILLIS = 2000;

  private static final long LONGEST_BACKOFF_MILLIS = 8000;

  /** If it is the work that makes a primary sick, the lead must not go round and round. */
  private static final long CONVALESCENCE_MILLIS = 20_000;

  private final Shard shard;
  private final PostgresNode node;
  private final Allegiance allegiance;
  private final Server server;
  private final Replica replica;
  private final Canvasser canvasser;
  private final DiskWitness witness;
  private final Lives lives = new Lives();
  private final Health health = new Health(Shard.COPIES - 1, Keeper::millis);
  private final Starvation starvation = new Starvation(Keeper::millis);
  private final HostProbe host = new HostProbe(starvation);
  private final Shortage shortage = new Shortage(millis());
  private final Path farewell;
  private final String seat;

  /** Held for every use of the replica. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private volatile @Nullable Leadership leadership;
  private boolean shortOfCores;
  private volatile boolean stopping;
  private volatile long steppedAt = millis();
  private volatile long recoveredAt = millis();

  /** Without the addresses of the roots, a crash of all copies leaves their rows in doubt. */
  public Keeper(Shard shard, PostgresNode node, List<String> roots) throws IOException {
    this.shard = shard;
    this.node = node;
    int self = shard.indexOf(node.name());
    Ledger ledger = Ledger.read(Files.createDirectories(node.dir()));
    long term = Math.max(ledger.history().termAt(Long.MAX_VALUE), TermFile.lastVote(node.dir()));
    allegiance = new Allegiance(self, term, Keeper::millis);
    server =
        new Server(
            node, shard.others(self).stream().map(i -> shard.copies().get(i).name()).toList());
    replica = new Replica(node, shard, server, ledger, allegiance);
    canvasser =
        new Canvasser(
            shard,
            node.credentials(),
            allegiance,
            own -> own.kind() == Request.Kind.VOTE ? vote() : answer(own));
    // A rebuild brings the primary's files, so each copy's has a name of its own.
    Path count = node.data().resolve("pmesh_count_" + self);
    witness =
        DiskWitness.of("postgres/" + shard.copies().get(self), count, node.credentials(), roots);
    farewell = node.data().resolve("pmesh_farewell");
    Optional<Farewell> left = Farewell.read(farewell);
    if (left.isPresent() && replica.isAsItWasLeft()) {
      allegiance.resume(left.get());
    }
    seat = network() + " " + shard.copies().get(self);
  }

  /** Two processes that agree on this cannot listen at one address. */
  private static String network() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
          + Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
    } catch (IOException unknown) {
      return UUID.randomUUID().toString();
    }
  }

  /** Takes the arguments that {@link Shard#launch} gives. */
  public static void main(String[] args) throws IOException, InterruptedException {
    List<String> all = List.of(args);
    Shard shard = new Shard(all.subList(3, 6).stream().map(Copy::parse).toList());
    PostgresNode node = shard.server(args[0], Path.of(args[1]), Credentials.load(Path.of(args[2])));
    for (String setting : all.subList(6, all.size())) {
      String[] parts = setting.split("=", 2);
      node.set(parts[0], parts[1]);
    }
    new Keeper(shard, node, RootsOption.given()).run();
  }

  public void run() throws IOException, InterruptedException {
    lock.lock();
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(this::shutDown));
      Files.deleteIfExists(farewell);
    } finally {
      lock.unlock();
    }
    Copy self = shard.copies().get(shard.indexOf(node.name()));
    witness.relayTo(new Obedience(node.dir(), new RevokedClients(node)::shutOut));
    new Listener(self, this::answer, allegiance::lose).start(node.credentials());
    shard.noteIn(node.dir());
    witness.start(() -> allegiance.standing().whole() && node.hasData());
    DiskProbe.start(node.dir(), health);
    host.start();
    for (int other : shard.others(shard.indexOf(node.name()))) {
      spawn(
          "checkup",
          new Checkup(
              new Link(shard, other, node.credentials()), this::question, health, starvation));
      Copy peer = shard.copies().get(other);
      new LinkProbe(health, other, peer.host(), peer.keeperPort()).start();
    }
    long inTouchAt = millis();
    for (long backoff = 0; !stopping; ) {
      if (millis() >= inTouchAt) {
        inTouchAt = millis() + IN_TOUCH_MILLIS;
        canvasser.keepInTouch();
      }
      shortOfCores = shortage.lasts(starvation.percent(), host.busyPercent(), millis());
      if (step()) {
        backoff = replica.isUp() ? 0 : backoff;
      } else {
        pause(backoff);
        backoff = Math.min(2 * backoff + 250, LONGEST_BACKOFF_MILLIS);
      }
      steppedAt = millis();
      canvasser.tick();
      Leadership own = leadership;
      if (own == null || own.isPromoted()) {
        allegiance.awaitNews(replica.isUp() ? Leadership.BEAT_MILLIS / (own == null ? 2 : 1) : 100);
      }
    }
  }

  /** Whether it went well. */
  private boolean step() {
    lock.lock();
    try {
      Leadership own = leadership;
      if (stopping) {
        return true;
      }
      if (takeWord() && replica.isUsable()) {
        log.warn("An operator has stated that this copy's disk has not gone back");
        allegiance.takeOperatorsWord();
        if (own != null && own.leaseMillis() < 0) {
          // A restarted standby cannot know that this term is the newest, but can vote for the
          // next.
          allegiance.resign(own.term);
        }
      }
      if (own == null) {
        replica.follow(allegiance.reign(DETACH_MILLIS));
      } else if (own.lasts()) {
        lead(own);
      } else {
        log.warn("Term {} is over, so this server restarts as a standby", own.term);
        replica.halt();
        leadership = null;
      }
      return true;
    } catch (IOException | SQLException | RuntimeException e) {
      fail(e);
      return false;
    } finally {
      lock.unlock();
    }
  }

  /** A file from before this start may have come back with an old disk. */
  private boolean takeWord() throws IOException {
    Path file = node.dir().resolve(WHOLE);
    if (!Files.exists(file)) {
      return false;
    }
    long written = Files.getLastModifiedTime(file).toMillis();
    Files.deleteIfExists(file);
    if (written < ManagementFactory.getRuntimeMXBean().getStartTime()) {
      log.warn("{} is older than this keeper, and does not count: touch it again", file);
      return false;
    }
    return true;
  }

  private void lead(Leadership own) throws IOException, SQLException {
    if (!own.isPromoted()) {
      own.promoted(replica.promote(own.term, own.mandate));
      log.info("This is the primary in term {}", own.term);
      spawn("checkpoint", this::checkpointSoon);
      spawn(
          "watchdog",
          new Watchdog(
              server.beginTenure(),
              () -> steppedAt,
              () -> own.isReplaceable() || health.reasonToYield().isPresent()));
    }
    // The server shares the wall clock. In this order, a freeze in between only shortens the lease.
    long wall = System.currentTimeMillis();
    own.flushed(server.extendLease(wall + own.grantMillis(health.mayYieldSoon())));
    server.report(own.unfit());
    Optional<String> starved =
        starvation.reason().filter(any -> shortOfCores && health.peersAreWell());
    Optional<String> sick =
        own.isUnfollowed(server.isFollowed())
            ? Optional.of("no standby can fetch its log")
            : health.reasonToYield().or(() -> starved);
    if (sick.isPresent() && own.unfit().isEmpty()) {
      log.warn("This primary stands aside, as {}", sick.get());
      recoveredAt = millis() + CONVALESCENCE_MILLIS;
      serveOut(own);
      // With a sick disk or link, that would only hold the successor up.
      if (sick.equals(starved) && !server.drain()) {
        log.info("No standby has all its log, so it will be rewound");
      }
      allegiance.resign(own.term);
    }
  }

  /** Serves until the guards' leases have run out, so that the next primary need not wait. */
  private void serveOut(Leadership own) {
    allegiance.setReady(false);
    pause(own.grantedMillis());
  }

  /** PostgreSQL would take minutes over it, and until then this copy could not be rewound. */
  private void checkpointSoon() {
    pause(CHECKPOINT_MILLIS);
    if (!node.checkpoints(node.address())) {
      log.info("The first checkpoint of a term was cut short");
    }
  }

  private void fail(Exception cause) {
    log.warn("Restarting the server: {}", cause.toString());
    allegiance.setReady(false);
    Leadership own = leadership;
    if (own != null) {
      allegiance.resign(own.term);
    }
    replica.fail(cause, own != null && own.isPromoted());
    leadership = null;
  }

  private Reply answer(Request request) {
    return switch (request.kind()) {
      case ASK -> new Reply(true, allegiance.standing(), null, shortfall(request), remark(request));
      case BEAT -> hear(request);
      case RELEASE -> reply(allegiance.release(request.term()));
      case VOTE -> !stopping && allegiance.vote(request.term()) ? vote() : reply(false);
      case LEAD -> reply(takeLead(request.term(), Objects.requireNonNull(request.mandate())));
    };
  }

  private Request question() {
    return health.isStrained() ? canvasser.question().busy() : canvasser.question();
  }

  /** What this copy would lack as the primary, in percent. One machine's copies share its load. */
  private int shortfall(Request question) {
    Request.Beat asker = question.beat();
    String here = shard.copies().get(shard.indexOf(node.name())).host();
    return asker == null || shard.copies().get(asker.from()).host().equals(here)
        ? starvation.percent()
        : Shortage.ofHeir(starvation.percent(), host.busyPercent());
  }

  private String remark(Request question) {
    question.busyAsker().ifPresent(allegiance::excuse);
    Standing own = allegiance.standing();
    boolean well =
        question.beat() != null
            && health.askedBy(question.beat().from())
            && millis() >= recoveredAt
            && own.ready()
            && own.whole()
            && own.needs() == Standing.NOBODY;
    return question.introducesTo(lives) ? Reply.RETURNED : well ? Reply.WELL : "";
  }

  /** A frozen server's other processes go on streaming, so only its keeper can report it. */
  private Reply hear(Request request) {
    boolean granted = allegiance.hear(request.term(), Objects.requireNonNull(request.beat()));
    Standing standing = allegiance.standing();
    return new Reply(granted, server.isFrozen() ? standing.unready() : standing, null, 0, "");
  }

  private Reply reply(boolean granted) {
    return new Reply(granted, allegiance.standing(), null, 0, "");
  }

  /** Call once the term is agreed to. */
  private Reply vote() {
    // In an election of all three, a life that this keeper has not met can vote.
    lives.forget();
    if (!Uninterruptibles.tryLockUninterruptibly(lock, Duration.ofSeconds(1))) {
      return reply(false);
    }
    try {
      if (leadership != null || !allegiance.standing().ready()) {
        return reply(false);
      }
      Holding holding = replica.vote();
      Standing standing = allegiance.standing();
      // The winner's disk may go back, and then only this one knows of the term.
      TermFile.noteVote(node.dir(), standing.term());
      return new Reply(
          true,
          standing,
          standing.whole() ? holding : holding.judged(witness.verdict()),
          allegiance.quietMillis(),
          seat);
    } catch (IOException | SQLException | RuntimeException e) {
      fail(e);
      return reply(false);
    } finally {
      lock.unlock();
    }
  }

  private boolean takeLead(long term, Mandate mandate) {
    lock.lock();
    try {
      if (stopping || !allegiance.standing().ready() || !allegiance.lead(term)) {
        return false;
      }
      Leadership own = new Leadership(term, mandate, shard, allegiance, Keeper::millis);
      leadership = own;
      for (int other : shard.others(mandate.winner())) {
        Link link = new Link(shard, other, node.credentials());
        spawn("beats", new Beats(own, own.new Follower(other), link, this::cannotLead));
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** A sick disk may hold up the very step that would stand aside, if only by its log. */
  private boolean cannotLead() {
    return server.isFrozen()
        || (millis() - steppedAt > STUCK_MILLIS && health.reasonToYield().isPresent());
  }

  /** A primary hands over first, so that clients do not wait for its last checkpoint. */
  private void shutDown() {
    stopping = true;
    allegiance.setReady(false);
    if (leadership != null) {
      // If all three are being stopped, the others know by then, and hold no election.
      pause(200);
    }
    try {
      if (Uninterruptibles.tryLockUninterruptibly(lock, Duration.ofSeconds(3))) {
        Leadership own = leadership;
        boolean primary = own != null && own.lasts() && own.isPromoted();
        if (own != null) {
          serveOut(own);
          allegiance.resign(own.term);
        }
        Optional<Farewell> left = replica.shutDown(primary) ? canvasser.leave() : Optional.empty();
        if (left.isPresent()) {
          left.get().write(farewell);
        }
      }
    } catch (IOException | InterruptedException e) {
      log.warn("Could not note the shutdown: {}", e.toString());
    } finally {
      ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    }
  }

  static long millis() {
    return System.nanoTime() / 1_000_000;
  }

  static void pause(long millis) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
  }

  static void spawn(String name, Runnable work) {
    Thread thread = new Thread(work, "keeper-" + name);
    thread.setDaemon(true);
    thread.start();
  }
}
