package dev.pmesh.kafka.internal.client;

import static com.google.common.base.Preconditions.checkArgument;

import dev.pmesh.kafka.KafkaSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.jspecify.annotations.Nullable;

/**
 * The application's settings for Kafka's clients. Each works as on a stock client, or is refused by
 * its name. A name that Kafka does not know is a plugin's, and is passed on.
 */
public final class Overrides {
  /** Kafka's client applies these. It ignores a serializer's class when it is given an instance. */
  private static final Set<String> PASSED =
      names(
          """
      allow.auto.create.topics auto.commit.interval.ms batch.size bootstrap.resolve.timeout.ms
      buffer.memory buffer.memory.allocation.strategy check.crcs client.dns.lookup client.id
      client.rack compression.gzip.level compression.lz4.level compression.type
      compression.zstd.level connections.max.idle.ms default.api.timeout.ms delivery.timeout.ms
      enable.idempotence enable.metrics.push exclude.internal.topics fetch.max.bytes
      fetch.max.wait.ms fetch.min.bytes group.instance.id group.protocol group.remote.assignor
      heartbeat.interval.ms internal.throw.on.fetch.stable.offset.unsupported isolation.level
      key.deserializer key.serializer linger.ms max.block.ms max.in.flight.requests.per.connection
      max.partition.fetch.bytes max.poll.interval.ms max.poll.records max.request.size
      metadata.cluster.check.enable metadata.max.age.ms metadata.max.idle.ms
      metadata.recovery.rebootstrap.trigger.ms metadata.recovery.strategy metric.reporters
      metrics.num.samples metrics.recording.level metrics.sample.window.ms
      partition.assignment.strategy partitioner.adaptive.partitioning.enable
      partitioner.availability.timeout.ms partitioner.ignore.keys partitioner.rack.aware
      receive.buffer.bytes reconnect.backoff.max.ms reconnect.backoff.ms request.timeout.ms retries
      retry.backoff.max.ms retry.backoff.ms send.buffer.bytes session.timeout.ms
      share.acknowledgement.mode share.acquire.mode socket.connection.setup.timeout.max.ms
      socket.connection.setup.timeout.ms transaction.timeout.ms transactional.id value.deserializer
      value.serializer
      """);

  /** The adapter gives these their effect. */
  private static final Set<String> ADAPTED =
      names("auto.offset.reset config.providers interceptor.classes partitioner.class");

  /** Settings that can have only certain values. */
  private record Limit(String names, Predicate<Object> allows, String reason) {
    Limit(String names, String only, String reason) {
      this(names, value -> value.toString().trim().equalsIgnoreCase(only), reason);
    }
  }

  private static final String OWN_TLS =
      "the adapter connects by TLS, with its service's certificate. Remove the setting or, for brokers of your own, give it to the GuardedKafka";

  /** The adapter's defaults that would undo or contradict a choice. Kafka's own then apply. */
  private static final Map<String, String> YIELDS_TO =
      Map.of(
          "retries", "enable.idempotence",
          "buffer.memory", "batch.size",
          "heartbeat.interval.ms", "session.timeout.ms",
          "reconnect.backoff.ms", "reconnect.backoff.max.ms",
          "retry.backoff.ms", "retry.backoff.max.ms");

  /** A fetch that may wait longer would come near the adapter's short request timeout. */
  private static final int SHORT_FETCH_MILLIS = 1000;

  private Overrides() {}

  private static Set<String> names(String text) {
    return Set.of(text.strip().split("\\s+"));
  }

  private static Map<String, Object> filledIn(Map<String, ?> given) {
    return new HashMap<>(new AbstractConfig(new ConfigDef(), given, false).originals());
  }

  /** As {@link #ofProducer}, for what all clients of one cluster share. */
  public static Map<String, Object> ofConnection(Map<String, ?> given) {
    List<String> others =
        given.keySet().stream().filter(name -> !KafkaSettings.isForConnecting(name)).toList();
    checkArgument(
        others.isEmpty(),
        "%s do not say how to connect: give them to a producer or consumer",
        others);
    checkArgument(given.get("bootstrap.servers") != null, "bootstrap.servers is not set");
    return filledIn(given);
  }

  /**
   * A producer's settings, with the variables of {@code config.providers} filled in.
   *
   * @throws IllegalArgumentException naming those that it cannot have
   */
  public static Map<String, Object> ofProducer(Clients clients, Map<String, ?> given) {
    if (given.get(ProducerConfig.TRANSACTIONAL_ID_CONFIG) != null) {
      clients.requireTransactions(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
    }
    return checked(
        clients,
        given,
        ProducerConfig.configNames(),
        new Limit(
            "acks",
            value -> value.toString().trim().matches("all|-1"),
            "a broker's crash would lose acknowledged records. Remove the setting"),
        new Limit(
            "transaction.two.phase.commit.enable",
            "false",
            "a commit is checked in one step. Remove the setting"));
  }

  /** As {@link #ofProducer}. */
  public static Map<String, Object> ofConsumer(
      Clients clients, String group, Map<String, ?> given) {
    return checked(
        clients,
        given,
        ConsumerConfig.configNames(),
        new Limit("group.id", group::equals, "the consumer's group is " + group),
        new Limit(
            "enable.auto.commit",
            "false",
            "it would commit unhandled records. The consumer commits by itself"),
        new Limit(
            "interceptor.classes",
            value -> value.toString().isBlank() || value.equals(List.of()),
            "they would see unchecked records. Call them from the handler"));
  }

  private static Map<String, Object> checked(
      Clients clients, Map<String, ?> given, Set<String> kafkas, Limit... own) {
    List<Limit> limits = new ArrayList<>(List.of(own));
    limits.add(
        new Limit(
            "bootstrap.servers",
            clients::isReachedBy,
            "the adapter was given the brokers " + clients.bootstrap()));
    limits.add(new Limit("pmesh[.].*", value -> false, "it is the adapter's own"));
    boolean logsIn = clients.proof() == Clients.Proof.LOGIN;
    if (!logsIn) {
      limits.add(new Limit("security.protocol", "SSL", OWN_TLS));
    }
    limits.add(new Limit("(security|ssl|sasl)[.].*", value -> logsIn, OWN_TLS));
    Map<String, Object> defaults = KafkaSettings.client(clients.connection());
    Map<String, Object> settings = filledIn(given);
    List<String> refused = new ArrayList<>();
    settings.forEach(
        (name, value) -> {
          if (value == null || value.equals(defaults.get(name))) {
            return;
          }
          Limit limit =
              limits.stream().filter(one -> name.matches(one.names)).findFirst().orElse(null);
          if (limit != null && !limit.allows.test(value)) {
            refused.add(name + " cannot be set so: " + limit.reason);
          } else if (limit == null
              && kafkas.contains(name)
              && !PASSED.contains(name)
              && !ADAPTED.contains(name)) {
            refused.add(name + " is unknown to this release of the adapter. Remove the setting");
          }
        });
    if (!refused.isEmpty()) {
      throw new IllegalArgumentException(String.join("; ", refused));
    }
    return settings;
  }

  /** Puts checked settings over the adapter's defaults. */
  static Map<String, Object> over(Map<String, Object> defaults, Map<String, ?> chosen) {
    chosen.keySet().stream()
        .filter(YIELDS_TO::containsKey)
        .map(YIELDS_TO::get)
        .forEach(defaults::remove);
    if (parse(chosen, "fetch.max.wait.ms", ConfigDef.Type.INT) instanceof Integer millis
        && millis > SHORT_FETCH_MILLIS) {
      defaults.remove("request.timeout.ms");
    }
    if (parse(chosen, "group.protocol", ConfigDef.Type.STRING) instanceof String protocol
        && protocol.equalsIgnoreCase(GroupProtocol.CONSUMER.name)) {
      // In this protocol they are the brokers' to set.
      defaults.remove("session.timeout.ms");
      defaults.remove("heartbeat.interval.ms");
    }
    defaults.putAll(chosen);
    return defaults;
  }

  /** A setting as Kafka will read it, or null. */
  private static @Nullable Object parse(Map<String, ?> settings, String name, ConfigDef.Type type) {
    return ConfigDef.parseType(name, settings.get(name), type);
  }
}
