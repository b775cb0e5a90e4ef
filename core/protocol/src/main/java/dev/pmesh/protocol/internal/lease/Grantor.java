package dev.pmesh.protocol.internal.lease;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Grant;
import dev.pmesh.protocol.wire.GrantorStatus;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.LeaseRequest.Fetch;
import dev.pmesh.protocol.wire.PolicyUpdate;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.Reader;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The granting side of a lease. {@link Root} and {@link Warden} differ only in where their right to
 * grant comes from, and in what follows from being clear.
 */
public abstract class Grantor {
  public static final int LAGGARDS_LISTED = 20;

  /** One holder's connection. */
  public static final class Session {
    private final Reader reader;
    private final Consumer<LeaseNotice> out;
    private final Consumer<String> onRefused;
    private final Clerk.Client client;
    private long holder;
    private long held;
    private long drained;
    private long askedAt;
    private Position position = Position.getDefaultInstance();
    private Position below = position;
    private boolean proved;
    private boolean refused;
    private boolean listens;

    private Session(
        Reader reader, Consumer<LeaseNotice> out, Consumer<String> onRefused, Clerk.Client client) {
      this.reader = reader;
      this.onRefused = onRefused;
      this.client = client;
      this.out = out;
    }
  }

  private final LongSupplier clock;
  private final GrantBook book = new GrantBook();
  private final PolicyShelf shelf = new PolicyShelf();
  private final Set<Session> sessions = new LinkedHashSet<>();
  private final Set<Session> shortChanged = new LinkedHashSet<>();
  private final Set<Session> witnesses = new LinkedHashSet<>();
  private long observedAt;
  private volatile long version;
  private volatile Position stray = Position.getDefaultInstance();
  private volatile long witnessedRevision;
  private volatile Directory directory = Directory.getDefaultInstance();

  Grantor(LongSupplier clock) {
    this.clock = clock;
  }

  /** A grant of the newest version as it could be given now: its grantor, roster and duration. */
  abstract Grant.Builder offer();

  abstract long lineage();

  /** With {@link #version}: its position. */
  abstract long stretch();

  /** Called whenever {@link #clear} may have risen. */
  abstract void progress();

  /** Whether a holder's position is more than its word, and so may suspend the roots. */
  abstract boolean isProved(Position position, long seal);

  /** Adds what this grantor's holders need for seals to an update or a directory. */
  abstract LeaseNotice.Builder withSeal(LeaseNotice.Builder notice);

  /** The position that a holder's own holders or disk have shown it. */
  Position below(LeaseRequest request) {
    return Position.getDefaultInstance();
  }

  /** Called with each request of this lineage. */
  void note(Clerk.Client client, LeaseRequest request) {}

  /** The same news, for an enforcer that may hand it over to others. */
  LeaseNotice signed(LeaseNotice notice) {
    return notice;
  }

  /** What its holders are. */
  abstract Role holders();

  /** For a holder of this build. */
  public final Session open(String name, Consumer<LeaseNotice> out) {
    return open(name, FormatsRead.THIS_BUILD, out, why -> {});
  }

  /** {@code onRefused} is told once, and maybe at once, if the holder lacks a format in use. */
  public final Session open(
      String name, FormatsRead formats, Consumer<LeaseNotice> out, Consumer<String> onRefused) {
    Reader reader =
        Reader.newBuilder().setName(name).setFormats(formats.as(holders()).text()).build();
    var client = new Clerk.Client(reader, given -> out.accept(notice().setReserve(given).build()));
    Session session = new Session(reader, out, onRefused, client);
    sessions.add(session);
    requireFormats(session);
    return session;
  }

  /**
   * A holder that lacks a required format is sent no later edition. So it can report none, to this
   * grantor or to one that lags, and the next fence waits for all that it still holds.
   */
  private void requireFormats(Session session) {
    FormatsRead.parse(session.reader.getFormats())
        .refusal(holders(), directory.getFormats())
        .ifPresent(
            why -> {
              session.refused = true;
              close(session);
              session.onRefused.accept(why);
            });
  }

  /** Forgets the connection. Its grants stay on record, as the holder may well be alive. */
  public final void close(Session session) {
    sessions.remove(session);
    shortChanged.remove(session);
    if (witnesses.remove(session)) {
      findStray();
    }
  }

  public final void receive(Session session, LeaseRequest request) {
    if (session.refused) {
      return;
    }
    session.holder = request.getHolder();
    session.held = request.getHeld();
    session.listens = request.getListens();
    boolean ours = request.getLineage() == lineage();
    if (ours && request.hasStretch()) {
      session.position = Histories.at(request.getStretch(), request.getHeld());
      session.below = below(request);
      if (witnesses.contains(session) || isStray(session.position) || isStray(session.below)) {
        session.proved = isProved(session.position, request.getSeal());
        witnesses.add(session);
        findStray();
      }
    }
    // Rule 9: what a holder says of another history's editions says nothing of this one's.
    boolean credible = ours && !isStray(session.position);
    session.drained = credible ? request.getDrained() : 0;
    if (ours) {
      long revision = Math.max(request.getDirectoryRevision(), request.getWitnessedRevision());
      witnessedRevision = Math.max(witnessedRevision, revision);
    }
    if (credible || (ours && request.getRelease())) {
      note(session.client, request);
    }
    if (request.getRelease()) {
      book.release(session.holder);
      close(session);
    } else {
      book.raise(session.holder, session.drained);
      answer(session, request);
    }
    progress();
  }

  /** Lets time pass: grants expire without any message. */
  public final void tick() {
    progress();
  }

  /** Whether nothing waits for time to pass, so that a few ticks in a term are enough. */
  public boolean isSettled() {
    return clear() >= version();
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

  /**
   * The highest position among its holders and theirs that its directory does not account for, or
   * else edition zero. May be read from any thread.
   */
  public final Position stray() {
    return stray;
  }

  /**
   * The newest directory that any holder has had. May be read from any thread, and {@link #stray}
   * then covers that holder too.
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
              .setHolder(entry.reader().getName())
              .setIncarnation(entry.holder())
              .setFloor(entry.floor())
              .setExpiresInMillis(TimeUnit.NANOSECONDS.toMillis(entry.expiry() - now))
              .setConnected(connected.contains(entry.holder())));
    }
    return status.setLaggingTotal(lagging.size()).addAllReaders(book.readers(now)).build();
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
        broadcast(withSeal(update(notice(), shelf.pushFrom(previous))).build());
      }
    }
  }

  final void announce(Directory newer) {
    if (newer.getRevision() > directory.getRevision()) {
      boolean stricter = !newer.getFormats().equals(directory.getFormats());
      if (newer.getObserved() && !directory.getObserved()) {
        observedAt = newer.getRevision();
      }
      directory = newer;
      shelf.obey(newer.getFormats());
      if (stricter) {
        List.copyOf(sessions).forEach(this::requireFormats);
      }
      findStray();
      broadcast(withSeal(notice().setDirectory(newer)).build());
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

  final boolean isStray(Position position) {
    return !Histories.accountsFor(directory.getStretches(), position);
  }

  private void findStray() {
    witnesses.removeIf(session -> !isStray(session.position) && !isStray(session.below));
    stray =
        witnesses.stream()
            .filter(session -> session.proved)
            .flatMap(session -> Stream.of(session.position, session.below))
            .filter(this::isStray)
            .max(Comparator.comparingLong(Position::getEdition))
            .orElseGet(Position::getDefaultInstance);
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
      LeaseNotice sealed = withSeal(notice).build();
      session.out.accept(session.listens ? signed(sealed) : sealed);
    }
  }

  private LeaseNotice.Builder update(LeaseNotice.Builder notice, PolicyUpdate update) {
    return notice
        .setUpdate(update)
        .setStretch(stretch())
        .setNeedsRevision(
            Longs.max(
                directory.getRevokedAt(), directory.getFormats().getRequiredAt(), observedAt));
  }

  private Grant grant(Session session) {
    Grant.Builder grant =
        offer().setHolder(session.holder).setSentNanos(session.askedAt).setFloor(version());
    if (isStray(session.position)) {
      grant.clearDurationNanos();
    }
    if (grant.getDurationNanos() > 0) {
      long expiry = clock.getAsLong() + grant.getDurationNanos();
      // Another grantor may have taken the holder further, and it reports a version only once.
      long floor = Math.max(version(), session.drained);
      book.record(new GrantBook.Entry(session.holder, session.reader, floor, expiry));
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
    Supplier<LeaseNotice> signed = Suppliers.memoize(() -> signed(notice));
    sessions.forEach(session -> session.out.accept(session.listens ? signed.get() : notice));
  }
}
