package dev.pmesh.local.keeper;

import dev.pmesh.local.keeper.Request.Reign;
import dev.pmesh.local.postgres.PostgresNode;
import java.util.concurrent.CompletableFuture;

/** The primary from which a copy is to be rebuilt. */
final class Donor {
  /** The third copy gets this long to follow a new primary, since a rewind is so much quicker. */
  private static final long THIRD_MILLIS = 3000;

  private final PostgresNode node;
  private final Shard shard;
  private CompletableFuture<Source> checkpoint =
      CompletableFuture.completedFuture(Source.UNPREPARED);
  private long checkpointTerm;

  enum Source {
    UNPREPARED,
    /** It may have the only other copy of this one's commits, so these must stay readable. */
    ALONE,
    /** The third copy has all that was committed before its term. */
    HAS_STANDBY
  }

  Donor(PostgresNode node, Shard shard) {
    this.node = node;
    this.shard = shard;
  }

  /**
   * A rebuild needs a checkpoint, which can take a minute. Until then, this copy can still vote.
   */
  Source prepare(Reign reign) {
    Source known = checkpoint.getNow(Source.UNPREPARED);
    if (checkpointTerm != reign.term() || (checkpoint.isDone() && known == Source.UNPREPARED)) {
      checkpointTerm = reign.term();
      checkpoint =
          CompletableFuture.supplyAsync(() -> ask(reign), task -> Keeper.spawn("checkpoint", task));
    }
    return checkpoint.getNow(Source.UNPREPARED);
  }

  private Source ask(Reign reign) {
    String primary = shard.copies().get(reign.primary()).address();
    if (!node.checkpoints(primary)) {
      return Source.UNPREPARED;
    }
    String third = shard.copies().get(shard.third(reign.primary(), node.name())).name();
    for (long end = Keeper.millis() + THIRD_MILLIS; Keeper.millis() < end; Keeper.pause(100)) {
      if (node.findsStandbyPast(primary, third, reign.history().lastFork())) {
        return Source.HAS_STANDBY;
      }
    }
    return Source.ALONE;
  }
}
