package dev.pmesh.tidewell.judge;

import static java.util.stream.Collectors.groupingBy;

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
import java.util.function.BiConsumer;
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
  private final Map<Integer, KafkaConsumer<byte[], byte[]>> readers = new HashMap<>();

  record Row(Table table, int member) {}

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

  /** Hands over each of these records that its topic still has. */
  void records(List<Skipped> wanted, BiConsumer<Skipped, Message> found) {
    wanted.stream()
        .collect(groupingBy(record -> List.of(record.consumer(), record.partition())))
        .values()
        .forEach(some -> readPartition(some, found));
  }

  private void readPartition(List<Skipped> wanted, BiConsumer<Skipped, Message> found) {
    Flow.Consumer flow = (Flow.Consumer) workload.flows().get(wanted.get(0).consumer());
    int number = wanted.get(0).partition();
    int queue = plan.spread().queueOf(number);
    KafkaConsumer<byte[], byte[]> reader = readers.computeIfAbsent(queue, this::reader);
    TopicPartition partition = new TopicPartition(flow.topic(), plan.spread().partitionOf(number));
    NavigableMap<Long, Skipped> byOffset = new TreeMap<>();
    wanted.forEach(record -> byOffset.put(record.offset(), record));
    reader.assign(List.of(partition));
    reader.seek(partition, byOffset.firstKey());
    while (reader.position(partition) <= byOffset.lastKey()) {
      var records = reader.poll(PATIENCE);
      if (records.isEmpty()) {
        return;
      }
      for (var record : records) {
        Skipped skipped = byOffset.get(record.offset());
        if (skipped != null) {
          found.accept(skipped, Message.decode(record.value()));
        }
      }
    }
  }

  private KafkaConsumer<byte[], byte[]> reader(int queue) {
    Map<String, Object> settings = KafkaSettings.reader(operator, plan.queues().get(queue));
    // A fetch left waiting at the end of one partition would hold up the next.
    settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 10);
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  @Override
  public void close() {
    readers.values().forEach(KafkaConsumer::close);
  }
}
