package dev.pmesh.protocol.admin;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.protocol.wire.AuditStatus;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.ClusterStatus;
import dev.pmesh.protocol.wire.Endpoint;
import dev.pmesh.protocol.wire.NodeStatus;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Retires a cell without losing an audit record. All progress is in the directory, so an
 * interrupted run is simply started again.
 */
public final class CellRetirement {
  private static final Duration POLL = Duration.ofMillis(250);

  /** A frozen enforcer never leaves, and sealing only sends it to another cell. */
  private static final Duration TIME_TO_LEAVE = Duration.ofSeconds(30);

  private final AdminClient admin;
  private final String cell;
  private final String heir;
  private long surveyedAt;
  private long answeredAt = System.nanoTime();

  public CellRetirement(AdminClient admin, String cell, String heir) {
    this.admin = admin;
    this.cell = cell;
    this.heir = heir;
  }

  /**
   * Returns once the heir's wardens all have all records. It needs all wardens of both cells, and
   * fails with UNAVAILABLE once one has been silent, or an heir's disk full, for as long as the
   * client's patience.
   */
  public void run(Consumer<String> progress) {
    ClusterStatus before = admin.status();
    if (entry(before, heir).filter(e -> e.getState() == CellEntry.State.ACTIVE).isPresent()
        && entry(before, cell).filter(e -> e.getState() == CellEntry.State.ACTIVE).isPresent()) {
      await(progress, "an answer", cell, node -> true);
      await(progress, "an answer", heir, node -> node.hasAudit() && !node.getAudit().getSealed());
    }
    advance(CellEntry.State.RETIRING);
    if (entry(admin.status(), cell)
        .filter(e -> e.getState() == CellEntry.State.RETIRED)
        .isPresent()) {
      return;
    }
    long start = System.nanoTime();
    await(
        progress,
        "enforcers to leave",
        cell,
        node ->
            node.getAsWarden().getHoldersCount() == 0 || since(start) > TIME_TO_LEAVE.toMillis());
    advance(CellEntry.State.SEALED);
    await(progress, "the audit to be sealed", cell, node -> node.getAudit().getSealed());
    long sealed = System.nanoTime();
    await(progress, "the audit to be copied", heir, node -> sweptSince(node.getAudit(), sealed));
    advance(CellEntry.State.RETIRED);
  }

  /** The time is that from before the survey, so that only sweeps begun after the sealing count. */
  private boolean sweptSince(AuditStatus audit, long sealed) {
    return audit.getInheritingList().contains(cell)
        && audit.getCaughtUp()
        && audit.getRepairLagMillis() < TimeUnit.NANOSECONDS.toMillis(surveyedAt - sealed);
  }

  private void advance(CellEntry.State state) {
    admin.setCellState(CellEntry.newBuilder().setName(cell).setHeir(heir).setState(state).build());
  }

  private void await(
      Consumer<String> progress, String what, String of, Predicate<NodeStatus> done) {
    List<String> told = List.of();
    for (List<String> late = behind(of, done); !late.isEmpty(); late = behind(of, done)) {
      if (!late.equals(told)) {
        progress.accept("Waiting for " + what + " at " + String.join(", ", late));
        told = late;
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }

  /** The wardens of a cell that are not known to be done. */
  private List<String> behind(String of, Predicate<NodeStatus> done) {
    surveyedAt = System.nanoTime();
    ClusterStatus status = admin.status();
    requireAnswers(status);
    List<String> finished =
        status.getNodesList().stream()
            .filter(node -> node.getReachable() && done.test(node))
            .map(node -> node.getNode().getName())
            .toList();
    return entry(status, of)
        .map(
            e ->
                e.getWardensList().stream()
                    .map(Endpoint::getName)
                    .filter(w -> !finished.contains(w))
                    .toList())
        .orElse(List.of(of));
  }

  private void requireAnswers(ClusterStatus status) {
    Optional<String> obstacle = obstacle(status, cell, heir);
    if (obstacle.isEmpty()) {
      answeredAt = System.nanoTime();
    } else if (since(answeredAt) > admin.patience().toMillis()) {
      throw Status.UNAVAILABLE.withDescription(obstacle.get()).asRuntimeException();
    }
  }

  /** What no waiting will cure. */
  static Optional<String> obstacle(ClusterStatus status, String cell, String heir) {
    List<String> silent =
        Stream.of(cell, heir)
            .flatMap(name -> entry(status, name).stream())
            .flatMap(e -> e.getWardensList().stream().map(Endpoint::getName))
            .filter(
                warden ->
                    status.getNodesList().stream()
                        .noneMatch(n -> n.getReachable() && n.getNode().getName().equals(warden)))
            .toList();
    if (!silent.isEmpty()) {
      return Optional.of(
          "no answer from %s; start all wardens of both cells, on empty disks if need be, and try again"
              .formatted(String.join(", ", silent)));
    }
    List<String> heirs =
        entry(status, heir).stream()
            .flatMap(e -> e.getWardensList().stream())
            .map(Endpoint::getName)
            .toList();
    return status.getNodesList().stream()
        .filter(node -> node.hasAudit() && heirs.contains(node.getNode().getName()))
        .filter(node -> !node.getAudit().getWritable() || node.getAudit().getSealed())
        .findFirst()
        .map(CellRetirement::unfit);
  }

  private static String unfit(NodeStatus warden) {
    String why =
        warden.getAudit().getSealed()
            ? "%s has a retired cell's folder, and takes no records; see 'pmesh status'"
            : "the disk of %s is full or failing; make room and try again";
    return why.formatted(warden.getNode().getName());
  }

  private static Optional<CellEntry> entry(ClusterStatus status, String name) {
    return status.getDirectory().getCellsList().stream()
        .filter(e -> e.getName().equals(name))
        .findAny();
  }

  private static long since(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }
}
