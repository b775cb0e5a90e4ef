package dev.pmesh.protocol.internal.lease;

import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Grant;
import dev.pmesh.protocol.wire.GrantorStatus;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.LeaseRequest.Fetch;
import dev.pmesh.protocol.wire.PolicyUpdate;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The granting side of a lease. {@link Root} and {@link Warden} differ only in where their right to
 * grant comes from, and in what follows from being clear.
 */
public abstract class Grantor {
  public static final int LAGGARDS_LISTED = 20;

  /** One holder's connection. */
  public static final class Session {
    private final String name;
    private final Consumer<LeaseNotice> out;
    private final Clerk.Client client;
    private long holder;
    private long held;
    private long drained;
    private long askedAt;

    private Session(String name, Consumer<LeaseNotice> out, Clerk.Client client) {
      this.name = name;
      this.client = client;
      this.out = out;
    }
  }

  private final LongSupplier clock;
  private final GrantBook book = new GrantBook();
  private final PolicyShelf shelf = new PolicyShelf();
  private final Set<Session> sessions = new LinkedHashSet<>();
  private final Set<Session> shortChanged = new LinkedHashSet<>();
  private volatile long version;
  private volatile long witnessed;
  private volatile long witnessedRevision;
  private volatile Directory directory = Directory.getDefaultInstance();

  Grantor(LongSupplier clock) {
    this.clock = clock;
  }

  /** A grant of the newest version as it could be given now: its grantor, roster and duration. */
  abstract Grant.Builder offer();

  abstract long lineage();

  /** Called whenever {@link #clear} may have risen. */
  abstract void progress();

  /** Called with each request of this lineage. */
  void note(Clerk.Client client, LeaseRequest request) {}

  public final Session open(String name, Consumer<LeaseNotice> out) {
    var client = new Clerk.Client(name, given -> out.accept(notice().setReserve(given).build()));
    Session session = new Session(name, out, client);
    sessions.add(session);
    return session;
  }

  /** Forgets the connection. Its grants stay on record, as the holder may well be alive. */
  public final void close(Session session) {
    sessions.remove(session);
    shortChanged.remove(session);
  }

  public final void receive(Session session, LeaseRequest request) {
    session.holder = request.getHolder();
    session.held = request.getHeld();
    session.drained = request.getDrained();
    if (request.getLineage() == lineage()) {
      witnessed = Math.max(witnessed, request.getWitnessed());
      long revision = Math.max(request.getDirectoryRevision(), request.getWitnessedRevision());
      witnessedRevision = Math.max(witnessedRevision, revision);
      note(session.client, request);
    }
    if (request.getRelease()) {
      book.release(session.holder);
      close(session);
    } else {
      book.raise(session.holder, request.getDrained());
      answer(session, request);
    }
    progress();
  }

  /** Lets time pass: grants expire without any message. */
  public final void tick() {
    progress();
  }

  /** The newest version installed. May be read from any thread. */
  public final long version() {
    return version;
  }

  /**
   * Rule 5: the newest version that is installed, with no unexpired grant allowing an older one.
   */
  public long clear() {
    return Math.min(version(), book.lowestFloor(clock.getAsLong()));
  }

  /** The newest version that any holder has had. May be read from any thread. */
  public final long witnessed() {
    return witnessed;
  }

  /**
   * The newest directory that any holder has had. May be read from any thread, and {@link
   * #witnessed} then covers that holder too.
   */
  public final long witnessedRevision() {
    return witnessedRevision;
  }

  /** May be read from any thread. */
  public final Directory directory() {
    return directory;
  }

  public final GrantorStatus status() {
    long now = clock.getAsLong();
    GrantorStatus.Builder status =
        GrantorStatus.newBuilder()
            .setVersion(version())
            .setClear(clear())
            .setGrantMillis(TimeUnit.NANOSECONDS.toMillis(offer().getDurationNanos()));
    Set<Long> connected = new HashSet<>();
    for (Session session : sessions) {
      connected.add(session.holder);
      status.putHolders(session.held, status.getHoldersOrDefault(session.held, 0) + 1);
    }
    List<GrantBook.Entry> lagging = book.below(version(), now);
    for (GrantBook.Entry entry : lagging.subList(0, Math.min(lagging.size(), LAGGARDS_LISTED))) {
      status.addLagging(
          LeaseInfo.newBuilder()
              .setHolder(entry.name())
              .setIncarnation(entry.holder())
              .setFloor(entry.floor())
              .setExpiresInMillis(TimeUnit.NANOSECONDS.toMillis(entry.expiry() - now))
              .setConnected(connected.contains(entry.holder())));
    }
    return status.setLaggingTotal(lagging.size()).build();
  }

  final boolean hasUnexpiredGrants() {
    return book.lowestFloor(clock.getAsLong()) != Long.MAX_VALUE;
  }

  /** Makes a committed version the floor of new grants, and pushes it to all holders. */
  final void install(Policy policy) {
    long previous = version();
    if (policy.edition() > previous) {
      shelf.add(policy);
      version = shelf.version();
      // Holders fetch a first policy, each from just one of its grantors.
      if (previous > 0) {
        broadcast(update(notice(), shelf.from(previous)).build());
      }
    }
  }

  final void announce(Directory newer) {
    if (newer.getRevision() > directory.getRevision()) {
      directory = newer;
      broadcast(notice().setDirectory(newer).build());
    }
  }

  /**
   * Answers again those who got little or nothing. After an outage, holders therefore resume at
   * once, without having to ask more often during it.
   */
  final void topUp() {
    if (!shortChanged.isEmpty() && isGenerous(offer())) {
      for (Session session : List.copyOf(shortChanged)) {
        session.out.accept(notice().setGrant(grant(session)).build());
      }
    }
  }

  private void answer(Session session, LeaseRequest request) {
    LeaseNotice.Builder notice = notice();
    if (request.hasSentNanos()) {
      session.askedAt = request.getSentNanos();
      notice.setGrant(grant(session));
    }
    if (request.getFetch() != Fetch.NOTHING && session.held < version()) {
      update(notice, request.getFetch() == Fetch.DELTA ? shelf.from(session.held) : shelf.whole());
    }
    if (notice.hasGrant() || notice.hasUpdate()) {
      if (request.getDirectoryRevision() < directory.getRevision()) {
        notice.setDirectory(directory);
      }
      session.out.accept(notice.build());
    }
  }

  private LeaseNotice.Builder update(LeaseNotice.Builder notice, PolicyUpdate update) {
    return notice.setUpdate(update).setNeedsRevision(directory.getRevokedAt());
  }

  private Grant grant(Session session) {
    Grant.Builder grant =
        offer().setHolder(session.holder).setSentNanos(session.askedAt).setFloor(version());
    if (grant.getDurationNanos() > 0) {
      long expiry = clock.getAsLong() + grant.getDurationNanos();
      // Another grantor may have taken the holder further, and it reports a version only once.
      long floor = Math.max(version(), session.drained);
      book.record(new GrantBook.Entry(session.holder, session.name, floor, expiry));
    }
    if (isGenerous(grant)) {
      shortChanged.remove(session);
    } else {
      shortChanged.add(session);
    }
    return grant.build();
  }

  /** Whether a grant will comfortably outlast the holder's next renewal. */
  private boolean isGenerous(Grant.Builder grant) {
    return grant.getDurationNanos() > TimeUnit.MILLISECONDS.toNanos(directory.getTermMillis()) / 2;
  }

  private LeaseNotice.Builder notice() {
    return LeaseNotice.newBuilder().setLineage(lineage());
  }

  final void broadcast(LeaseNotice notice) {
    sessions.forEach(session -> session.out.accept(notice));
  }
}
