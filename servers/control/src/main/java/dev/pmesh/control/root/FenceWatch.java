package dev.pmesh.control.root;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.internal.lease.Rosters;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Directories;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.GrantorStatus;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.ProbeRequest;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.Seat;
import io.grpc.Status;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Follows one edition's fence for a second at most. It keeps no state, so any root can do it. */
final class FenceWatch {
  private static final Duration SPELL = Duration.ofSeconds(1);
  private static final Duration RETRY = Duration.ofMillis(50);

  /** Most fences are over by then, and are spared the survey. */
  private static final Duration BEFORE_SURVEY = Duration.ofMillis(300);

  private final long edition;
  private final Ledger ledger;
  private final Survey survey;
  private final Semaphore news = new Semaphore(0);
  private final Peers roots;
  private long reached;

  /** The ledger must have applied the edition. */
  FenceWatch(long edition, Ledger ledger, Survey survey, Channels channels) {
    this.edition = edition;
    this.ledger = ledger;
    this.survey = survey;
    this.roots = new Peers(channels, Directories.roots(ledger.view().directory()), news::release);
  }

  /**
   * Tells whom it waits for, and gives the last step if the version is fenced in time. It fails if
   * this root hears too few others ever to see that, so that the caller turns to another.
   */
  Optional<FenceProgress.Builder> follow(Consumer<FenceProgress> out) {
    long start = System.nanoTime();
    CompletableFuture<List<NodeStatus>> nodes = null;
    boolean told = false;
    for (long waited = 0; waited < SPELL.toNanos(); waited = System.nanoTime() - start) {
      long applied = ledger.inForce().edition();
      Directory directory = ledger.view().directory();
      List<RootReport> reports = roots.reports();
      reached = Math.min(applied, Rosters.fenced(directory.getRoster(), reports));
      if (reached >= edition) {
        return Optional.of(progress(directory, reports));
      }
      if (nodes == null && waited > BEFORE_SURVEY.toNanos()) {
        nodes = survey.take(directory, SPELL.dividedBy(2));
      } else if (nodes != null && nodes.isDone() && !told) {
        told = true;
        out.accept(blame(progress(directory, reports), nodes.join()));
      }
      roots.probe(ProbeRequest.newBuilder().setClear(edition).build());
      var unused = Uninterruptibles.tryAcquireUninterruptibly(news, RETRY);
    }
    List<Seat> seats = ledger.view().directory().getRoster().getSeatsList();
    long heard = roots.reports().stream().filter(r -> seats.contains(r.getSeat())).count();
    if (heard <= seats.size() / 2) {
      throw Status.UNAVAILABLE
          .withDescription(
              "version %d is committed, but not yet fenced as far as this root knows: it hears from no majority"
                  .formatted(ledger.history().versionAt(edition)))
          .asRuntimeException();
    }
    return Optional.empty();
  }

  /** The newest edition that it has seen fenced. */
  long reached() {
    return reached;
  }

  private FenceProgress.Builder progress(Directory directory, List<RootReport> reports) {
    FenceProgress.Builder progress =
        FenceProgress.newBuilder().setVersion(ledger.history().versionAt(edition));
    for (Seat seat : directory.getRoster().getSeatsList()) {
      if (reports.stream().anyMatch(r -> r.getSeat().equals(seat) && r.getClear() >= edition)) {
        progress.addClearRoots(seat.getName());
      } else {
        progress.addWaitingRoots(seat.getName());
      }
    }
    return progress;
  }

  /** Names the enforcers that wardens wait for, and the wardens that are late by themselves. */
  private FenceProgress blame(FenceProgress.Builder progress, List<NodeStatus> nodes) {
    Set<String> excused = new HashSet<>();
    Set<Long> named = new HashSet<>();
    for (NodeStatus node : nodes) {
      GrantorStatus warden = node.getAsWarden();
      if (warden.getLaggingCount() > 0) {
        excused.add(node.getNode().getName());
      }
      name(progress, node, warden.getLaggingList(), named);
    }
    for (NodeStatus node : nodes) {
      var wardens = node.getAsRoot().getLaggingList().stream();
      name(progress, node, wardens.filter(w -> !excused.contains(w.getHolder())).toList(), named);
    }
    long leases = nodes.stream().mapToLong(node -> node.getAsWarden().getLaggingTotal()).sum();
    return progress.setWaitingLeases(leases).build();
  }

  private void name(
      FenceProgress.Builder progress, NodeStatus grantor, List<LeaseInfo> leases, Set<Long> named) {
    for (LeaseInfo lease : leases) {
      if (lease.getFloor() < edition && named.add(lease.getIncarnation())) {
        progress.addWaitingFor(
            lease.toBuilder()
                .setFloor(ledger.history().versionAt(lease.getFloor()))
                .setGrantor(grantor.getNode().getName()));
      }
    }
  }
}
