package dev.pmesh.sidecar.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.ReadBatch;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.kafka.BlockedRecord;
import dev.pmesh.kafka.StoppedPartitionException;
import dev.pmesh.kafka.admin.Probe;
import dev.pmesh.kafka.internal.label.LabelReader;
import dev.pmesh.kafka.internal.label.RecordItem;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One Fetch request. Its answer keeps the records that the program may have, less their labels. A
 * forbidden one is left out once it is audited, and a partition ends before one that must wait.
 */
final class Fetch {
  private static final Logger log = LoggerFactory.getLogger(Fetch.class);

  /** Of an answer from the broker, and again of its records once they are unpacked. */
  private static final int MAX_BYTES = 2 << 20;

  private final KafkaProxy proxy;
  private final Boundary boundary;
  private final ReadBatch reads;
  private final LabelReader labels;
  private final BiConsumer<ConsumerRecord<byte[], byte[]>, Label> permitted;
  private final List<ReadBatch.Screened> given = new ArrayList<>();
  private Label joined = Label.PUBLIC;

  /** Of the records that were looked at, unpacked. */
  private long bytes;

  /** The count of those at which the present partition's share of the answer is full. */
  private long limit;

  private boolean advanced;

  /** A record and its verdict. One that {@code stops} its partition is not passed over. */
  private record Screened(
      ConsumerRecord<byte[], byte[]> record,
      ReadBatch.@Nullable Screened passed,
      @Nullable Denial denial,
      boolean stops) {
    Label label() {
      return passed == null ? Label.PUBLIC : passed.label();
    }
  }

  /** The screened records of a batch, which reach up to an offset. */
  private record Part(RecordBatch batch, List<Screened> records, long lastOffset) {}

  /** Takes one who hears of each record of the answer, with its label. */
  Fetch(
      KafkaProxy proxy,
      LabelReader labels,
      BiConsumer<ConsumerRecord<byte[], byte[]>, Label> permitted) {
    this.proxy = proxy;
    this.boundary = proxy.guard.boundary();
    this.reads = boundary.newReadBatch();
    this.labels = labels;
    this.permitted = permitted;
  }

  FetchResponseData ask(RequestHeader header, FetchRequestData request, BrokerLine broker)
      throws IOException {
    // In a session, a request leaves out the offsets that have not changed.
    request
        .setSessionId(FetchMetadata.INVALID_SESSION_ID)
        .setSessionEpoch(FetchMetadata.FINAL_EPOCH);
    request.setMaxBytes(Math.min(request.maxBytes(), MAX_BYTES));
    // Otherwise stopped partitions at the front could use up each answer.
    Collections.shuffle(request.topics());
    Map<TopicPartition, FetchPartition> asked = new HashMap<>();
    for (FetchTopic topic : request.topics()) {
      Collections.shuffle(topic.partitions());
      topic
          .partitions()
          .forEach(each -> asked.put(new TopicPartition(topic.topic(), each.partition()), each));
    }

    var response = (FetchResponseData) broker.ask(header, request);
    response.nodeEndpoints().clear();
    labels.forget();
    IdentityHashMap<PartitionData, List<Part>> screened = new IdentityHashMap<>();
    boolean denied = false;
    try {
      for (FetchableTopicResponse topic : response.responses()) {
        for (PartitionData partition : topic.partitions()) {
          partition.setCurrentLeader(new FetchResponseData.LeaderIdAndEpoch());
          denied |= hideDenial(proxy.guard.topic(topic.topic()), partition);
          FetchPartition wanted =
              requireNonNull(
                  asked.get(new TopicPartition(topic.topic(), partition.partitionIndex())));
          limit = Math.min(request.maxBytes(), bytes + wanted.partitionMaxBytes());
          screened.put(
              partition, screen(proxy.guard.topic(topic.topic()), partition, wanted.fetchOffset()));
        }
      }
    } finally {
      reads.flush();
    }
    screened.forEach((partition, parts) -> partition.setRecords(settle(parts)));
    if ((bytes > 0 || denied)
        && screened.keySet().stream().allMatch(each -> FetchResponse.recordsSize(each) == 0)) {
      Uninterruptibles.sleepUninterruptibly(Conversation.PAUSE);
    }
    return response;
  }

  /**
   * A stock client dies of a denial. A topic that the policy closes has no record for it, and one
   * whose ACLs lag behind the policy is unavailable.
   */
  private boolean hideDenial(Topic topic, PartitionData partition) {
    if (partition.errorCode() != Errors.TOPIC_AUTHORIZATION_FAILED.code()
        || topic.store.rules().source() == null) {
      return false;
    }
    partition.setErrorCode(
        (proxy.closedTopics.denied(topic) ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER).code());
    return true;
  }

  /**
   * The answer's label names only a few members, so its check can miss a withdrawal since the
   * screening, and it misses any erasure. This one refuses then. Null if there can be neither.
   */
  @Nullable Runnable lastCheck() {
    if (given.isEmpty() || !boundary.lastPolicy().consent().isUsed()) {
      return null;
    }
    return () -> {
      if (!reads.stands(given)) {
        throw boundary.refuse(RefusedException.Reason.STALE_POLICY).await();
      }
    };
  }

  private List<Part> screen(Topic topic, PartitionData partition, long from) {
    reads.refresh();
    List<AbortedTransaction> aborted =
        new ArrayList<>(requireNonNullElse(partition.abortedTransactions(), List.of()));
    List<Part> parts = new ArrayList<>();
    for (RecordBatch batch : FetchResponse.recordsOrFail(partition).batches()) {
      if (isFull(Batches.OVERHEAD_BYTES)) {
        break;
      }
      bytes += Batches.OVERHEAD_BYTES;
      batch.ensureValid();
      Predicate<AbortedTransaction> itsOwn =
          each ->
              each.producerId() == batch.producerId() && each.firstOffset() <= batch.lastOffset();
      if (batch.isControlBatch()) {
        aborted.removeIf(itsOwn);
      }
      Part part =
          batch.isControlBatch() || (batch.isTransactional() && aborted.stream().anyMatch(itsOwn))
              ? new Part(batch, List.of(), batch.lastOffset())
              : screen(topic, partition.partitionIndex(), batch, from);
      if (part.lastOffset >= Math.max(from, batch.baseOffset())) {
        parts.add(part);
        advanced = true;
      }
      if (part.lastOffset < batch.lastOffset() || part.records.stream().anyMatch(Screened::stops)) {
        break;
      }
    }
    return parts;
  }

  private Part screen(Topic topic, int partition, RecordBatch batch, long from) {
    List<Screened> records = new ArrayList<>();
    for (Record raw : batch) {
      if (raw.offset() < from) {
        continue;
      }
      if (isFull(raw.sizeInBytes())) {
        return new Part(batch, records, raw.offset() - 1);
      }
      bytes += raw.sizeInBytes();
      advanced = true;
      ConsumerRecord<byte[], byte[]> record = unpack(topic, partition, batch, raw);
      if (Probe.is(record)) {
        continue;
      }
      Screened next = judge(topic, record);
      if (next.denial == null && !fits(next.label())) {
        return new Part(batch, records, raw.offset() - 1);
      }
      records.add(next);
      if (next.stops) {
        return new Part(batch, records, raw.offset());
      }
    }
    return new Part(batch, records, batch.lastOffset());
  }

  /** As from a broker, an answer's first record comes whatever its size. */
  private boolean isFull(int more) {
    return advanced && bytes + more > limit;
  }

  /** An answer ends early where one more label would make a forbidden combination. */
  private boolean fits(Label label) {
    if (!joined.covers(label)) {
      if (!(reads.fits(joined.join(label)) || boundary.observes())
          || proxy.program.clash(joined.join(label)) != null) {
        return false;
      }
      joined = joined.join(label);
    }
    return true;
  }

  private static ConsumerRecord<byte[], byte[]> unpack(
      Topic topic, int partition, RecordBatch batch, Record raw) {
    return new ConsumerRecord<>(
        topic.name,
        partition,
        raw.offset(),
        raw.timestamp(),
        batch.timestampType(),
        raw.keySize(),
        raw.valueSize(),
        Utils.toNullableArray(raw.key()),
        Utils.toNullableArray(raw.value()),
        new RecordHeaders(raw.headers()),
        Optional.of(batch.partitionLeaderEpoch()));
  }

  private Screened judge(Topic topic, ConsumerRecord<byte[], byte[]> record) {
    RecordItem.Read item = new RecordItem.Read(record);
    Label own = labels.read(topic, item);
    own = own != null ? own : labels.observe(topic, record);
    if (own == null) {
      boolean stops = !labels.skips(record);
      boolean audited = stops && proxy.stops.contains(LabelReader.reference(record));
      return new Screened(
          record,
          null,
          audited ? null : LabelReader.reject(topic, record, LabelReader.fault(record), !stops),
          stops);
    }
    Decision<ReadBatch.Screened> decision = reads.screenLabelled(topic.store, item, own);
    if (!(decision instanceof Decision.Allowed<ReadBatch.Screened> allowed)) {
      return new Screened(record, null, decision.denial(), false);
    }
    Label clash = proxy.program.clash(allowed.value().label());
    Denial denial = clash == null ? null : topic.store.admit(clash, item.reference()).denial();
    return new Screened(record, allowed.value(), denial, false);
  }

  /** Nothing after a blocked record is shown before that block is durable. */
  private MemoryRecords settle(List<Part> parts) {
    ByteBufferOutputStream out =
        new ByteBufferOutputStream(parts.stream().mapToInt(part -> part.batch.sizeInBytes()).sum());
    for (Part part : parts) {
      if (part.batch.isControlBatch()) {
        ((MutableRecordBatch) part.batch).writeTo(out);
      } else if (!settle(part, out)) {
        break;
      }
    }
    return MemoryRecords.readableRecords(out.buffer().flip());
  }

  /** Says whether the partition may go on. */
  private boolean settle(Part part, ByteBufferOutputStream out) {
    List<ConsumerRecord<byte[], byte[]>> kept = new ArrayList<>();
    for (int i = 0; i < part.records.size(); i++) {
      Screened each = part.records.get(i);
      Denial denial = each.denial == null && !each.stops ? check(each) : each.denial;
      FlowException outcome = denial == null ? null : denial.await();
      if (each.stops || outcome instanceof RefusedException) {
        report(each, outcome);
        if (i > 0) {
          Batches.thin(part.batch, kept, each.record.offset() - 1, out);
        }
        return false;
      }
      if (outcome == null) {
        permitted.accept(each.record, each.label());
        kept.add(each.record);
        given.add(requireNonNull(each.passed));
      }
    }
    Batches.thin(part.batch, kept, part.lastOffset, out);
    return true;
  }

  /** A screening counts no flow, and the search for a source's earlier copies goes by those. */
  private @Nullable Denial check(Screened permitted) {
    Store store = proxy.guard.topic(permitted.record.topic()).store;
    return store.admit(permitted.label(), LabelReader.reference(permitted.record)).denial();
  }

  private void report(Screened waiting, @Nullable FlowException outcome) {
    if (outcome instanceof BlockedException) {
      proxy.stops.add(LabelReader.reference(waiting.record));
      BlockedRecord blocked =
          LabelReader.awaitBlock(waiting.record, requireNonNull(waiting.denial));
      log.error(
          "{}",
          new StoppedPartitionException(LabelReader.fault(waiting.record), blocked).getMessage());
    } else if (outcome != null) {
      log.warn("{} was {}", LabelReader.reference(waiting.record), outcome.getMessage());
    }
  }
}
