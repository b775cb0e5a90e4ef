package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.DiskPosition;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.RaftGroupName;
import dev.pmesh.protocol.wire.RootReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Establishes whose log is newest when no Raft group is left, and on the very first start. */
public final class ColdStart {
  /** Raft's order of logs, with each cold start outranking all that came before it. */
  private static final Comparator<DiskPosition> LOGS =
      Comparator.comparingLong(DiskPosition::getEpoch)
          .thenComparingLong(DiskPosition::getTerm)
          .thenComparingLong(DiskPosition::getIndex);

  private static final Comparator<DiskPosition> CONTENTS =
      Comparator.comparingLong(DiskPosition::getVersion)
          .thenComparingLong(DiskPosition::getEdition)
          .thenComparingLong(DiskPosition::getRevision);

  private static final Comparator<DiskPosition> BACKUPS =
      Comparator.comparingLong(DiskPosition::getEpoch).thenComparing(CONTENTS);

  private ColdStart() {}

  /** The state to go on from, out of at least one. Of equals it is the first. */
  public static <T> T newest(List<T> states, Function<T, DiskPosition> position) {
    List<DiskPosition> all = states.stream().map(position).toList();
    Optional<DiskPosition> backup = all.stream().filter(p -> !p.getWitness()).max(BACKUPS);
    DiskPosition newest =
        newestLog(all.stream().filter(DiskPosition::getWitness).toList())
            .filter(log -> backup.filter(other -> isAhead(other, log)).isEmpty())
            .orElseGet(backup::orElseThrow);
    return states.get(all.indexOf(newest));
  }

  /** Whether no loss of commits lies between the two. Roots of 0.1.0 report no branch. */
  public static boolean sameBranch(DiskPosition one, DiskPosition other) {
    return one.getBranch() == other.getBranch() || one.getBranch() == 0 || other.getBranch() == 0;
  }

  /**
   * Roots that came up empty by mistake founded a branch with no policy, which outranks nothing.
   */
  private static Optional<DiskPosition> newestLog(List<DiskPosition> logs) {
    return logs.stream()
        .filter(log -> log.getVersion() > 0)
        .max(LOGS)
        .flatMap(best -> logs.stream().filter(log -> sameBranch(log, best)).max(LOGS))
        .or(() -> logs.stream().max(LOGS));
  }

  private static boolean isBlank(DiskPosition log) {
    return log.getLineage() != 0 && log.getVersion() == 0;
  }

  private static boolean isAhead(DiskPosition backup, DiskPosition log) {
    boolean comparable = backup.getLineage() == log.getLineage() || isBlank(log);
    return backup.getVersion() > 0
        && (backup.getEpoch() > log.getEpoch()
            || (comparable && CONTENTS.compare(backup, log) > 0));
  }

  /**
   * Whether a disk has the policy of another control plane than this one, and no admin has resumed
   * since. One of the two was founded by mistake, and only an operator knows which.
   */
  public static boolean isRival(DiskPosition disk, long lineage, long resumed) {
    return disk.getVersion() > 0
        && disk.getLineage() != lineage
        && disk.getLineage() != 0
        && lineage != 0
        && disk.getEdition() >= resumed;
  }

  /** Whether the newest of these disks has a rival among them. */
  static boolean areRivals(List<DiskPosition> disks) {
    DiskPosition from = newest(disks, disk -> disk);
    return disks.stream().anyMatch(disk -> isRival(disk, from.getLineage(), from.getResumed()));
  }

  /**
   * How many roots the last group that can have committed anything had. That is fewer than now
   * while roots are added: the larger group needs the pledge of each, and a majority of logs.
   */
  private static int lastSize(int roots, DiskPosition from, List<RootReport> founders) {
    Predicate<RootReport> pledged = root -> root.getPledgedEpoch() > from.getEpoch();
    boolean neverFounded =
        founders.stream().anyMatch(root -> root.getDisk().getWitness() && !pledged.test(root))
            || founders.stream().filter(pledged).count() >= Rosters.majority(roots);
    return from.getRoots() > 0 && neverFounded ? Math.min(roots, from.getRoots()) : roots;
  }

  /** A proof of first use is an order too: its giver has just made the authority for this. */
  private static boolean mayFound(RootReport root) {
    return root.getToldToFound() || root.getFirstUse();
  }

  /** Whether all that these roots lack for a new control plane is an admin's order. */
  public static boolean awaitsOrder(int roots, Collection<RootReport> reports) {
    List<RootReport> told =
        reports.stream().map(root -> root.toBuilder().setToldToFound(true).build()).toList();
    return !reports.isEmpty() && plan(roots, reports).isEmpty() && plan(roots, told).isPresent();
  }

  /** So many logs that each commit is on two of them. */
  static int quorum(int roots) {
    return roots - Rosters.majority(roots) + 2;
  }

  /** The founding that these reports call for. Roots that see the same reports get the same one. */
  static Optional<Founding> plan(int roots, Collection<RootReport> reports) {
    if (reports.stream().anyMatch(report -> report.getPhase() != RootReport.Phase.WAITING)) {
      return Optional.empty();
    }
    List<RootReport> founders =
        reports.stream().sorted(Comparator.comparing(r -> r.getSeat().getName())).toList();
    List<DiskPosition> disks = founders.stream().map(RootReport::getDisk).toList();
    if (areRivals(disks)) {
      return Optional.empty();
    }
    RootReport source = newest(founders, RootReport::getDisk);
    DiskPosition from = source.getDisk();
    List<DiskPosition> logs =
        disks.stream()
            .filter(d -> from.getWitness() && d.getWitness() && sameBranch(d, from))
            .toList();
    // A copy may be of any age, so it vouches for no more than a backup does.
    long witnesses = logs.stream().filter(log -> !log.getCopied()).count();
    int majority = Rosters.majority(roots);
    // Rule 7: a mere majority is not enough, since its one copy of a commit may be an old disk.
    // Either all roots are heard, or so many that each commit is on two of the disks heard from.
    // With no policy yet there is nothing to serve, and the root not heard may have the backup.
    int needed = Farewells.arePair(roots, reports) ? majority : quorum(roots);
    if (reports.size() < roots && (witnesses < needed || isBlank(from))) {
      return Optional.empty();
    }
    boolean lossy = witnesses < Rosters.majority(lastSize(roots, from, founders));
    if (lossy && from.getVersion() == 0 && disks.stream().anyMatch(DiskPosition::getUnreadable)) {
      // This would found a new control plane over one that may only need its backup.
      return Optional.empty();
    }
    if (lossy && from.getVersion() == 0 && !founders.stream().allMatch(ColdStart::mayFound)) {
      // Disks that were lost look just like new ones.
      return Optional.empty();
    }
    // A founding that was cut short may have left its seed on a root that is not heard now. Its
    // founders remember their pledges, so that this one outranks it.
    long pledged = founders.stream().mapToLong(RootReport::getPledgedEpoch).max().orElseThrow();
    long seen = disks.stream().mapToLong(DiskPosition::getEpoch).max().orElseThrow();
    long epoch = Math.max(pledged, seen) + 1;
    if (lossy) {
      // The lost disks may come back, with epochs that nobody here knows. The time of day is more.
      long now = founders.stream().mapToLong(RootReport::getBeganMillis).max().orElseThrow();
      epoch = Math.max(epoch, now);
    }
    long id = founders.stream().mapToLong(report -> report.getSeat().getIncarnation()).sum();
    return Optional.of(
        Founding.newBuilder()
            .setGroup(RaftGroupName.newBuilder().setEpoch(epoch).setId(id))
            .addAllSeats(founders.stream().map(RootReport::getSeat).toList())
            .setSource(source.getSeat().getName())
            .setLossy(lossy)
            .setFromDisks(
                !Farewells.arePair(roots, reports)
                    && founders.stream().filter(root -> root.getSeatedAt() > 0).count() < majority)
            .setFirstUse(founders.stream().allMatch(RootReport::getFirstUse))
            .setTermMillis(source.getTermMillis())
            // The least, since a root of 0.2.0 reports none, and would not wait for reserves.
            .setReserveMillis(
                founders.stream().mapToLong(RootReport::getReserveMillis).min().orElseThrow())
            .build());
  }
}
