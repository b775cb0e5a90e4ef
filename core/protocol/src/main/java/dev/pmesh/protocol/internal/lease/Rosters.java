package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.Seat;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;

/** Counting over a roster, the committed list of root incarnations. */
public final class Rosters {
  private Rosters() {}

  public static int majority(int roots) {
    return roots / 2 + 1;
  }

  public static Optional<Seat> seat(Roster roster, String name) {
    return roster.getSeatsList().stream().filter(seat -> seat.getName().equals(name)).findAny();
  }

  public static boolean seats(Roster roster, long incarnation) {
    return roster.getSeatsList().stream().anyMatch(seat -> seat.getIncarnation() == incarnation);
  }

  /** What a root's next incarnation reports as {@code seated_at}, given this one's last report. */
  public static long seatedAt(RootReport last) {
    return last.getPhase() == RootReport.Phase.MEMBER
            && seats(last.getRoster(), last.getSeat().getIncarnation())
        ? last.getRoster().getRevision()
        : last.getSeatedAt();
  }

  /**
   * Rule 5: the newest version that a majority of the roster is clear for.
   *
   * @param roster as applied by a root that has also applied the version in question
   * @param reports at most one for each root
   */
  public static long fenced(Roster roster, Collection<RootReport> reports) {
    return reports.stream()
        .filter(report -> seats(roster, report.getSeat().getIncarnation()))
        .map(RootReport::getClear)
        .sorted(Comparator.reverseOrder())
        .skip(majority(roster.getSeatsCount()) - 1)
        .findFirst()
        .orElse(0L);
  }
}
