package dev.pmesh.control.root;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Memory;
import dev.pmesh.control.ledger.Suspension;
import dev.pmesh.protocol.internal.lease.ColdStart;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.link.Chores;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.DiskPosition;
import dev.pmesh.protocol.wire.Position;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.protocol.wire.RootReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes up for commits that the roots turn out to have lost, whenever the proof comes. */
final class Losses {

  private final Consensus consensus;
  private final Granting granting;
  private final ConsentRecovery recovery;
  private final Supplier<Revocations> revoked;
  private final Duration longestTerm;
  private Future<?> chore = CompletableFuture.completedFuture(null);

  /** {@code revoked} gives the revocations on this node's disk and in its backup. */
  Losses(
      Consensus consensus,
      Granting granting,
      ConsentRecovery recovery,
      Supplier<Revocations> revoked,
      Duration longestTerm) {
    this.consensus = consensus;
    this.granting = granting;
    this.recovery = recovery;
    this.revoked = revoked;
    this.longestTerm = longestTerm;
  }

  /** If most disks were put back to an earlier time, no root can tell, but a holder can. */
  void look(Ledger ledger, List<RootReport> others) {
    if (!chore.isDone()) {
      return;
    }
    long revision = granting.witnessedRevision();
    Position stray = granting.stray();
    Ledger.View view = ledger.view();
    Revocations known = revoked.get();
    Optional<Position> rival = others.stream().flatMap(other -> rival(other, view)).findAny();
    if (!RevocationLists.covers(view.directory().getRevoked(), known)) {
      submit(Memory.recalling(known));
    } else if (view.suspended()) {
      return;
    } else if (view.lacks(stray)) {
      submit(Suspension.lacking(stray, longestTerm));
    } else if (rival.isPresent()) {
      submit(Suspension.lacking(rival.get(), longestTerm));
    } else if (view.isOutbid(revision, false)) {
      submit(Ledger.command().setWitnessedRevision(revision));
    } else if (view.directory().getUnreadCellsCount() > 0) {
      start(() -> recovery.readLateCells(ledger));
    }
  }

  /** Roots with no policy give no leases, and would have to be resumed for nothing. */
  private static Stream<Position> rival(RootReport other, Ledger.View view) {
    DiskPosition disk = other.getDisk();
    return other.getPhase() == RootReport.Phase.WAITING
            && view.policy().version() > 0
            && ColdStart.isRival(disk, view.lineage(), view.stretches().getResumed())
        ? Stream.of(Histories.at(disk.getLineage(), disk.getEdition()))
        : Stream.empty();
  }

  private void submit(Command.Builder command) {
    start(() -> consensus.write(command));
  }

  /**
   * Not on the caller's thread: with no leader it takes seconds, in which a cold start would wait.
   */
  private void start(Chores.Chore work) {
    chore = CompletableFuture.runAsync(Chores.lasting("Making up for lost commits", work));
  }
}
