package dev.pmesh.sidecar.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.kafka.internal.label.RecordItem;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import dev.pmesh.sidecar.program.Program;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** One Produce request: checks and labels its records, and answers for those that are blocked. */
final class Produce {
  /** With less, a broker's crash would lose records that the program takes for stored. */
  private static final short ALL_COPIES = -1;

  private final KafkaProxy proxy;
  private final ProduceRequestData request;
  private final Habit habit;
  private final boolean splitsBatches;
  private final Map<String, Writer> writersByToken = new HashMap<>();
  private final Map<TopicPartition, Lane> lanes = new LinkedHashMap<>();

  /** The program or one of its requests, and the label of what it sends now. */
  private record Writer(Link peer, Zone zone) {}

  Produce(KafkaProxy proxy, ProduceRequestData request, Habit habit) {
    this.proxy = proxy;
    this.request = request;
    this.habit = habit;
    this.splitsBatches = habit == Habit.SPLITS && request.acks() != 0;
    for (TopicProduceData topic : request.topicData()) {
      for (PartitionProduceData data : topic.partitionData()) {
        var partition = new TopicPartition(topic.name(), data.index());
        Lane lane = new Lane(data.index());
        lanes.put(partition, lane);
        try {
          for (RecordBatch batch : ((MemoryRecords) data.records()).batches()) {
            batch.ensureValid();
            take(partition, batch, lane);
          }
        } catch (InvalidRecordException | CorruptRecordException invalid) {
          lane.fail(Errors.forException(invalid), invalid.getMessage());
        }
      }
    }
  }

  /** Decides what becomes of a batch. */
  private void take(TopicPartition partition, RecordBatch batch, Lane lane) {
    Sequences.Series series = proxy.sequences.of(partition, batch);
    if (series != null && series.overtakes(batch)) {
      lane.fail(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, "an earlier batch is being split");
      return;
    }
    List<Record> records = ImmutableList.copyOf(batch);
    MemoryRecordsBuilder labelled =
        Batches.like(
            batch,
            batch.sizeInBytes(),
            Compression.of(batch.compressionType()).build(),
            batch.baseSequence());
    Map<Integer, Rejection> rejected = label(partition, records, labelled);
    boolean indivisible =
        batch.isTransactional() || (batch.hasProducerId() && habit == Habit.UNKNOWN);
    if (rejected.size() == records.size()
        || (indivisible && !rejected.isEmpty())
        || (series != null && series.mayDiffer(batch, rejected.keySet()))) {
      lane.reject(rejected, records.size());
    } else if (!rejected.isEmpty()
        && splitsBatches
        && proxy.splits.ask(partition, records, rejected)) {
      if (series != null) {
        series.splits(batch);
      }
      lane.fail(Errors.MESSAGE_TOO_LARGE, "the sidecar needs this batch's records apart");
      return;
    } else {
      if (series != null) {
        series.sends(batch, rejected.keySet());
      }
      lane.store(labelled.build(), rejected);
    }
    proxy.splits.forget(partition, records, rejected);
  }

  /** Appends the records that may be stored, and gives the others by their index. */
  private Map<Integer, Rejection> label(
      TopicPartition partition, List<Record> records, MemoryRecordsBuilder to) {
    Topic topic = proxy.guard.topic(partition.topic());
    Map<Integer, Rejection> rejected = new TreeMap<>();
    Map<Integer, Denial> denied = new HashMap<>();
    for (int i = 0; i < records.size(); i++) {
      Rejection earlier = splitsBatches ? proxy.splits.earlier(partition, records.get(i)) : null;
      if (earlier != null) {
        rejected.put(i, earlier);
        continue;
      }
      try {
        Denial denial = append(topic, records.get(i), to);
        if (denial != null) {
          denied.put(i, denial);
        }
      } catch (BlockedException blocked) {
        rejected.put(i, Rejection.of(blocked));
      } catch (InvalidRecordException invalid) {
        rejected.put(i, new Rejection(Errors.INVALID_RECORD, String.valueOf(invalid.getMessage())));
      }
    }
    denied.forEach((index, denial) -> rejected.put(index, Rejection.of(denial.await())));
    return rejected;
  }

  private Writer writer(String token, Topic topic) {
    Link peer = proxy.program.peer(token);
    Zone zone = Program.received(peer, topic.name);
    zone.join(proxy.transactions.floor(request.transactionalId()), "an earlier transaction");
    return new Writer(peer, zone);
  }

  private @Nullable Denial append(Topic topic, Record record, MemoryRecordsBuilder to) {
    RecordHeaders headers = new RecordHeaders(record.headers());
    if (headers.lastHeader(LabelHeader.NAME) != null) {
      throw new InvalidRecordException(
          "the header " + LabelHeader.NAME + " is the sidecar's to write");
    }
    Header token = headers.lastHeader(Program.TOKEN);
    headers.remove(Program.TOKEN);
    Writer writer =
        writersByToken.computeIfAbsent(
            token == null || token.value() == null ? "" : new String(token.value(), UTF_8),
            first -> writer(first, topic));
    Zone zone = writer.zone;
    Label label = zone.label();
    byte[] key = Utils.toNullableArray(record.key());
    byte[] value = Utils.toNullableArray(record.value());
    Decision<Store.Write> decision =
        topic.store.prepare(zone, label, RecordItem.of(key, value, headers));
    if (!(decision instanceof Decision.Allowed<Store.Write> allowed)) {
      return decision.denial();
    }
    proxy.transactions.wrote(request.transactionalId(), writer.peer, allowed.value());
    LabelHeader.add(headers, key, value, allowed.value());
    to.append(record.timestamp(), key, value, headers.toArray());
    return null;
  }

  /** The answer names no broker's address, so a client asks for that when a leader has moved. */
  ProduceResponseData send(RequestHeader header, BrokerLine broker) throws IOException {
    for (ProduceRequestData round = nextPieces();
        !round.topicData().isEmpty();
        round = nextPieces()) {

      for (TopicProduceResponse topic :
          ((ProduceResponseData) broker.ask(header, round)).responses()) {
        for (PartitionProduceResponse piece : topic.partitionResponses()) {
          requireNonNull(lanes.get(new TopicPartition(topic.name(), piece.index())))
              .answered(piece);
        }
      }
    }
    Map<String, TopicProduceResponse> topics = new LinkedHashMap<>();
    lanes.forEach(
        (partition, lane) ->
            topics
                .computeIfAbsent(
                    partition.topic(), name -> new TopicProduceResponse().setName(name))
                .partitionResponses()
                .add(lane.answer().setCurrentLeader(new ProduceResponseData.LeaderIdAndEpoch())));
    ProduceResponseData response = new ProduceResponseData();
    response.responses().addAll(topics.values());
    return response;
  }

  private ProduceRequestData nextPieces() {
    Map<String, TopicProduceData> topics = new LinkedHashMap<>();
    lanes.forEach(
        (partition, lane) -> {
          if (lane.next() != null) {
            topics
                .computeIfAbsent(partition.topic(), name -> new TopicProduceData().setName(name))
                .partitionData()
                .add(
                    new PartitionProduceData()
                        .setIndex(partition.partition())
                        .setRecords(lane.next()));
          }
        });
    var round =
        new ProduceRequestData()
            .setTransactionalId(request.transactionalId())
            .setAcks(ALL_COPIES)
            .setTimeoutMs(request.timeoutMs());
    round.topicData().addAll(topics.values());
    return round;
  }
}
