package dev.pmesh.tidewell.service;

import dev.pmesh.tidewell.platform.Pools;
import dev.pmesh.tidewell.wire.Outcome;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * The way to one shard, with threads of its own so that a dead shard starves no other.
 *
 * @param <C> the client that statements use
 */
final class Lane<C> {
  private static final int WAITING = 4096;

  /** Statements, and the time before the first of them. */
  interface Job<C> {
    void run(C client, long from) throws SQLException;
  }

  private final Setting setting;
  private final C client;
  private final Executor threads = Workers.start("database", Pools.CONNECTIONS);
  private final Semaphore room = new Semaphore(WAITING);

  Lane(Setting setting, C client) {
    this.setting = setting;
    this.client = client;
  }

  /** Runs a job as part of the work, with categories added for it alone. */
  CompletableFuture<Outcome> submit(Work work, String table, List<String> added, Job<C> job) {
    if (!room.tryAcquire()) {
      return CompletableFuture.completedFuture(
          setting.recorder().failure(table, new SQLTimeoutException("too many statements wait")));
    }
    return CompletableFuture.supplyAsync(() -> run(work, table, added, job), threads);
  }

  private Outcome run(Work work, String table, List<String> added, Job<C> job) {
    room.release();
    long from = setting.now();
    try {
      if (from > work.deadline) {
        throw new SQLTimeoutException("the deadline passed while waiting for a connection");
      }
      work.unit.callAdding(
          added,
          () -> {
            job.run(client, from);
            return Outcome.OK;
          });
      return Outcome.OK;
    } catch (Exception e) {
      return setting.recorder().failed(work, table, setting.truths().of(added), from, e);
    }
  }
}
