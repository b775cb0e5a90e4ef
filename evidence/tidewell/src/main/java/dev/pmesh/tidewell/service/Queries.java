package dev.pmesh.tidewell.service;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.platform.Platform.Warehouse;
import dev.pmesh.tidewell.store.Sql;
import dev.pmesh.tidewell.traffic.Draws.Join;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Truths;
import dev.pmesh.tidewell.workload.Flow;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Joins over the warehouse. */
final class Queries {
  private final Setting setting;
  private final List<Lane> lanes;

  Queries(Setting setting) {
    this.setting = setting;
    boolean asks = setting.workload().flows(Flow.Query.class).stream().anyMatch(setting::runs);
    this.lanes =
        IntStream.range(0, asks ? setting.plan().warehouseShards() : 0)
            .mapToObj(this::lane)
            .toList();
  }

  CompletableFuture<Outcome> run(Flow.Query query, Work work) {
    Join join = setting.draws().join(query, work.cause);
    return lanes
        .get(setting.plan().warehouseShardOf(join.seed()))
        .submit(work, query.service(), (warehouse, from) -> read(warehouse, join, work, from));
  }

  private Lane lane(int shard) {
    List<String> replicas = setting.plan().shards().get(shard);
    return new Lane(
        setting, setting.platform().warehouse(replicas, setting.plan().enginesOf(shard)));
  }

  private void read(Warehouse warehouse, Join join, Work work, long from) throws SQLException {
    int width = join.tables().size();
    List<Provenance> rows =
        warehouse.query(
            Sql.join(join.tables()),
            row -> truth(row, width),
            join.firstMember(),
            join.lastMember());
    if (rows.size() != join.lastMember() - join.firstMember() + 1) {
      throw new SQLException("a join returned the wrong number of rows");
    }
    Provenance truth = rows.stream().reduce(Provenance.NONE, Provenance::join);
    setting.recorder().received(work, "the warehouse", truth, from);
    setting.meter().count(work.second, Count.ROWS_READ, (long) rows.size() * width);
  }

  private static Provenance truth(ResultSet row, int width) throws SQLException {
    Provenance truth = Provenance.NONE;
    for (int table = 0; table < width; table++) {
      if (row.getBytes(2 * table + 1) == null) {
        throw new SQLException("a join returned no payload");
      }
      truth = truth.join(Truths.fromBits(row.getString(2 * table + 2)));
    }
    return truth;
  }
}
