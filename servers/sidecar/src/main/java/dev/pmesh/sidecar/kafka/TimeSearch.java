package dev.pmesh.sidecar.kafka;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.internal.label.LabelReader;
import dev.pmesh.policy.Label;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * One ListOffsets request. A search by time tells of the record that it finds, so it goes on from
 * the broker's find to the first that the program may have.
 */
final class TimeSearch {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int STEP_BYTES = 1 << 20;

  private record Find(long offset, long timestamp, int epoch, Label label) {}

  private static final Find NOTHING = new Find(-1, -1, -1, Label.PUBLIC);

  private final KafkaProxy proxy;
  private final LabelReader labels;
  private final BrokerLine broker;
  private final RequestHeader header;
  private final ListOffsetsRequestData request;
  private final long deadline = System.nanoTime() + PATIENCE.toNanos();

  TimeSearch(
      KafkaProxy proxy,
      LabelReader labels,
      BrokerLine broker,
      RequestHeader header,
      ListOffsetsRequestData request) {
    this.proxy = proxy;
    this.labels = labels;
    this.broker = broker;
    this.header = header;
    this.request = request;
  }

  /** Joins the labels of the records that the answer tells of to a zone. */
  ListOffsetsResponseData ask(Zone zone) throws IOException {
    var response = (ListOffsetsResponseData) broker.ask(header, request);
    for (var topic : response.topics()) {
      for (ListOffsetsPartitionResponse answer : topic.partitions()) {
        var partition = new TopicPartition(topic.name(), answer.partitionIndex());
        // The ends of a log come with no time.
        if (answer.timestamp() != NOTHING.timestamp) {
          Find find = NOTHING;
          try {
            find = search(partition, answer);
          } catch (ApiException e) {
            answer.setErrorCode(Errors.forException(e).code());
          }
          zone.join(find.label, topic.name());
          answer
              .setOffset(find.offset)
              .setTimestamp(find.timestamp)
              .setLeaderEpoch(answer.leaderEpoch() < 0 ? -1 : find.epoch);
        }
      }
    }
    return response;
  }

  private Find search(TopicPartition partition, ListOffsetsPartitionResponse brokers)
      throws IOException {
    long time =
        request.topics().stream()
            .filter(topic -> topic.name().equals(partition.topic()))
            .flatMap(topic -> topic.partitions().stream())
            .filter(each -> each.partitionIndex() == partition.partition())
            .findFirst()
            .orElseThrow()
            .timestamp();
    List<Find> finds = new ArrayList<>();
    read(partition, brokers.offset(), 1, finds);
    if (!finds.isEmpty() && finds.get(0).offset == brokers.offset()) {
      return finds.get(0);
    }
    boolean newest = time == ListOffsetsRequest.MAX_TIMESTAMP;
    Find best = NOTHING;
    for (long next = newest ? start(partition) : brokers.offset() + 1; next >= 0; ) {
      finds.clear();
      next = read(partition, next, STEP_BYTES, finds);
      for (Find find : finds) {
        if (!newest && find.timestamp >= time) {
          return find;
        }
        best = newest && find.timestamp > best.timestamp ? find : best;
      }
    }
    return best;
  }

  private long start(TopicPartition partition) throws IOException {
    var first =
        new ListOffsetsRequestData.ListOffsetsPartition()
            .setPartitionIndex(partition.partition())
            .setTimestamp(ListOffsetsRequest.EARLIEST_TIMESTAMP);
    var topic =
        new ListOffsetsRequestData.ListOffsetsTopic()
            .setName(partition.topic())
            .setPartitions(List.of(first));
    var response =
        (ListOffsetsResponseData) broker.ask(header, request.duplicate().setTopics(List.of(topic)));
    ListOffsetsPartitionResponse answer = response.topics().get(0).partitions().get(0);
    Errors.forCode(answer.errorCode()).maybeThrow();
    return answer.offset();
  }

  /**
   * Adds some permitted records from an offset on. Gives the offset after them, or -1 at the end.
   */
  @CanIgnoreReturnValue
  private long read(TopicPartition partition, long from, int bytes, List<Find> finds)
      throws IOException {
    var topic = new FetchRequestData.FetchTopic().setTopic(partition.topic());
    topic
        .partitions()
        .add(
            new FetchRequestData.FetchPartition()
                .setPartition(partition.partition())
                .setFetchOffset(from)
                .setPartitionMaxBytes(bytes));
    var wanted = new FetchRequestData().setIsolationLevel(request.isolationLevel());
    wanted.topics().add(topic);
    FetchResponseData response =
        new Fetch(
                proxy,
                labels,
                (record, label) ->
                    finds.add(
                        new Find(
                            record.offset(),
                            record.timestamp(),
                            record.leaderEpoch().orElse(-1),
                            label)))
            .ask(
                new RequestHeader(
                    ApiKeys.FETCH,
                    Conversation.LAST_WITH_NAMES,
                    header.clientId(),
                    header.correlationId()),
                wanted,
                broker);
    Errors.forCode(response.errorCode()).maybeThrow();
    var answer = response.responses().get(0).partitions().get(0);
    Errors.forCode(answer.errorCode()).maybeThrow();
    long next = from;
    for (RecordBatch batch : FetchResponse.recordsOrFail(answer).batches()) {
      next = batch.nextOffset();
    }
    boolean committed = request.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    if (next >= (committed ? answer.lastStableOffset() : answer.highWatermark())) {
      return -1;
    }
    if (next == from || System.nanoTime() - deadline > 0) {
      throw Errors.LEADER_NOT_AVAILABLE.exception(); // Every client tries again after this one.
    }
    return next;
  }
}
