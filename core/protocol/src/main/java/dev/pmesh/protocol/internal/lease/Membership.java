package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.DiskPosition;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.RootReport.Phase;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.Seat;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Rule 7: what a root does next, given its own report and the latest from those that answer.
 *
 * <p>Raft state is never resumed from disk. Each incarnation is a new Raft peer with an empty log,
 * which gets a vote in one of two ways: a running majority admits it in place of its predecessor,
 * or the roots found a new group from the newest log among them. Reports may be stale. That can
 * cost a restart, and a restart is always safe.
 */
public final class Membership {
  /** A root's next step. */
  public enum Action {
    WAIT,
    /** Write the founding's epoch to disk, then publish it as this incarnation's only pledge. */
    PLEDGE,
    /** Start Raft as a founder, from the state of the pledge's source. */
    FOUND,
    /** Start Raft with an empty log, in the leader's group. */
    JOIN,
    /** Ask the leader to put this incarnation in Raft's configuration and then in the roster. */
    ASK_ADMISSION,
    /** Become a member: start granting. */
    SERVE,
    /** Stop granting, stop Raft, and wait again as a new incarnation. */
    RESTART,
    /** Another process has this root's seat. Stop for good. */
    REPLACED
  }

  private final int roots;
  private final RootReport self;
  private final List<RootReport> others;

  /** One decision. {@code roots} is how many are configured, whether they answer or not. */
  public Membership(int roots, RootReport self, Collection<RootReport> others) {
    this.roots = roots;
    this.self = self;
    this.others = List.copyOf(others);
  }

  public Action next() {
    if (others.stream().anyMatch(this::hasMovedMySeat)) {
      return Action.REPLACED;
    }
    if (self.getPhase() == Phase.WAITING) {
      return self.hasPledge() ? whilePledged() : whileFree();
    }
    if (self.getPhase() == Phase.MEMBER && others.stream().anyMatch(this::hasReplacedMe)) {
      return Action.REPLACED;
    }
    if (groupIsOver() || Farewells.arePair(roots, all())) {
      return Action.RESTART;
    }
    if (self.getPhase() == Phase.MEMBER) {
      return Action.WAIT;
    }
    if (!seatsMe(self.getRoster())) {
      return leader().isPresent() ? Action.ASK_ADMISSION : Action.WAIT;
    }
    if (others.stream().anyMatch(this::hasReplacedMe)) {
      // Seated and unseated again before it served. Raft tells it nothing more.
      return Action.RESTART;
    }
    return isSettled() ? Action.SERVE : Action.WAIT;
  }

  /** Present for {@code PLEDGE}. */
  public Optional<Founding> founding() {
    // A pledge that can still succeed is followed, even if more roots have turned up since: its
    // maker waits for this root, which would otherwise wait for the pledge to go.
    return others.stream()
        .filter(RootReport::hasPledge)
        .map(RootReport::getPledge)
        .filter(pledge -> pledge.getSeatsList().contains(self.getSeat()) && canSucceed(pledge))
        .findFirst()
        // Waiting for outdated pledges to go keeps two roots from outdating each other's forever.
        .or(() -> ColdStart.plan(roots, all()).filter(plan -> count(RootReport::hasPledge) == 0));
  }

  /** Present for {@code JOIN} and {@code ASK_ADMISSION}. */
  public Optional<RootReport> leader() {
    // A newcomer can win an election before it is in the roster, and must then admit itself.
    return Stream.concat(Stream.of(self), others.stream())
        .filter(RootReport::getLeader)
        // Roots that are to be added wait until the others count them.
        .filter(leader -> leader.getRoots() == 0 || leader.getRoots() == roots)
        .filter(leader -> self.getPhase() == Phase.WAITING || inMyGroup(leader))
        .filter(
            leader ->
                count(r -> isMember(r) && r.getGroup().equals(leader.getGroup()))
                    >= Rosters.majority(roots))
        .findFirst();
  }

  /**
   * Whether this one's disk has a policy, and the running roots have none or that of another
   * control plane. They may have come up empty by mistake, and joining them would set that disk
   * aside. Their group ends once most have left it.
   */
  public boolean hasMoreThanTheGroup() {
    return self.getPhase() == Phase.WAITING
        && self.getDisk().getVersion() > 0
        && leader()
            .filter(
                group ->
                    group.getBlank()
                        || ColdStart.isRival(
                            self.getDisk(), group.getLineage(), group.getResumed()))
            .isPresent();
  }

  /** Whether no group can be founded, as the waiting roots' disks are of two control planes. */
  public boolean hasRivals() {
    return all().stream().allMatch(root -> root.getPhase() == Phase.WAITING)
        && ColdStart.areRivals(all().stream().map(RootReport::getDisk).toList());
  }

  /** See {@link ColdStart#awaitsOrder}. */
  public boolean awaitsOrder() {
    return ColdStart.awaitsOrder(roots, all());
  }

  private Action whileFree() {
    if (leader().isPresent()) {
      return hasMoreThanTheGroup() ? Action.WAIT : Action.JOIN;
    }
    return founding().filter(plan -> !awaitsNewcomers(plan)).isPresent()
        ? Action.PLEDGE
        : Action.WAIT;
  }

  /**
   * Roots that are being added pledge first. Otherwise two pledged logs beside three empty disks
   * could come of one lost disk, and would look like the loss of three.
   */
  private boolean awaitsNewcomers(Founding plan) {
    DiskPosition own = self.getDisk();
    return own.getWitness()
        && own.getRoots() > 0
        && own.getRoots() < roots
        && others.stream()
            .filter(root -> plan.getSeatsList().contains(root.getSeat()))
            .anyMatch(founder -> !founder.getDisk().getWitness() && !founder.hasPledge());
  }

  /** An incarnation pledges once, so no two foundings share a founder. */
  private Action whilePledged() {
    Founding pledge = self.getPledge();
    if (count(r -> r.getPhase() != Phase.WAITING && r.getGroup().equals(pledge.getGroup())) > 0) {
      return Action.FOUND;
    }
    if (!canSucceed(pledge)) {
      return Action.RESTART;
    }
    long pledged = count(r -> r.getPledge().equals(pledge));
    return 1 + pledged == pledge.getSeatsCount() ? Action.FOUND : Action.WAIT;
  }

  /** Whether each of the other founders has made this pledge, or is still free to. */
  private boolean canSucceed(Founding pledge) {
    List<Seat> founders = pledge.getSeatsList();
    Predicate<RootReport> willing =
        r -> r.hasPledge() ? r.getPledge().equals(pledge) : r.getPhase() == Phase.WAITING;
    return 1 + count(r -> founders.contains(r.getSeat()) && willing.test(r)) == founders.size();
  }

  /**
   * Whether the group is superseded, or would lack a majority even if all silent roots are well.
   */
  private boolean groupIsOver() {
    if (count(r -> isMember(r) && r.getGroup().getEpoch() > self.getGroup().getEpoch()) > 0) {
      return true;
    }
    long silent = roots - 1L - others.size();
    long upholding = count(this::upholdsMyGroup) + (upholdsMyGroup(self) ? 1 : 0);
    return silent + upholding < Rosters.majority(roots);
  }

  private boolean upholdsMyGroup(RootReport report) {
    return (isMember(report) && inMyGroup(report))
        || report.getPledge().getGroup().equals(self.getGroup());
  }

  /**
   * A founder needs the founding state on a majority of disks. A newcomer needs a majority without
   * itself to name it in their grants, so that its predecessor can complete no majority again.
   */
  private boolean isSettled() {
    long confirmed =
        self.hasPledge()
            ? 1 + count(r -> inMyGroup(r) && seatsMe(r.getRoster()))
            : count(r -> isMember(r) && inMyGroup(r) && seatsMe(r.getRoster()));
    return confirmed >= Rosters.majority(roots);
  }

  private boolean hasReplacedMe(RootReport other) {
    Roster roster = other.getRoster();
    return isMember(other)
        && roster.getRevision() >= self.getRoster().getRevision()
        && Rosters.seat(roster, self.getSeat().getName()).isPresent()
        && !seatsMe(roster);
  }

  /** A process that was replaced may have to restart before it hears so. It must not come back. */
  private boolean hasMovedMySeat(RootReport other) {
    return self.getSeatedAt() > 0
        && isMember(other)
        && other.getRoster().getRevision() > self.getSeatedAt()
        && Rosters.seat(other.getRoster(), self.getSeat().getName())
            .filter(seat -> !seat.getAddress().equals(self.getSeat().getAddress()))
            .isPresent();
  }

  private List<RootReport> all() {
    return Stream.concat(others.stream(), Stream.of(self)).toList();
  }

  private boolean seatsMe(Roster roster) {
    return Rosters.seats(roster, self.getSeat().getIncarnation());
  }

  private boolean inMyGroup(RootReport report) {
    return report.getGroup().equals(self.getGroup());
  }

  private static boolean isMember(RootReport report) {
    return report.getPhase() == Phase.MEMBER;
  }

  private long count(Predicate<RootReport> test) {
    return others.stream().filter(test).count();
  }
}
