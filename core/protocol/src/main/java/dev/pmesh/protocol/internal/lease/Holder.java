package dev.pmesh.protocol.internal.lease;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Grant;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.LeaseRequest.Fetch;
import dev.pmesh.protocol.wire.PolicyUpdate;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.SignedNotice;
import dev.pmesh.protocol.wire.Signer;
import dev.pmesh.protocol.wire.Stretches;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The holding side of a lease: an enforcer towards wardens, or a warden towards roots. */
public final class Holder {
  private static final Logger LOG = LoggerFactory.getLogger(Holder.class);
  private static final long FETCH_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long SLOW_DRAIN_MILLIS = 500;

  /** Whose grants make a lease. */
  public enum Quorum {
    ANY_WARDEN,
    MAJORITY_OF_ROOTS
  }

  /** Whoever uses the policy under this lease. */
  public interface User {
    /** From now on only this policy may be used, and only until the deadline. */
    void hold(Policy policy, long deadlineNanos);

    /** Follows the first {@code hold} of a version. Answer with {@link Holder#drained}. */
    void drain(long version);

    void directory(Directory directory);

    /** A grantor belongs to another control plane, which has no record of this one's reserves. */
    default void foundedAnew(long lineage) {}
  }

  private final long incarnation;
  private final LongSupplier clock;
  private final Holdings holdings;
  private final HeldReserve reserve;
  private final boolean reserving;
  private final User user;
  private final Map<String, Consumer<LeaseRequest>> grantors = new LinkedHashMap<>();
  private Policy policy = Policy.EMPTY;
  private Directory directory = Directory.getDefaultInstance();
  private long lineage;
  private long drained;
  private volatile Position position = Position.getDefaultInstance();
  private Position stray = position;
  private long seal;
  private ByteString sealKey = ByteString.EMPTY;
  private long witnessedRevision;
  private long nextFetch;
  private long piecesUntil;
  private long drainingSince;
  private long longestSpan;
  private Fetch fetch = Fetch.DELTA;
  private @Nullable Cosigner cosigner;
  private long reportedClear;
  private long reportedSerial;
  private boolean backsPanels;
  private boolean released;

  /**
   * Starts with no grants and no policy.
   *
   * @param incarnation random, and never used by another holder
   * @param clock nanoseconds that go on counting while the host is suspended
   */
  public Holder(long incarnation, LongSupplier clock, Quorum quorum, User user) {
    this.incarnation = incarnation;
    this.clock = clock;
    this.holdings = new Holdings(quorum);
    this.reserve = new HeldReserve(clock);
    this.reserving = quorum == Quorum.ANY_WARDEN;
    this.user = user;
    this.nextFetch = clock.getAsLong();
    this.piecesUntil = nextFetch;
  }

  /**
   * Makes an enforcer one that listens, so that it can have a panel and be on those of others. Call
   * it before {@link #connect}.
   *
   * @param site its machine, availability zone and address
   * @param grantorClock must not jump ahead, which would forget what it has signed
   */
  public Cosigner cosign(
      Signer site, LongSupplier grantorClock, Notary notary, Cosigner.Peers peers) {
    Signer self = site.toBuilder().setHolder(incarnation).build();
    cosigner = new Cosigner(this, self, clock, grantorClock, notary, peers);
    return cosigner;
  }

  /** Starts talking to a grantor, with a request for a grant. */
  public void connect(String grantor, Consumer<LeaseRequest> out) {
    grantors.put(grantor, out);
    renew(grantor);
  }

  /** Stops talking to a grantor. Its grants stay good until they expire. */
  public void disconnect(String grantor) {
    grantors.remove(grantor);
  }

  public void renew(String grantor) {
    if (!released) {
      send(grantor, request().setSentNanos(clock.getAsLong()));
    }
  }

  public void receive(String grantor, LeaseNotice sent) {
    if (released || !sameLineage(grantor, sent.getLineage())) {
      return;
    }
    LeaseNotice notice = unwrap(sent);
    Grant grant = notice.getGrant();
    // Rule 1: a grant belongs to the incarnation whose clock it quotes.
    if (notice.hasGrant() && grant.getHolder() == incarnation) {
      holdings.add(grant, clock.getAsLong());
    }
    if (notice.hasReserve() && notice.getReserve().getHolder() == incarnation) {
      reserve.add(notice.getReserve());
      if (cosigner != null) {
        cosigner.hear(notice.getReserve());
      }
    }
    learn(notice);
    if (Math.max(grant.getFloor(), notice.getUpdate().getVersion()) > policy.edition()) {
      fetchFrom(grantor);
    }
    report();
  }

  /** A grantor's own connection vouches for what it has signed. */
  private LeaseNotice unwrap(LeaseNotice sent) {
    if (cosigner == null || sent.getSignedCount() == 0) {
      return sent;
    }
    LeaseNotice.Builder whole = sent.toBuilder();
    for (SignedNotice signed : sent.getSignedList()) {
      LeaseNotice part = KeptNotices.open(signed);
      cosigner.keep(signed, part);
      whole.mergeFrom(part);
    }
    return whole.build();
  }

  /** Takes the directory and the update from what a control node has said. */
  void learn(LeaseNotice notice) {
    if (notice.getDirectory().getRevision() > directory.getRevision()) {
      directory = notice.getDirectory();
      sealKey = notice.getSealKey();
      boolean announced = reserving && reserve.hear(directory);
      if (cosigner != null) {
        cosigner.hear(directory);
      }
      user.directory(directory);
      if (announced) {
        broadcast(request().build());
      }
    }
    // An edition may stand for a revocation, a format or a first observer, which are in the
    // directory.
    boolean ready = notice.hasUpdate() && directory.getRevision() >= notice.getNeedsRevision();
    if (!ready || !install(notice.getUpdate(), notice.getStretch(), notice.getSeal())) {
      extend();
    }
  }

  /** Lets time pass for an enforcer. Call it several times in each term and in each slice. */
  public void tick() {
    if (cosigner != null && !released) {
      cosigner.tick();
    }
    extend();
    report();
  }

  /** Tells the grantors what has changed among its peers, if anything has. */
  void report() {
    if (cosigner != null && !released) {
      LeaseRequest.Builder news = LeaseRequest.newBuilder().setDrained(drained);
      cosigner.addTo(news);
      if (news.getClear() != reportedClear || news.getSerial() != reportedSerial) {
        broadcast(request().build());
      }
    }
  }

  /** Whether reserves make up for a late renewal, at no cost. */
  public boolean mayRenewSeldom() {
    return directory.getReserveMillis() > directory.getTermMillis() && !backsPanels;
  }

  /** For a warden: some of its enforcers have a panel, and turn to that if its grants are short. */
  void backPanels() {
    backsPanels = true;
  }

  /** Gives the user the latest deadline that it can have. */
  public void extend() {
    if (policy.edition() > 0 && !released) {
      user.hold(policy, deadline(policy));
    }
  }

  /** No deadline has been further off than this when the user was given it. */
  public long longestSpanNanos() {
    return longestSpan;
  }

  /** Whether its reserve needs signatures. */
  public boolean hasPanel() {
    return reserve.hasPanel();
  }

  public HeldReserve reserve() {
    return reserve;
  }

  /** Rule 4: reports that nothing which the version forbids can still be delivered. */
  public void drained(long version) {
    if (version > drained && !released) {
      long now = clock.getAsLong();
      long millis = TimeUnit.NANOSECONDS.toMillis(now - drainingSince);
      if (reserving && drained > 0 && millis >= SLOW_DRAIN_MILLIS) {
        LOG.info("Transfers in flight, or a pause, held up edition {} for {} ms", version, millis);
      }
      drainingSince = now;
      drained = version;
      broadcast(request().build());
    }
  }

  /**
   * Rule 6: hands back all grants. The user must have stopped using them for good.
   *
   * @return false while slices that it has signed still run, and it must then be called again
   */
  @CanIgnoreReturnValue
  public boolean release() {
    if (cosigner != null && !cosigner.leave()) {
      return false;
    }
    released = true;
    holdings.clear();
    reserve.forfeit();
    broadcast(request().setRelease(true).build());
    return true;
  }

  public Policy policy() {
    return policy;
  }

  /** That of the policy which the user has, or is just being given. May be read from any thread. */
  public Position position() {
    return position;
  }

  public Directory directory() {
    return directory;
  }

  public long lineage() {
    return lineage;
  }

  /** How much longer grants cover the version, without the reserve; zero if not at all. */
  public long remainingNanos(long version) {
    return holdings.remaining(version, clock.getAsLong());
  }

  /** Only a warden has one. */
  ByteString sealKey() {
    return sealKey;
  }

  /** Passes up a position and a directory's revision that some holder further down has. */
  void witness(Position unaccounted, long revision) {
    stray = unaccounted;
    witnessedRevision = revision;
  }

  private long deadline(Policy of) {
    long now = clock.getAsLong();
    boolean wasDrawnOn = reserve.isDrawnOn();
    long span = reserve.stretch(holdings.remaining(of.edition(), now), now);
    if (reserve.isDrawnOn() && !wasDrawnOn) {
      LOG.warn("No warden grants a lease. Allowed work goes on until the reserve runs out.");
    }
    longestSpan = Math.max(longestSpan, span);
    return now + span;
  }

  private boolean sameLineage(String grantor, long theirs) {
    if (lineage == 0) {
      lineage = theirs;
    } else if (theirs != 0 && theirs != lineage) {
      LOG.error("{} belongs to a control plane founded anew; restart to join it", grantor);
      reserve.forfeit();
      user.foundedAnew(theirs);
    }
    return theirs != 0 && theirs == lineage;
  }

  private boolean install(PolicyUpdate update, long stretch, long itsSeal) {
    Position before = position;
    Position offered = Histories.at(stretch, update.getVersion());
    Stretches history = directory.getStretches();
    // Rule 9: a holder whose position the roots have lost keeps it, as the proof of that.
    if (!PolicyShelf.fits(update, policy)
        || !Histories.contains(history, offered)
        || !Histories.accountsFor(history, before)) {
      return false;
    }
    if (update.hasBase() && !Histories.contains(history, before)) {
      // The base has its edition's number, but may be another.
      fetch = Fetch.WHOLE;
      return false;
    }
    try {
      position = offered;
      Policy next = PolicyShelf.apply(update, policy);
      user.hold(next, deadline(next));
      policy = next;
      seal = itsSeal;
    } catch (RuntimeException e) {
      position = before;
      // The version stays unreported, so the fence waits until a retry works or the grants expire.
      LOG.warn("Could not install policy version {}; will fetch it again", update.getVersion(), e);
      fetch = Fetch.WHOLE;
      return false;
    }
    fetch = Fetch.DELTA;
    nextFetch = clock.getAsLong();
    if (cosigner != null) {
      cosigner.installed(before.getEdition(), policy.edition());
    }
    if (drained == before.getEdition()) {
      drainingSince = clock.getAsLong();
    }
    user.drain(policy.edition());
    return true;
  }

  /** A large update is arriving in pieces, so no grantor is asked for it again just yet. */
  public void expectUpdate() {
    nextFetch = clock.getAsLong() + 4 * FETCH_PATIENCE_NANOS;
    piecesUntil = nextFetch;
  }

  /** Whether a grantor serves it, if only with an edition that it has yet to install. */
  boolean isInTouch() {
    return remainingNanos(Long.MAX_VALUE) > 0 || piecesUntil - clock.getAsLong() > 0;
  }

  /** One grantor at a time is asked, as a whole policy can be large. */
  private void fetchFrom(String grantor) {
    long now = clock.getAsLong();
    if (now - nextFetch >= 0) {
      nextFetch = now + FETCH_PATIENCE_NANOS;
      send(grantor, request().setFetch(fetch));
    }
  }

  private LeaseRequest.Builder request() {
    LeaseRequest.Builder request = LeaseRequest.newBuilder();
    if (reserving && !released && directory.getReserveMillis() > 0) {
      request.setHeard(directory.getAnnouncement()).setFollows(reserve.follows());
      long now = clock.getAsLong();
      if (reserve.isDue(now)) {
        request.setReserveNanos(now);
      }
    }
    request.setDrained(drained);
    if (cosigner != null) {
      cosigner.addTo(request);
    }
    return request
        .setHolder(incarnation)
        .setHeld(policy.edition())
        .setStretch(position.getStretch())
        .setStray(stray)
        .setSeal(seal)
        .setWitnessedRevision(witnessedRevision)
        .setLineage(lineage)
        .setDirectoryRevision(directory.getRevision());
  }

  private void send(String grantor, LeaseRequest.Builder request) {
    Consumer<LeaseRequest> out = grantors.get(grantor);
    if (out != null) {
      out.accept(request.build());
    }
  }

  private void broadcast(LeaseRequest request) {
    reportedClear = request.getClear();
    reportedSerial = request.getSerial();
    grantors.values().forEach(out -> out.accept(request));
  }
}
