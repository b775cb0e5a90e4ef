package dev.pmesh.sidecar.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.exits.Peer;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.sidecar.program.Program;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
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
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** One Produce request: checks and labels its records, and answers for those that are blocked. */
final class Produce {
  /** What stock brokers take as one batch, and so what clients fill a batch up to. */
  private static final int BATCH_BYTES = 1_000_000;

  /** What the brokers that pmesh starts take, less some room. */
  private static final int LABELLED_BYTES = 2_000_000;

  /** With less, a broker's crash would lose records that the program takes for stored. */
  private static final short ALL_COPIES = -1;

  private final KafkaProxy proxy;
  private final Gate gate;
  private final ProduceRequestData request;
  private final Map<String, Writer> writersByToken = new HashMap<>();
  private final Map<TopicPartition, Lane> lanes = new LinkedHashMap<>();

  /** The program or one of its requests, and the label of what it sends now. */
  private record Writer(Peer peer, Zone zone) {}

  /** A partition's batch, in the pieces that are still to go, and the answer so far. */
  private static final class Lane {
    final Deque<MemoryRecords> pieces = new ArrayDeque<>();
    @Nullable PartitionProduceResponse answer;
    long stored;

    /** What to send next, each time that the batch is too large for its topic. */
    final Deque<Supplier<List<MemoryRecords>>> smaller = new ArrayDeque<>();

    void answered(PartitionProduceResponse piece) {
      MemoryRecords sent = pieces.remove();
      if (piece.errorCode() == Errors.MESSAGE_TOO_LARGE.code()
          && pieces.isEmpty()
          && !smaller.isEmpty()) {
        pieces.addAll(smaller.remove().get());
        return;
      }
      smaller.clear();
      if (answer == null || piece.errorCode() != Errors.NONE.code()) {
        answer = piece;
      } else if (piece.baseOffset() != answer.baseOffset() + stored) {
        answer.setBaseOffset(ProduceResponse.INVALID_OFFSET); // Another producer came in between.
      }
      stored += requireNonNull(sent.firstBatch().countOrNull());
      if (piece.errorCode() != Errors.NONE.code()) {
        pieces.clear();
      }
    }

    void fail(
        int partition,
        Errors error,
        @Nullable String message,
        List<BatchIndexAndErrorMessage> culprits) {
      pieces.clear();
      answer =
          new PartitionProduceResponse()
              .setIndex(partition)
              .setBaseOffset(ProduceResponse.INVALID_OFFSET)
              .setErrorCode(error.code())
              .setErrorMessage(message)
              .setRecordErrors(culprits);
    }
  }

  Produce(KafkaProxy proxy, ProduceRequestData request) {
    this.proxy = proxy;
    this.gate = proxy.guard.gate();
    this.request = request;
    for (TopicProduceData topic : request.topicData()) {
      for (PartitionProduceData partition : topic.partitionData()) {
        Lane lane = new Lane();
        lanes.put(new TopicPartition(topic.name(), partition.index()), lane);
        try {
          for (RecordBatch batch : ((MemoryRecords) partition.records()).batches()) {
            label(proxy.guard.topic(topic.name()), partition.index(), batch, lane);
          }
        } catch (BlockedException blocked) {
          lane.fail(partition.index(), Errors.POLICY_VIOLATION, blocked.getMessage(), List.of());
        } catch (InvalidRecordException | CorruptRecordException invalid) {
          lane.fail(
              partition.index(), Errors.forException(invalid), invalid.getMessage(), List.of());
        }
      }
    }
  }

  /**
   * An idempotent producer's batch stays whole, since brokers know only five as repeats. If it is
   * too large even packed, it is its client's to split.
   */
  private void label(Topic topic, int partition, RecordBatch batch, Lane lane) {
    batch.ensureValid();
    List<Record> records = ImmutableList.copyOf(batch);
    MemoryRecordsBuilder labelled =
        Batches.like(
            batch,
            batch.sizeInBytes(),
            Compression.of(batch.compressionType()).build(),
            batch.baseSequence());
    Map<Integer, Denial> denied = new LinkedHashMap<>();
    for (int i = 0; i < records.size(); i++) {
      Denial denial = append(topic, records.get(i), labelled);
      if (denial != null) {
        denied.put(i, denial);
      }
    }
    if (denied.isEmpty()) {
      MemoryRecords whole = Batches.packedIfOver(LABELLED_BYTES, labelled.build());
      lane.pieces.add(whole);
      if (!whole.firstBatch().isCompressed()) {
        lane.smaller.add(() -> List.of(Batches.packedIfOver(0, whole)));
      }
      int parts = 1 + whole.sizeInBytes() / BATCH_BYTES;
      if (parts > 1 && !batch.hasProducerId()) {
        lane.smaller.add(() -> Batches.split(whole.firstBatch(), parts, BATCH_BYTES));
      }
      return;
    }
    List<BatchIndexAndErrorMessage> culprits = new ArrayList<>();
    denied.forEach(
        (index, denial) -> {
          FlowException outcome = denial.await();
          if (!(outcome instanceof BlockedException)) {
            throw outcome;
          }
          culprits.add(
              new BatchIndexAndErrorMessage()
                  .setBatchIndex(index)
                  .setBatchIndexErrorMessage(outcome.getMessage()));
        });
    // Clients that are given several culprits call them invalid, so those are named only if needed.
    lane.fail(
        partition,
        Errors.POLICY_VIOLATION,
        culprits.get(0).batchIndexErrorMessage(),
        culprits.size() < records.size() ? culprits : List.of());
  }

  private Writer writer(String token, Topic topic) {
    Peer peer = proxy.program.peer(token);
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
    Policy policy = gate.policy();
    Label label = zone.label();
    byte[] key = Utils.toNullableArray(record.key());
    byte[] value = Utils.toNullableArray(record.value());
    var written = new ProducerRecord<>(topic.name, null, key, value, headers);
    Denial denial = topic.tryWrite(gate, policy, zone, label, written);
    if (denial != null) {
      return denial;
    }
    proxy.transactions.wrote(request.transactionalId(), writer.peer, topic, label, headers);
    LabelHeader.add(headers, key, value, topic, label, policy);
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
                .add(
                    requireNonNull(lane.answer)
                        .setCurrentLeader(new ProduceResponseData.LeaderIdAndEpoch())));
    ProduceResponseData response = new ProduceResponseData();
    response.responses().addAll(topics.values());
    return response;
  }

  private ProduceRequestData nextPieces() {
    Map<String, TopicProduceData> topics = new LinkedHashMap<>();
    lanes.forEach(
        (partition, lane) -> {
          if (!lane.pieces.isEmpty()) {
            topics
                .computeIfAbsent(partition.topic(), name -> new TopicProduceData().setName(name))
                .partitionData()
                .add(
                    new PartitionProduceData()
                        .setIndex(partition.partition())
                        .setRecords(lane.pieces.peek()));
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
