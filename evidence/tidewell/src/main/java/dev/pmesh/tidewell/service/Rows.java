package dev.pmesh.tidewell.service;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.platform.RowLabels;
import dev.pmesh.tidewell.store.Sql;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.traffic.Seeds;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Payloads;
import dev.pmesh.tidewell.wire.Truths;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload.Table;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.sql.DataSource;

/** Reads and writes of rows by key. */
final class Rows implements Interpreter.Hop {
  private final Setting setting;
  private final RowLabels labels;
  private final Map<Integer, Lane<DataSource>> lanes = new HashMap<>();

  /** Ids of appended rows start above every member, where no other process is likely to be. */
  private final long firstId = new SecureRandom().nextLong() >>> 3 | 1L << 62;

  private final long startNanos = System.nanoTime();

  Rows(Setting setting) {
    this.setting = setting;
    this.labels = setting.platform().rowLabels();
    // A lane that a request made would give that one's label to all that use it.
    for (Step.Op op : List.of(Step.Op.READ, Step.Op.WRITE)) {
      for (String table : setting.destinations(op)) {
        setting
            .plan()
            .shardsOf(table)
            .forEach(shard -> lanes.computeIfAbsent(shard, this::connect));
      }
    }
  }

  @Override
  public CompletableFuture<Outcome> run(Step step, Work work, long seed) {
    Table table = Objects.requireNonNull(setting.workload().tables().get(step.to()));
    List<Integer> members = setting.draws().members(step, work.cause, seed);
    if (members.size() == 1) {
      return runOnShard(step, table, work, seed, members);
    }
    // In order of key, so that two batches never deadlock.
    return members.stream()
        .sorted()
        .collect(Collectors.groupingBy(member -> setting.plan().shardOf(table.name(), member)))
        .values()
        .stream()
        .map(some -> runOnShard(step, table, work, seed, some))
        .reduce(Interpreter::both)
        .orElseThrow();
  }

  private CompletableFuture<Outcome> runOnShard(
      Step step, Table table, Work work, long seed, List<Integer> members) {
    Lane<DataSource> lane = lane(setting.plan().shardOf(table.name(), members.get(0)));
    if (step.op() == Step.Op.READ) {
      return lane.submit(
          work, table.name(), List.of(), (pool, from) -> read(pool, table, work, members, from));
    }
    // An appended row starts as every row does. One that exists has that part already.
    List<String> added =
        step.key() == Step.Key.NEW && !table.origin().tagGroups().isEmpty()
            ? Stream.concat(step.add().stream(), origin(table, members.get(0)).stream()).toList()
            : step.add();
    return lane.submit(
        work,
        table.name(),
        added,
        (pool, from) -> write(pool, step, table, work, seed, members, added, from));
  }

  private Lane<DataSource> lane(int shard) {
    return Objects.requireNonNull(lanes.get(shard));
  }

  private Lane<DataSource> connect(int shard) {
    return new Lane<>(setting, setting.platform().database(setting.plan().shards().get(shard)));
  }

  /** It rises with time. A shared counter would give each request the labels of those before it. */
  private long newId() {
    return firstId
        + ((System.nanoTime() - startNanos) << 12 | (Thread.currentThread().getId() & 0xFFF));
  }

  /** Runs each of this service's statements on each shard, on a row that is never there. */
  CompletableFuture<Outcome> rehearse(Work work) {
    CompletableFuture<Outcome> all = Interpreter.DONE;
    for (Step step : setting.ownSteps().toList()) {
      if (step.op() == Step.Op.READ || step.op() == Step.Op.WRITE) {
        Table table = Objects.requireNonNull(setting.workload().tables().get(step.to()));
        for (int shard : setting.plan().shardsOf(table.name())) {
          Lane.Job<DataSource> job = (pool, from) -> rehearse(pool, step, table);
          all = Interpreter.both(all, lane(shard).submit(work, table.name(), List.of(), job));
        }
      }
    }
    return all;
  }

  private void rehearse(DataSource pool, Step step, Table table) throws SQLException {
    boolean reads = step.op() == Step.Op.READ;
    try (Connection connection = pool.getConnection();
        PreparedStatement statement =
            connection.prepareStatement(
                labels.sql(reads ? Sql.select(table) : writing(step, table)))) {
      statement.setLong(1, newId());
      if (reads) {
        statement.executeQuery().close();
      } else {
        connection.setAutoCommit(false);
        statement.setBytes(2, Payloads.filler(1));
        statement.setObject(3, setting.truths().toBits(Provenance.NONE), Types.OTHER);
        labels.write(statement, table.name());
        statement.executeUpdate();
        connection.rollback();
      }
    }
  }

  private static String writing(Step step, Table table) {
    return step.key() == Step.Key.NEW ? Sql.insert(table) : Sql.upsert(table);
  }

  private List<String> origin(Table table, int member) {
    return setting.draws().population().categories(table.origin(), member);
  }

  private void read(DataSource pool, Table table, Work work, List<Integer> members, long from)
      throws SQLException {
    try (Connection connection = pool.getConnection();
        PreparedStatement select = connection.prepareStatement(labels.sql(Sql.select(table)))) {
      for (int member : members) {
        select.setLong(1, member);
        try (ResultSet row = select.executeQuery()) {
          if (!row.next() || row.getBytes(1).length == 0) {
            throw new SQLException("a row that was loaded is missing");
          }
          labels.read(row);
          setting.recorder().received(work, table.name(), Truths.fromBits(row.getString(2)), from);
        }
        if (!work.unit.isPlain()) {
          setting
              .recorder()
              .record(work.second, h -> h.rowRead(table.name(), member, work.unit.label(), from));
        }
      }
    }
    setting.meter().count(work.second, Count.ROWS_READ, members.size());
  }

  private void write(
      DataSource pool,
      Step step,
      Table table,
      Work work,
      long seed,
      List<Integer> members,
      List<String> added,
      long from)
      throws SQLException {
    boolean append = step.key() == Step.Key.NEW;
    Provenance truth = work.truth().join(setting.truths().of(added));
    String bits = setting.truths().toBits(truth);
    try (Connection connection = pool.getConnection();
        PreparedStatement write = connection.prepareStatement(labels.sql(writing(step, table)))) {
      for (int member : members) {
        write.setLong(1, append ? newId() : member);
        write.setBytes(2, Payloads.filler(Draws.bytes(table.size(), Seeds.mix(seed, member))));
        write.setObject(3, bits, Types.OTHER);
        labels.write(write, table.name());
        if (members.size() > 1) {
          write.addBatch();
        }
      }
      if (members.size() > 1) {
        write.executeBatch();
      } else {
        write.executeUpdate();
      }
    }
    long at = setting.now();
    setting.meter().count(work.second, Count.ROWS_WRITTEN, members.size());
    setting.recorder().delivered(work, table.name(), truth, from);
    if (!append) {
      for (int member : members) {
        setting.recorder().record(work.second, h -> h.rowWritten(table.name(), member, truth, at));
      }
    }
  }
}
