package dev.pmesh.tidewell.peer;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.tls.Credentials;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The peer's audit: a replicated topic on the first queue, with one line for each block. */
public final class BlockTopic implements AutoCloseable {
  public static final String NAME = "tidewell.blocks";

  /** One for each broker. */
  public static final int PARTITIONS = 3;

  public static final AclBinding OPEN_TO_WRITERS =
      new AclBinding(
          new ResourcePattern(ResourceType.TOPIC, NAME, PatternType.LITERAL),
          new AccessControlEntry("User:*", "*", AclOperation.WRITE, AclPermissionType.ALLOW));

  private final KafkaProducer<String, String> producer;
  private final String service;
  private final long incarnation = new SecureRandom().nextLong();
  private final AtomicLong sequence = new AtomicLong();

  BlockTopic(Credentials credentials, String bootstrap, String service) {
    Map<String, Object> settings = KafkaSettings.producer(credentials, bootstrap);
    // Blocks are sent from the event loop, which must never wait for the topic's metadata.
    settings.put(ProducerConfig.METADATA_MAX_IDLE_CONFIG, Duration.ofDays(1).toMillis());
    this.producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    this.service = service;
    producer.partitionsFor(NAME);
  }

  /** Gives the block once it is durable, or else the reason that it is not. */
  CompletableFuture<RuntimeException> write(Label label, String destination) {
    AuditId id = new AuditId(incarnation, sequence.incrementAndGet());
    String line = id + " " + service + " " + destination + " " + label.expression();
    CompletableFuture<RuntimeException> outcome = new CompletableFuture<>();
    var unused =
        producer.send(
            new ProducerRecord<>(NAME, line),
            (stored, failure) ->
                outcome.complete(
                    failure == null
                        ? new BlockedException(id)
                        : new IllegalStateException("a block could not be recorded", failure)));
    return outcome;
  }

  /** The ids of all blocks in the topic. */
  public static Set<String> ids(Credentials operator, String bootstrap) {
    Set<String> ids = new HashSet<>();
    try (var reader =
        new KafkaConsumer<>(
            KafkaSettings.reader(operator, bootstrap),
            new StringDeserializer(),
            new StringDeserializer())) {
      List<TopicPartition> all =
          reader.partitionsFor(NAME).stream()
              .map(part -> new TopicPartition(NAME, part.partition()))
              .toList();
      reader.assign(all);
      for (var end : reader.endOffsets(all).entrySet()) {
        while (reader.position(end.getKey()) < end.getValue()) {
          reader
              .poll(Duration.ofSeconds(1))
              .forEach(line -> ids.add(line.value().substring(0, line.value().indexOf(' '))));
        }
      }
    }
    return ids;
  }

  @Override
  public void close() {
    producer.close(Duration.ofSeconds(2));
  }
}
