package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.DiskPosition;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.RaftGroupName;
import dev.pmesh.protocol.wire.RootReport;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Establishes whose log is newest when no Raft group is left, and on the very first start. */
public final class ColdStart {
  /** Raft's order of logs, with each cold start outranking all that came before it. */
  public static final Comparator<DiskPosition> NEWEST_LAST =
      Comparator.comparingLong(DiskPosition::getEpoch)
          .thenComparingLong(DiskPosition::getTerm)
          .thenComparingLong(DiskPosition::getIndex);

  private ColdStart() {}

  /** The founding that these reports call for. Roots that see the same reports get the same one. */
  static Optional<Founding> plan(int roots, Collection<RootReport> reports) {
    if (reports.stream().anyMatch(report -> report.getPhase() != RootReport.Phase.WAITING)) {
      return Optional.empty();
    }
    long witnesses = reports.stream().filter(report -> report.getDisk().getWitness()).count();
    int majority = Rosters.majority(roots);
    // Rule 7: a mere majority is not enough, since its one copy of a commit may be an old disk.
    // Either all roots are heard, or so many that each commit is on two of the disks heard from.
    if (reports.size() < roots && witnesses < roots - majority + 2) {
      return Optional.empty();
    }
    List<RootReport> founders =
        reports.stream().sorted(Comparator.comparing(r -> r.getSeat().getName())).toList();
    RootReport source =
        founders.stream().max(Comparator.comparing(RootReport::getDisk, NEWEST_LAST)).orElseThrow();
    // A founding that was cut short may have left its seed on a root that is not heard now. Its
    // founders remember their pledges, so that this one outranks it.
    long pledged = founders.stream().mapToLong(RootReport::getPledgedEpoch).max().orElseThrow();
    long epoch = Math.max(pledged, source.getDisk().getEpoch()) + 1;
    long id = founders.stream().mapToLong(report -> report.getSeat().getIncarnation()).sum();
    return Optional.of(
        Founding.newBuilder()
            .setGroup(RaftGroupName.newBuilder().setEpoch(epoch).setId(id))
            .addAllSeats(founders.stream().map(RootReport::getSeat).toList())
            .setSource(source.getSeat().getName())
            .setLossy(witnesses < majority)
            .setTermMillis(source.getTermMillis())
            .build());
  }
}
