package dev.pmesh.kafka;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.kafka.internal.client.Overrides;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.protocol.tls.Credentials;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serializer;

/** Makes a service's producers, consumers and keyed state for one Kafka cluster. */
public final class GuardedKafka {
  private final Guard guard;

  /** Connects to nothing yet, so there is nothing to close. */
  public GuardedKafka(Enforcer enforcer, String bootstrap) {
    this(enforcer.boundary(), enforcer.credentials(), bootstrap);
  }

  /**
   * For brokers that pmesh did not start, which tell an adapter from a stock client by its
   * certificate. Transactions, keyed state and retry topics are refused there.
   *
   * @param adapter what {@code pmesh cert service .kafka} issued. Give it to no other client.
   */
  public GuardedKafka(Enforcer enforcer, String bootstrap, Credentials adapter) {
    this(enforcer.boundary(), new Clients(adapter, bootstrap, Clients.Proof.CERTIFICATE));
  }

  /**
   * For brokers that pmesh did not start, which are reached as by a stock client, such as with
   * SASL. Transactions, keyed state and retry topics are refused there.
   *
   * @param connection {@code bootstrap.servers}, and Kafka's {@code security.*}, {@code sasl.*} and
   *     {@code ssl.*} settings. Give that login to no program without an enforcer.
   */
  public GuardedKafka(Enforcer enforcer, Map<String, ?> connection) {
    this(enforcer.boundary(), new Clients(Overrides.ofConnection(connection), Clients.Proof.LOGIN));
  }

  GuardedKafka(Boundary boundary, Credentials service, String bootstrap) {
    this(boundary, new Clients(service, bootstrap, Clients.Proof.MARK));
  }

  private GuardedKafka(Boundary boundary, Clients clients) {
    Preconditions.checkState(
        !boundary.isOnTrial(),
        "an instance on trial writes no labels to a topic: give it stock clients under TrialKafka");
    this.guard = new Guard(boundary, clients);
  }

  /** A producer that owns the serializers, which must be configured already. */
  public <K, V> GuardedProducer<K, V> producer(Serializer<K> keys, Serializer<V> values) {
    return producer(keys, values, Map.of());
  }

  /** As above, with Kafka settings on top of {@link KafkaSettings#producer}. */
  public <K, V> GuardedProducer<K, V> producer(
      Serializer<K> keys, Serializer<V> values, Map<String, ?> overrides) {
    return new GuardedProducer<>(
        guard, Overrides.ofProducer(guard.clients(), overrides), keys, values);
  }

  /**
   * For a framework that makes its producers late.
   *
   * @throws IllegalArgumentException naming a setting that a guarded producer cannot have
   */
  public void checkProducerSettings(Map<String, ?> overrides) {
    var unused = Overrides.ofProducer(guard.clients(), overrides);
  }

  /** Begins to describe a member of a consumer group. The deserializers must be configured. */
  public <K, V> ConsumerBuilder<K, V> consumer(
      String group, Deserializer<K> keys, Deserializer<V> values) {
    return new ConsumerBuilder<>(guard, group, keys, values);
  }

  /**
   * Rebuilds keyed state from one partition of a changelog topic, whose records must never expire.
   * Opened on a consumer's thread, as in {@link PartitionListener#assigned}, it ends the writes of
   * the partition's former owner.
   *
   * @throws dev.pmesh.enforcer.RefusedException if records can expire, or have been lost
   * @throws StoppedPartitionException if a record's label is missing or damaged
   */
  public <K, V> KeyedState<K, V> state(TopicPartition changelog, Serde<K> keys, Serde<V> values) {
    guard.clients().requireTransactions("keyed state");
    return new KeyedState<>(guard, changelog, keys, values);
  }

  Clients clients() {
    return guard.clients();
  }
}
