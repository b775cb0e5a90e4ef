package dev.pmesh.tidewell.service;

import com.google.common.collect.ObjectArrays;
import dev.pmesh.checker.Provenance;
import dev.pmesh.pipeline.BatchWriter;
import dev.pmesh.pipeline.Row;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.meter.Part;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.platform.RowLabels;
import dev.pmesh.tidewell.store.Sql;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.traffic.Seeds;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Payloads;
import dev.pmesh.tidewell.wire.Truths;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload.Table;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Reads and writes of rows by key. */
final class Rows implements Interpreter.Hop {
  private static final int TRUTH = 2;

  /** A shard has up to 72 writers, whose batches have three rows each for it. */
  private static final Duration WRITERS_PERIOD = Duration.ofMillis(200);

  private final Setting setting;
  private final RowLabels labels;
  private final Map<Integer, SqlClient> shards = new HashMap<>();

  /** For consumers, by shard and table. */
  private final Map<SqlClient, Map<String, BatchWriter>> writers = new HashMap<>();

  /** Ids of appended rows start above every member, where no other process is likely to be. */
  private final long firstId = new SecureRandom().nextLong() >>> 3 | 1L << 62;

  private final long startNanos = System.nanoTime();

  Rows(Setting setting) {
    this.setting = setting;
    this.labels = setting.platform().rowLabels();
    // A client that a request made would give that one's label to all that use it.
    for (Step.Op op : List.of(Step.Op.READ, Step.Op.WRITE)) {
      for (String table : setting.destinations(op)) {
        setting
            .plan()
            .shardsOf(table)
            .forEach(shard -> shards.computeIfAbsent(shard, this::connect));
      }
    }
    int instances = setting.plan().addresses(setting.service().name()).size();
    for (String name : setting.destinations(Step.Op.WRITE)) {
      String sql = Sql.withCast(labels.sql(Sql.upsert(table(name))));
      for (int shard : setting.plan().shardsOf(name)) {
        SqlClient client = client(shard);
        writers
            .computeIfAbsent(client, first -> new HashMap<>())
            .put(name, client.newWriter(sql, WRITERS_PERIOD, instances));
      }
    }
  }

  @Override
  public CompletableFuture<Outcome> run(Step step, Work work, long seed) {
    Table table = table(step.to());
    List<Integer> members = setting.draws().members(step, work.cause, seed);
    if (members.size() == 1) {
      return runOnShard(step, table, work, seed, members);
    }
    return members.stream()
        .collect(Collectors.groupingBy(member -> setting.plan().shardOf(table.name(), member)))
        .values()
        .stream()
        .map(some -> runOnShard(step, table, work, seed, some))
        .reduce(Interpreter::both)
        .orElseThrow();
  }

  private CompletableFuture<Outcome> runOnShard(
      Step step, Table table, Work work, long seed, List<Integer> members) {
    int shard = setting.plan().shardOf(table.name(), members.get(0));
    long from = setting.now();
    CompletableFuture<Outcome> outcome =
        visit(client(shard), step, table, work, seed, members, from);
    if (seed % Interpreter.TIME_ONE_IN != 0) {
      return outcome;
    }
    Wait wait = step.op() == Step.Op.READ ? Wait.READ : Wait.WRITE;
    return outcome.whenComplete(
        (o, e) -> setting.meter().time(work.second, Part.SHARD, shard, wait, setting.now() - from));
  }

  private CompletableFuture<Outcome> visit(
      SqlClient client,
      Step step,
      Table table,
      Work work,
      long seed,
      List<Integer> members,
      long from) {
    if (from > work.deadline) {
      return CompletableFuture.completedFuture(
          setting
              .recorder()
              .failure(table.name(), new SQLTimeoutException("the deadline has passed")));
    }
    if (step.op() == Step.Op.READ) {
      return new Visit(client, table, work, List.of(), from).read(members);
    }
    // An appended row starts as every row does. One that exists has that part already.
    List<String> added =
        step.key() == Step.Key.NEW && !table.origin().tagGroups().isEmpty()
            ? Stream.concat(step.add().stream(), origin(table, members.get(0)).stream()).toList()
            : step.add();
    return new Visit(client, table, work, added, from).write(step, seed, members);
  }

  private Table table(String name) {
    return Objects.requireNonNull(setting.workload().tables().get(name));
  }

  private SqlClient client(int shard) {
    return Objects.requireNonNull(shards.get(shard));
  }

  private SqlClient connect(int shard) {
    return setting.platform().database(setting.plan().shards().get(shard));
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
        Table table = table(step.to());
        for (int shard : setting.plan().shardsOf(table.name())) {
          all =
              Interpreter.both(
                  all,
                  new Visit(client(shard), table, work, List.of(), setting.now()).rehearse(step));
        }
      }
    }
    return all;
  }

  private static String writing(Step step, Table table) {
    return step.key() == Step.Key.NEW ? Sql.insert(table) : Sql.upsert(table);
  }

  private List<String> origin(Table table, int member) {
    return setting.draws().population().categories(table.origin(), member);
  }

  /** The statements of one step on one shard. Only their rows get the added categories. */
  private final class Visit {
    private final SqlClient client;
    private final Table table;
    private final Work work;
    private final List<String> added;
    private final long from;
    private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();

    Visit(SqlClient client, Table table, Work work, List<String> added, long from) {
      this.client = client;
      this.table = table;
      this.work = work;
      this.added = added;
      this.from = from;
    }

    CompletableFuture<Outcome> read(List<Integer> members) {
      return run(
          () -> client.query(labels.sql(Sql.select(table)), (long) members.get(0)),
          rows -> accept(rows, members));
    }

    private void accept(List<Row> rows, List<Integer> members) {
      if (rows.isEmpty() || rows.get(0).get(0) == null) {
        fail(new SQLException("a row that was loaded is missing"));
        return;
      }
      CompletionStage<RuntimeException> block = labels.checkRead(work.unit, rows.get(0));
      if (block != null) {
        var unused = block.thenAccept(this::fail);
        return;
      }
      Provenance truth = Truths.fromBits((String) Objects.requireNonNull(rows.get(0).get(1)));
      setting.recorder().received(work, table.name(), truth, from);
      if (!work.unit.isPlain()) {
        setting
            .recorder()
            .record(
                work.second, h -> h.rowRead(table.name(), members.get(0), work.unit.label(), from));
      }
      setting.meter().count(work.second, Count.ROWS_READ);
      if (members.size() == 1) {
        outcome.complete(Outcome.OK);
      } else {
        var unused = read(members.subList(1, members.size()));
      }
    }

    CompletableFuture<Outcome> write(Step step, long seed, List<Integer> members) {
      String sql = labels.sql(writing(step, table));
      return run(
          () -> {
            Provenance truth = work.truth().join(setting.truths().of(added));
            List<Object> more = new ArrayList<>(List.of(setting.truths().toBits(truth)));
            CompletionStage<RuntimeException> block = labels.checkWrite(table.name(), more);
            if (block != null) {
              return block.<Provenance>thenCompose(CompletableFuture::failedFuture);
            }
            Work.Batch batch = work.batch();
            CompletionStage<?> write =
                batch != null && step.key() == Step.Key.EACH
                    ? writeEach(batch, seed, members, more)
                    : client.update(Sql.withCast(sql), row(step, seed, members.get(0), more));
            return write.thenApply(done -> truth);
          },
          truth -> written(step, members, truth));
    }

    /** A row is made of its member's record, and of what the checker and the draws need. */
    private CompletionStage<Void> writeEach(
        Work.Batch batch, long seed, List<Integer> members, List<Object> more) {
      BatchWriter.Batch rows =
          Objects.requireNonNull(Objects.requireNonNull(writers.get(client)).get(table.name()))
              .newBatch();
      var target = new Recorder.RowsOfBatch(rows, table, seed, more);
      for (int member : members) {
        int record = Objects.requireNonNull(batch.firstOfActor().get(member));
        batch.input().withRecord(record, target, Rows::addRow);
      }
      return batch.input().withNoRecord(rows, BatchWriter.Batch::send);
    }

    private Object[] row(Step step, long seed, int member, List<Object> more) {
      long id = step.key() == Step.Key.NEW ? newId() : member;
      return rowOf(table, id, Seeds.mix(seed, member), more.toArray());
    }

    private void written(Step step, List<Integer> members, Provenance truth) {
      long at = setting.now();
      setting.meter().count(work.second, Count.ROWS_WRITTEN, members.size());
      setting.recorder().delivered(work, table.name(), truth, from);
      if (step.key() != Step.Key.NEW) {
        for (int member : members) {
          setting
              .recorder()
              .record(work.second, h -> h.rowWritten(table.name(), member, truth, at));
        }
      }
      outcome.complete(Outcome.OK);
    }

    CompletableFuture<Outcome> rehearse(Step step) {
      if (step.op() == Step.Op.READ) {
        // A guard pipelines a statement from its second run on.
        String sql = labels.sql(Sql.select(table));
        return run(
            () -> client.query(sql, newId()).thenCompose(none -> client.query(sql, newId())),
            none -> outcome.complete(Outcome.OK));
      }
      return run(
          () -> {
            List<Object> row =
                new ArrayList<>(
                    List.of(newId(), Payloads.filler(1), setting.truths().toBits(Provenance.NONE)));
            var unusedSincePublic = labels.checkWrite(table.name(), row);
            return client.withConnection(
                connection -> {
                  connection.setAutoCommit(false);
                  batch(
                      connection,
                      Sql.withCast(labels.sql(writing(step, table))),
                      List.<Object[]>of(row.toArray()));
                  connection.rollback();
                  return Outcome.OK;
                });
          },
          outcome::complete);
    }

    private <T> CompletableFuture<Outcome> run(
        Callable<CompletionStage<T>> statement, Consumer<T> then) {
      try {
        work.unit.callAdding(
            added,
            () ->
                statement
                    .call()
                    .whenComplete(
                        (result, error) ->
                            resume(
                                () -> {
                                  if (error == null) {
                                    then.accept(result);
                                  } else {
                                    fail(error);
                                  }
                                })));
      } catch (Exception e) {
        fail(e);
      }
      return outcome;
    }

    private void fail(Throwable error) {
      outcome.complete(
          setting.recorder().failed(work, table.name(), setting.truths().of(added), from, error));
    }

    /** In the work's own zone, which the added categories must not reach. */
    private void resume(Runnable rest) {
      try {
        work.unit.call(Executors.callable(rest));
      } catch (Exception e) {
        fail(e);
      }
    }
  }

  private static void addRow(Recorder.RowsOfBatch to, ConsumerRecord<byte[], byte[]> record) {
    int actor = Message.decode(record.value()).cause().actor();
    to.rows.add(rowOf(to.table, actor, Seeds.mix(to.seed, actor), to.more));
  }

  private static Object[] rowOf(Table table, long id, long seed, Object[] more) {
    Object[] first = {id, Payloads.filler(Draws.bytes(table.size(), seed))};
    return ObjectArrays.concat(first, more, Object.class);
  }

  private static void batch(Connection connection, String sql, List<Object[]> rows)
      throws SQLException {
    try (PreparedStatement write = connection.prepareStatement(sql)) {
      for (Object[] row : rows) {
        for (int i = 0; i < row.length; i++) {
          if (i == TRUTH) {
            write.setObject(i + 1, row[i], Types.OTHER);
          } else {
            write.setObject(i + 1, row[i]);
          }
        }
        write.addBatch();
      }
      write.executeBatch();
    }
  }
}
