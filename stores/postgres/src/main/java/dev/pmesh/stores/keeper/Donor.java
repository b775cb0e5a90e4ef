package dev.pmesh.stores.keeper;

import dev.pmesh.stores.keeper.Request.Reign;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The primary from which a copy is to be rebuilt. */
final class Donor {
  /** The third copy gets this long to follow a new primary, where a rewind is quicker. */
  private static final long THIRD_MILLIS = 3000;

  /** A copy that hangs must not fill the primary's disk. */
  private static final Duration LONGEST_HOLD = Duration.ofMinutes(10);

  private final PostgresNode node;
  private final Shard shard;
  private CompletableFuture<Source> checkpoint =
      CompletableFuture.completedFuture(Source.UNPREPARED);
  private long checkpointTerm;
  private @Nullable Connection hold;

  enum Source {
    UNPREPARED,
    /** That is quicker, or this copy may have the only other record of some commits. */
    TO_COPY,
    /** The third copy has all that was committed before its term. */
    TO_REWIND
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

  /** Has the primary keep the log that this copy will need once it is rebuilt. */
  void holdLog(Copy primary) throws SQLException {
    releaseLog();
    hold = node.holdLogOf(primary.address(), LONGEST_HOLD);
  }

  void releaseLog() {
    Server.close(hold);
    hold = null;
  }

  /** Whether the third copy has all that the primary has now, so that this one's data is spare. */
  boolean isMatchedByThird(Copy primary) throws SQLException {
    return thirdPasses(primary, node.flushedAt(primary.address()) - 1);
  }

  private Source ask(Reign reign) {
    String primary = shard.copies().get(reign.primary()).address();
    try {
      if (!node.checkpoints(primary)) {
        return Source.UNPREPARED;
      }
      if (!node.rewindsSooner(primary)) {
        return Source.TO_COPY;
      }
    } catch (SQLException down) {
      return Source.UNPREPARED;
    }
    return thirdPasses(shard.copies().get(reign.primary()), reign.history().lastFork())
        ? Source.TO_REWIND
        : Source.TO_COPY;
  }

  private boolean thirdPasses(Copy primary, long position) {
    String third =
        shard.copies().get(shard.third(shard.indexOf(primary.name()), node.name())).name();
    for (long end = Keeper.millis() + THIRD_MILLIS; Keeper.millis() < end; Keeper.pause(100)) {
      if (node.findsStandbyPast(primary.address(), third, position)) {
        return true;
      }
    }
    return false;
  }
}
