package dev.pmesh.tidewell.judge;

import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Iterables;
import dev.pmesh.checker.Provenance;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.store.Sql;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Reference.Skipped;
import dev.pmesh.tidewell.wire.Truths;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Table;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.slf4j.LoggerFactory;

/** Reads the provenance of stored rows and records after a run, as an operator. */
final class Stores implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Workload workload;
  private final Plan plan;
  private final Credentials operator;
  private final Map<Log, KafkaConsumer<byte[], byte[]>> readers = new ConcurrentHashMap<>();
  private final ExecutorService threads = Executors.newFixedThreadPool(8);

  record Row(Table table, int member) {}

  /** One partition of a consumer's topic, by its number among all queues. */
  private record Log(int consumer, int partition) {}

  Stores(Workload workload, Plan plan, Credentials operator) {
    this.workload = workload;
    this.plan = plan;
    this.operator = operator;
  }

  Map<Row, Provenance> rows(Collection<Row> wanted) {
    Map<Row, Provenance> found = new HashMap<>();
    wanted.stream()
        .collect(
            groupingBy(
                row -> plan.shardOf(row.table().name(), row.member()), groupingBy(Row::table)))
        .forEach((shard, byTable) -> readShard(shard, byTable, found));
    return found;
  }

  private void readShard(int shard, Map<Table, List<Row>> wanted, Map<Row, Provenance> found) {
    try (Connection connection =
        Postgres.dataSource(plan.shards().get(shard), operator).getConnection()) {
      for (var entry : wanted.entrySet()) {
        String sql = "SELECT id, truth FROM " + Sql.name(entry.getKey()) + " WHERE id = ANY (?)";
        try (PreparedStatement select = connection.prepareStatement(sql)) {
          select.setObject(1, entry.getValue().stream().mapToLong(Row::member).toArray());
          try (ResultSet rows = select.executeQuery()) {
            while (rows.next()) {
              found.put(
                  new Row(entry.getKey(), rows.getInt(1)), Truths.fromBits(rows.getString(2)));
            }
          }
        }
      }
    } catch (SQLException e) {
      // Blocks that only these rows explain then count as needless.
      LoggerFactory.getLogger(Stores.class).error("Cannot read shard {}", shard, e);
    }
  }

  /** Those of these records that their topics still have. It reads the partitions side by side. */
  Map<Skipped, Message> records(Collection<Skipped> wanted) {
    Map<Skipped, Message> found = new ConcurrentHashMap<>();
    CompletableFuture.allOf(
            wanted.stream()
                .collect(groupingBy(record -> new Log(record.consumer(), record.partition())))
                .entrySet()
                .stream()
                .map(
                    some ->
                        CompletableFuture.runAsync(
                            () -> read(some.getKey(), some.getValue(), found), threads))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    return found;
  }

  private void read(Log log, List<Skipped> wanted, Map<Skipped, Message> found) {
    KafkaConsumer<byte[], byte[]> reader = readers.computeIfAbsent(log, this::reader);
    TopicPartition partition = Iterables.getOnlyElement(reader.assignment());
    NavigableMap<Long, Skipped> byOffset = new TreeMap<>();
    wanted.forEach(record -> byOffset.put(record.offset(), record));
    reader.seek(partition, byOffset.firstKey());
    while (reader.position(partition) <= byOffset.lastKey()) {
      var records = reader.poll(PATIENCE);
      if (records.isEmpty()) {
        return;
      }
      for (var record : records) {
        Skipped skipped = byOffset.get(record.offset());
        if (skipped != null) {
          found.put(skipped, Message.decode(record.value()));
        }
      }
    }
  }

  private KafkaConsumer<byte[], byte[]> reader(Log log) {
    String queue = plan.queues().get(plan.spread().queueOf(log.partition()));
    Map<String, Object> settings = KafkaSettings.reader(operator, queue);
    // A fetch left waiting at the end of a partition would hold up the next seek.
    settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
    // The system's own size grows with the round trip, where the client's is 64 KB.
    settings.put(ConsumerConfig.RECEIVE_BUFFER_CONFIG, -1);
    settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 10_000);
    var reader =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    Flow.Consumer flow = (Flow.Consumer) workload.flows().get(log.consumer());
    reader.assign(
        List.of(new TopicPartition(flow.topic(), plan.spread().partitionOf(log.partition()))));
    return reader;
  }

  @Override
  public void close() {
    threads.shutdown();
    readers.values().forEach(KafkaConsumer::close);
  }
}
