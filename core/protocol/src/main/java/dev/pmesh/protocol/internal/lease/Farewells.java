package dev.pmesh.protocol.internal.lease;

import dev.pmesh.protocol.wire.DiskPosition;
import dev.pmesh.protocol.wire.Farewell;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.RootReport.Phase;
import dev.pmesh.protocol.wire.Seat;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * Rule 7: how two roots of three know that their disks hold all that they confirmed, so that they
 * may found a group without the third.
 *
 * <p>One has stopped in good order, and told the other, its heir, where its log ends. The heir's
 * process has run ever since. A root has one heir only, or it could rejoin with one, go back to the
 * same disk, and rejoin with the other.
 */
public final class Farewells {
  /**
   * How an incarnation's Raft server ended.
   *
   * @param voters of the last configuration in its log, and of both if that is joint
   * @param confirmed the highest index that it may have confirmed
   */
  public record Ending(List<Seat> voters, long confirmed) {
    public static final Ending NONE = new Ending(List.of(), 0);
  }

  private Farewells() {}

  /** Whether one report is of a member that the other could leave its farewell with. */
  public static boolean mayInherit(RootReport heir, RootReport last) {
    return last.getPhase() == Phase.MEMBER
        && heir.getPhase() == Phase.MEMBER
        && heir.getGroup().equals(last.getGroup());
  }

  /** What a member may tell its heir, given what its disk holds after its Raft server has ended. */
  public static Optional<Farewell> write(
      RootReport last, Ending ending, Seat heir, DiskPosition disk, long pledgedEpoch) {
    Farewell farewell =
        Farewell.newBuilder()
            .setSeat(last.getSeat())
            .setHeir(heir)
            .setDisk(disk)
            .setPledgedEpoch(pledgedEpoch)
            .build();
    return Optional.of(farewell).filter(f -> isWhole(disk, last, ending) && bothVote(f, ending));
  }

  /** The farewells that the next incarnation of the same process keeps. */
  public static List<Farewell> kept(RootReport last, Ending ending, DiskPosition disk) {
    if (last.getPhase() == Phase.WAITING) {
      // Two other founders could commit without this root.
      boolean idle = last.getPledge().getSeatsCount() <= 2 && disk.equals(last.getDisk());
      return idle ? last.getFarewellsList() : List.of();
    }
    return last.getFarewellsList().stream()
        .filter(farewell -> farewell.getHeir().equals(last.getSeat()))
        .filter(farewell -> isWhole(disk, last, ending) && bothVote(farewell, ending))
        .toList();
  }

  /** Whether these are just two of three roots: an heir, and one that is back with what it left. */
  static boolean arePair(int roots, Collection<RootReport> reports) {
    return roots == 3
        && reports.size() == 2
        && reports.stream().anyMatch(heir -> reports.stream().anyMatch(back -> knows(heir, back)));
  }

  private static boolean knows(RootReport heir, RootReport back) {
    return back.getPhase() == Phase.WAITING
        && heir.getFarewellsList().stream()
            .filter(farewell -> farewell.getSeat().getName().equals(back.getSeat().getName()))
            .filter(farewell -> farewell.getDisk().equals(back.getDisk()))
            .anyMatch(
                farewell ->
                    back.getPledgedEpoch()
                        <= Math.max(farewell.getPledgedEpoch(), heir.getPledgedEpoch()));
  }

  private static boolean isWhole(DiskPosition disk, RootReport last, Ending ending) {
    return disk.getWitness()
        && disk.getEpoch() == last.getGroup().getEpoch()
        && disk.getIndex() >= ending.confirmed;
  }

  /** A successor of either may have confirmed commits that are on neither disk. */
  private static boolean bothVote(Farewell farewell, Ending ending) {
    return isOnlyVoter(farewell.getSeat(), ending) && isOnlyVoter(farewell.getHeir(), ending);
  }

  private static boolean isOnlyVoter(Seat seat, Ending ending) {
    return ending.voters.contains(seat)
        && ending.voters.stream()
            .allMatch(v -> v.equals(seat) || !v.getName().equals(seat.getName()));
  }
}
