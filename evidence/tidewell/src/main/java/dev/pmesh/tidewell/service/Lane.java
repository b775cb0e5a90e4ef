package dev.pmesh.tidewell.service;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.platform.Platform.Warehouse;
import dev.pmesh.tidewell.platform.Pools;
import dev.pmesh.tidewell.wire.Outcome;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * The way to one shard of the warehouse, with its own threads so that a dead one starves no other.
 */
final class Lane {
  private static final int WAITING = 4096;

  /** Statements, and the time before the first of them. */
  interface Job {
    void run(Warehouse client, long from) throws SQLException;
  }

  private final Setting setting;
  private final Warehouse client;
  private final Executor threads = Workers.start("database", Pools.CONNECTIONS);
  private final Semaphore room = new Semaphore(WAITING);

  Lane(Setting setting, Warehouse client) {
    this.setting = setting;
    this.client = client;
  }

  /** Runs a job as part of the work. */
  CompletableFuture<Outcome> submit(Work work, String table, Job job) {
    if (!room.tryAcquire()) {
      return CompletableFuture.completedFuture(
          setting.recorder().failure(table, new SQLTimeoutException("too many statements wait")));
    }
    return CompletableFuture.supplyAsync(() -> run(work, table, job), threads);
  }

  private Outcome run(Work work, String table, Job job) {
    room.release();
    long from = setting.now();
    try {
      if (from > work.deadline) {
        throw new SQLTimeoutException("the deadline passed while waiting for a connection");
      }
      work.unit.call(
          () -> {
            job.run(client, from);
            return Outcome.OK;
          });
      return Outcome.OK;
    } catch (Exception e) {
      return setting.recorder().failed(work, table, Provenance.NONE, from, e);
    }
  }
}
