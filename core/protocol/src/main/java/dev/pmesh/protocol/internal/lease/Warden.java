package dev.pmesh.protocol.internal.lease;

import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Grant;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.Position;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/** A warden: holds grants from a majority of the roots, and hands them down to enforcers. */
public final class Warden extends Grantor {
  private final long incarnation;
  private final Holder holder;
  private final Clerk clerk;
  private Consumer<Directory> onDirectory = directory -> {};
  private UnaryOperator<LeaseNotice> signing = UnaryOperator.identity();
  private long lowestVersion;
  private Position remembered = Position.getDefaultInstance();
  private long saved = Long.MAX_VALUE;
  private Runnable onEdition = () -> {};
  private long otherLineage;
  private boolean leaving;
  private boolean left;

  /**
   * Starts with nothing to hand down.
   *
   * @param holderClock may jump ahead, which only shortens what it holds
   * @param grantorClock must not jump ahead, which would forget what it gave
   */
  public Warden(
      long incarnation, LongSupplier holderClock, LongSupplier grantorClock, Clerk.Courier roots) {
    super(grantorClock);
    this.incarnation = incarnation;
    this.holder =
        new Holder(incarnation, holderClock, Holder.Quorum.MAJORITY_OF_ROOTS, new Relay());
    this.clerk =
        new Clerk(
            grantorClock,
            (filing, answer) ->
                roots.file(filing.toBuilder().setLineage(lineage()).build(), answer),
            this::progress);
  }

  /** The side that talks to the roots. */
  public Holder holder() {
    return holder;
  }

  /** Without this, enforcers have no editions to hand over to each other. */
  public void signWith(Notary notary) {
    signing = new NoticeSigning(notary)::wrap;
  }

  /** The listener has each directory before any enforcer does, and before the roots hear of it. */
  public void onDirectory(Consumer<Directory> listener) {
    onDirectory = listener;
  }

  /**
   * For a warden with a disk. It hands down nothing until {@link #remember}, and answers a fence
   * only after {@link #saved}.
   */
  public void awaitDisk(Runnable onEdition) {
    this.onEdition = onEdition;
    lowestVersion = Long.MAX_VALUE;
    saved = 0;
  }

  /** Hands down nothing while the roots do not account for this position from its disk. */
  public void remember(Position position) {
    remembered = position;
    lowestVersion = position.getEdition();
    topUp();
  }

  public void saved(long edition) {
    saved = edition;
    progress();
  }

  /** Begins a graceful stop: grants no more, but relays policies and reports until it has left. */
  public void leave() {
    leaving = true;
    progress();
  }

  @Override
  public boolean isSettled() {
    return super.isSettled() && !leaving && !clerk.hasUrgentNews();
  }

  public boolean hasLeft() {
    return left;
  }

  @Override
  Grant.Builder offer() {
    // Rule 3: never longer than the grants from above that cover this very version.
    long duration =
        leaving || version() == 0 || !isCaughtUp() ? 0 : holder.remainingNanos(version());
    return Grant.newBuilder().setGrantor(incarnation).setDurationNanos(duration);
  }

  @Override
  Role holders() {
    return Role.SERVICE;
  }

  @Override
  long lineage() {
    return holder.lineage();
  }

  @Override
  boolean isProved(Position position, long seal) {
    return holder.sealKey().isEmpty() || seal == Histories.seal(holder.sealKey(), position);
  }

  @Override
  LeaseNotice.Builder withSeal(LeaseNotice.Builder notice) {
    return notice.hasUpdate()
        ? notice.setSeal(
            Histories.seal(
                holder.sealKey(),
                Histories.at(notice.getStretch(), notice.getUpdate().getVersion())))
        : notice;
  }

  @Override
  LeaseNotice signed(LeaseNotice notice) {
    return signing.apply(notice);
  }

  private boolean isCaughtUp() {
    return version() >= lowestVersion && !isStray(remembered) && !isStray(holder.position());
  }

  @Override
  long stretch() {
    return holder.position().getStretch();
  }

  @Override
  void note(Clerk.Client client, LeaseRequest request) {
    if (directory().getReserveMillis() > 0) {
      if (request.getPanel().getWanted().getSignersCount() > 0) {
        holder.backPanels();
      }
      clerk.note(client, request);
    }
  }

  @Override
  void progress() {
    boolean ownIsHigher = isStray(remembered) && remembered.getEdition() > stray().getEdition();
    holder.witness(ownIsHigher ? remembered : stray(), witnessedRevision());
    long clear = clear();
    holder.drained(isStray(remembered) ? 0 : Math.min(clear, saved));
    long reserveNanos = TimeUnit.MILLISECONDS.toNanos(directory().getReserveMillis());
    clerk.work(reserveNanos, clear, clear == version(), isCaughtUp());
    // Rule 6: only after all that it handed down has ended.
    if (leaving && !left && !hasUnexpiredGrants()) {
      left = true;
      holder.release();
    }
  }

  private final class Relay implements Holder.User {
    @Override
    public void hold(Policy policy, long deadlineNanos) {
      install(policy);
      topUp();
    }

    @Override
    public void drain(long version) {
      onEdition.run();
      progress();
    }

    @Override
    public void directory(Directory directory) {
      onDirectory.accept(directory);
      announce(directory);
    }

    @Override
    public void foundedAnew(long lineage) {
      if (lineage != otherLineage) {
        otherLineage = lineage;
        broadcast(LeaseNotice.newBuilder().setLineage(lineage).build());
      }
    }
  }
}
