package dev.pmesh.control.ledger;

import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.link.RandomIds;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.RootStateOrBuilder;
import dev.pmesh.protocol.wire.Seat;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;

/** The state that a new Raft group starts from. Only a founding's source computes it. */
public final class Seeds {
  private Seeds() {}

  /**
   * The newest state found, with the founders as its roster.
   *
   * @param longestTerm of any lease that may have been given under a state that is lost
   */
  public static RootState of(RootState newest, Founding founding, Duration longestTerm) {
    boolean anew = founding.getLossy() && newest.getPolicy().isEmpty();
    RootState.Builder seed =
        anew ? RootState.newBuilder().setLineage(RandomIds.draw()) : newest.toBuilder();
    long revision = newest.getDirectory().getRevision() + 1;
    Directory.Builder directory = seed.getDirectoryBuilder();
    if (anew) {
      seed.setFormat(
          FormatSteps.stateFormat(directory.setFormats(FormatsInUse.ofThisBuild()).build()));
    }
    if (founding.getLossy() && !anew) {
      // An approval may have been used or taken back since.
      seed.setSuspended(true).setBranch(founding.getGroup().getId()).clearApprovals();
      // Such a founding's epoch is the time of day at least.
      revision = Math.max(revision, founding.getGroup().getEpoch());
      directory.setRestored(revision);
    }
    if (anew && !founding.getFirstUse()) {
      seed.setMayFollowAnother(true).getConsentBuilder().setMaybeLost(true);
    }
    boolean mayLackCommits = founding.getLossy() && !(anew && founding.getFirstUse());
    if (mayLackCommits) {
      seed.setLongestTermMillis(Math.max(seed.getLongestTermMillis(), longestTerm.toMillis()));
    }
    // An earlier release gave reserves in some such states, whose filings a replay has rejected.
    if (mayLackCommits || directory.getUnreadCellsCount() > 0) {
      long reserve = Math.max(directory.getReserveMillis(), founding.getReserveMillis());
      if (reserve > 0) {
        seed.addReserves(Reserves.forgotten(Math.max(reserve, longestTerm.toMillis())));
      }
    }
    directory.setStretches(
        Histories.begin(directory.getStretches(), edition(seed), founding.getGroup().getId()));
    directory.setTermMillis(founding.getTermMillis()).setReserveMillis(founding.getReserveMillis());
    if (founding.getFromDisks() && version(seed) > 0) {
      List<String> founders = founding.getSeatsList().stream().map(Seat::getName).toList();
      directory
          .clearAwaitedWardens()
          .addAllAwaitedWardens(Cells.toAwait(directory.build(), founders));
    }
    directory.getRosterBuilder().clear().addAllSeats(founding.getSeatsList());
    revise(directory, revision);
    return seed.setEpoch(founding.getGroup().getEpoch())
        .setRosterIndex(0)
        .setLongestTermMillis(Math.max(seed.getLongestTermMillis(), founding.getTermMillis()))
        .build();
  }

  /**
   * A count beyond any that lost commits can have reached. A fixed jump would not do, as the same
   * backup may be restored twice; the time of day does, at under a thousand changes a second.
   */
  public static long pastAllLost(long known) {
    return Math.max(known, System.currentTimeMillis());
  }

  /** Which stretch of the control plane's life a state is from, with no commit lost within it. */
  public static long branch(RootState state) {
    return state.getBranch() == 0 ? state.getLineage() : state.getBranch();
  }

  /** Of a state's policy, or zero. */
  public static long version(RootStateOrBuilder state) {
    int versions = state.getHistoryCount();
    return versions == 0 ? 0 : state.getHistory(versions - 1).getInfo().getVersion();
  }

  public static long edition(RootStateOrBuilder state) {
    return Math.max(state.getConsent().getEdition(), version(state));
  }

  static void revise(Directory.Builder directory, long revision) {
    directory.setRevision(revision).getRosterBuilder().setRevision(revision);
  }

  public static StatusRuntimeException suspended() {
    return Status.FAILED_PRECONDITION
        .withDescription(
            "the roots restarted from a backup or from old disks, so their policy may be"
                + " old; apply the current one with 'pmesh policy apply --resume'")
        .asRuntimeException();
  }
}
