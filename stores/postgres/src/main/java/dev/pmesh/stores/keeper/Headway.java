package dev.pmesh.stores.keeper;

import dev.pmesh.stores.postgres.PostgresNode;
import java.util.concurrent.CompletableFuture;

/** Tells a standby that needs log which its primary no longer has from one that is cut off. */
final class Headway {
  static final long STUCK_MILLIS = 10_000;

  private static final long NEVER = Long.MAX_VALUE;

  private final PostgresNode node;
  private long movedAt;

  /** When the primary let this copy in, since it stopped getting further. */
  private CompletableFuture<Long> reachedAt = CompletableFuture.completedFuture(NEVER);

  Headway(PostgresNode node) {
    this.node = node;
  }

  void note() {
    movedAt = Keeper.millis();
    reachedAt = CompletableFuture.completedFuture(NEVER);
  }

  long stillMillis() {
    return Keeper.millis() - movedAt;
  }

  /** A standby that was only cut off gets time to connect again, and so keeps its data. */
  boolean isStuck(Copy primary) {
    if (stillMillis() <= STUCK_MILLIS / 2 || !reachedAt.isDone()) {
      return false;
    }
    if (reachedAt.join() == NEVER) {
      reachedAt =
          CompletableFuture.supplyAsync(
              () -> node.reaches(primary.address()) ? Keeper.millis() : NEVER,
              task -> Keeper.spawn("probe", task));
    } else if (Keeper.millis() - reachedAt.join() > STUCK_MILLIS / 2) {
      reachedAt = CompletableFuture.completedFuture(NEVER);
      return node.reaches(primary.address());
    }
    return false;
  }
}
