package dev.pmesh.kafka.internal.label;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.kafka.BlockedRecord;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.admin.TopicDecisions;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.policy.Label;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Finds the label of a fetched record, asking what admins decided if it has none. One thread. */
public final class LabelReader implements AutoCloseable {
  private final Boundary boundary;
  private final Clients clients;
  private final Map<String, TopicDecisions> decisions = new HashMap<>();

  private @Nullable Admin admin;

  LabelReader(Boundary boundary, Clients clients) {
    this.boundary = boundary;
    this.clients = clients;
  }

  /** The record's own label, or the one assumed before a cut-over; null if there is neither. */
  public @Nullable Label read(Topic topic, RecordItem.Read item) {
    ConsumerRecord<byte[], byte[]> record = item.raw;
    Label own = LabelHeader.take(item, topic);
    if (own != null || LabelHeader.isOn(record)) {
      return own;
    }
    Label assumed = topic.store.rules().source();
    return assumed != null
            && decisions(topic.name).assumesLabel(record.partition(), record.offset())
        ? assumed
        : null;
  }

  /** The label under which a service that only observes takes a record that has none. */
  public @Nullable Label observe(Topic topic, ConsumerRecord<byte[], byte[]> record) {
    return boundary.observes() && !skips(record)
        ? topic.store.observeUnlabelled(new RecordItem.Read(record), fault(record))
        : null;
  }

  /** What is wrong with a record that {@link #read} gave no label. */
  public static String fault(ConsumerRecord<byte[], byte[]> record) {
    return LabelHeader.isOn(record) ? "damaged label" : "missing label";
  }

  /** Whether an admin has decided to pass over a record that cannot be handled. */
  public boolean skips(ConsumerRecord<byte[], byte[]> record) {
    return decisions(record.topic()).skips(record.partition(), record.offset());
  }

  /** Audits a record that cannot be handled. */
  public static Denial reject(
      Topic topic, ConsumerRecord<byte[], byte[]> record, String fault, boolean skipped) {
    String rule = fault + (skipped ? ", skipped as an admin decided" : "");
    return topic.store.reject(new RecordItem.Read(record), rule);
  }

  /** How an audit record names a Kafka record. */
  public static String reference(ConsumerRecord<byte[], byte[]> record) {
    return record.topic() + "-" + record.partition() + "@" + record.offset();
  }

  public TopicDecisions decisions(String topic) {
    TopicDecisions known = decisions.get(topic);
    if (known == null) {
      known = TopicDecisions.read(boundary.registry(), Calls.topicId(admin(), topic));
      decisions.put(topic, known);
    }
    return known;
  }

  public Admin admin() {
    if (admin == null) {
      admin = clients.admin();
    }
    return admin;
  }

  /** Call after each poll: decisions must be newer than the records that they are applied to. */
  public void forget() {
    decisions.clear();
  }

  @Override
  public void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
  }

  /** Waits until a denial is a durable block, and throws the refusal if it is not. */
  public static BlockedRecord awaitBlock(ConsumerRecord<?, ?> record, Denial denial) {
    FlowException outcome = denial.await();
    if (outcome instanceof BlockedException blocked) {
      return new BlockedRecord(
          record.topic(), record.partition(), record.offset(), blocked.auditId());
    }
    throw outcome;
  }
}
