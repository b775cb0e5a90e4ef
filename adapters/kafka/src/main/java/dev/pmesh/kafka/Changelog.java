package dev.pmesh.kafka;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.admin.TopicDecisions;
import dev.pmesh.policy.Label;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/**
 * Reads the partition behind a {@link KeyedState}. A key with no record reads as public, so the
 * partition must never have lost one.
 */
final class Changelog {
  /** Longer than an abandoned transaction stays open by default. */
  private static final Duration STALL_LIMIT = Duration.ofSeconds(90);

  private static final String UNLIMITED = "-1";

  private final GuardedKafka kafka;
  private final TopicPartition log;
  private final Topic topic;
  private long next;

  Changelog(GuardedKafka kafka, TopicPartition log) {
    this.kafka = kafka;
    this.log = log;
    this.topic = kafka.topic(log.topic());
  }

  /** Gives each committed record that has a key and was not given before, with its label. */
  void catchUp(BiConsumer<ConsumerRecord<byte[], byte[]>, Label> state) {
    try (LabelReader labels = kafka.labelReader();
        Consumer<byte[], byte[]> reader = kafka.clients().reader()) {
      keepForEver(labels.admin());
      reader.assign(List.of(log));
      long start = Objects.requireNonNull(reader.beginningOffsets(List.of(log)).get(log));
      if (start > next) {
        acceptLossBefore(start, labels.decisions(topic.name));
        next = start;
      }
      // Not the reader's own end, which stops short of a transaction that is about to commit.
      var ends = labels.admin().listOffsets(Map.of(log, OffsetSpec.latest()));
      long end = Calls.await(ends.partitionResult(log)).offset();
      reader.seek(log, next);
      while (next < end) {
        var records = reader.poll(STALL_LIMIT);
        if (reader.position(log) == next) {
          throw new TimeoutException("cannot read " + log + " past offset " + next);
        }
        labels.forget();
        records.forEach(record -> replay(record, labels, state));
        next = reader.position(log);
      }
    }
  }

  private void keepForEver(Admin admin) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic.name);
    try {
      Config config =
          Objects.requireNonNull(
              Calls.await(admin.describeConfigs(List.of(resource)).all()).get(resource));
      String cleanup = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
      if (cleanup.contains(TopicConfig.CLEANUP_POLICY_COMPACT)
          && !rules().destination().compacted()) {
        throw untraceable(
            "the brokers compact "
                + topic.name
                + ", which erases labels."
                + " Give it 'compacted: true' and a label under sources in the policy");
      }
      List<AlterConfigOp> changes =
          Stream.of(TopicConfig.RETENTION_MS_CONFIG, TopicConfig.RETENTION_BYTES_CONFIG)
              .filter(limit -> !config.get(limit).value().equals(UNLIMITED))
              .map(
                  limit ->
                      new AlterConfigOp(
                          new ConfigEntry(limit, UNLIMITED), AlterConfigOp.OpType.SET))
              .toList();
      if (!changes.isEmpty()) {
        Calls.await(admin.incrementalAlterConfigs(Map.of(resource, changes)).all());
      }
    } catch (TopicAuthorizationException e) {
      throw new TopicAuthorizationException(
          "cannot keep "
              + topic.name
              + " from expiring. Name it in the policy, and run: pmesh kafka acls");
    }
  }

  /** The labels of the lost records are unknown, so only the topic's own can stand for them. */
  private void acceptLossBefore(long start, TopicDecisions decided) {
    boolean accepted =
        rules().destination().compacted()
            || (decided.skips(log.partition(), next) && decided.skips(log.partition(), start - 1));
    if (!accepted || rules().source() == null) {
      throw untraceable(
          ("%1$s-%2$d has lost its records before offset %3$d, and their labels. To go on without"
                  + " them, give %1$s a label under sources that covers all it has held, and run:"
                  + " pmesh kafka skip %1$s --partition %2$d --offset 0 --through %4$d")
              .formatted(topic.name, log.partition(), start, start - 1));
    }
  }

  private Topic.Rules rules() {
    return topic.under(kafka.gate().policy());
  }

  private static RefusedException untraceable(String why) {
    return new RefusedException(RefusedException.Reason.UNTRACEABLE, why);
  }

  private void replay(
      ConsumerRecord<byte[], byte[]> record,
      LabelReader labels,
      BiConsumer<ConsumerRecord<byte[], byte[]>, Label> state) {
    Label label = labels.read(topic, record, kafka.gate().policy());
    if (label == null) {
      boolean skipped = labels.skips(record);
      String fault = LabelReader.fault(record);
      BlockedRecord blocked = BlockedRecord.await(record, labels.reject(record, fault, skipped));
      if (!skipped) {
        throw new StoppedPartitionException(fault, blocked);
      }
    } else if (record.key() != null) {
      state.accept(record, label);
    }
  }
}
