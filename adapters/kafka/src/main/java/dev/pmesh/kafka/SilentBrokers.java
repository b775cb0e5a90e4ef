package dev.pmesh.kafka;

import static dev.pmesh.kafka.internal.client.ClientFields.read;

import dev.pmesh.kafka.internal.client.BrokerLags;
import dev.pmesh.kafka.internal.client.ClientFields;
import dev.pmesh.kafka.internal.client.PromptPartitions;
import dev.pmesh.kafka.internal.client.SilentBootstrap;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.ClassicKafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.internals.Sender;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Makes a client leave a frozen or cut-off broker as soon as the cluster has. Kafka's own waits for
 * {@code request.timeout.ms}, and a timeout short enough would also drop brokers that are only
 * busy. So while a broker keeps it waiting, this asks the others whether that one is still among
 * them, and closes the connection if not. Kafka then retries as after any lost connection.
 *
 * <p>A producer also sends its records with no key past a broker that is only slow.
 *
 * <p>It stands between a producer or consumer and Kafka's network client, for which Kafka has no
 * setting. See journal/broker-failover.md.
 */
public final class SilentBrokers {
  private static final int PRODUCER_PATIENCE_MILLIS = 250;

  /** A broker holds a fetch for 500 ms when it has no records. */
  private static final int CONSUMER_PATIENCE_MILLIS = 750;

  private static final int QUESTIONS_A_PATIENCE = 5;
  private static final int ANSWER_MILLIS = 5000;
  private static final int LATELY_MILLIS = 1000;

  private final KafkaClient client;
  private final Metadata metadata;
  private final SilentBootstrap bootstrap;
  private final int patienceMillis;
  private final int askEveryMillis;
  private final @Nullable BrokerLags lags;
  private final boolean hasHome;

  /** The connections that the client has wanted to use, by Kafka's id for each. */
  private final Map<String, Link> links = new HashMap<>();

  /**
   * Whether a producer waits for the only broker that it has used lately, and may send it no more.
   * Kafka would wake its thread for each new batch, which can only wait for that answer too.
   */
  private volatile boolean blocked;

  /** Ends {@link SilentBootstrap#reachInside} at a producer's first poll through this. */
  private volatile @Nullable Runnable stepOut;

  private static final class Link {
    final Node node;
    long wantedAt;
    boolean waiting;
    long waitingSince;
    boolean asking;
    long askedAt;

    Link(Node node) {
      this.node = node;
    }

    /** By address, because a group's coordinator goes by an id of its own. */
    boolean leadsTo(Node broker) {
      return broker.port() == node.port() && broker.host().equals(node.host());
    }
  }

  private SilentBrokers(
      KafkaClient client,
      Metadata metadata,
      int patienceMillis,
      @Nullable PromptPartitions places) {
    this.lags = places == null ? null : places.lags();
    this.hasHome = places != null && places.hasHome();
    this.client = client;
    this.metadata = metadata;
    this.bootstrap = new SilentBootstrap(client, metadata::fetch);
    this.patienceMillis = patienceMillis;
    this.askEveryMillis = patienceMillis / QUESTIONS_A_PATIENCE;
  }

  /** Returns the same producer. The adapter's own clients need no such call. */
  public static <K, V> KafkaProducer<K, V> leftBy(KafkaProducer<K, V> producer) {
    insertInto(
        read(producer, "sender"), PRODUCER_PATIENCE_MILLIS, PromptPartitions.insertInto(producer));
    return producer;
  }

  /** Returns the same consumer. */
  public static <K, V> KafkaConsumer<K, V> leftBy(KafkaConsumer<K, V> consumer) {
    Object delegate = read(consumer, "delegate");
    insertInto(
        delegate instanceof ClassicKafkaConsumer<?, ?>
            ? read(delegate, "client")
            : read(delegate, "applicationEventHandler", "networkThread", "networkClientDelegate"),
        CONSUMER_PATIENCE_MILLIS,
        null);
    return consumer;
  }

  private static void insertInto(
      Object owner, int patienceMillis, @Nullable PromptPartitions places) {
    var client = (KafkaClient) read(owner, "client");
    SilentBrokers watch =
        new SilentBrokers(client, (Metadata) read(owner, "metadata"), patienceMillis, places);
    boolean bare = owner instanceof Sender && client instanceof NetworkClient;
    watch.stepOut = bare ? watch.bootstrap.reachInside() : null;
    Object watched =
        Proxy.newProxyInstance(
            KafkaClient.class.getClassLoader(),
            new Class<?>[] {KafkaClient.class},
            (proxy, method, args) -> watch.invoke(method, args));
    ClientFields.write(owner, "client", watched);
  }

  private @Nullable Object invoke(Method method, Object[] args) throws Throwable {
    try {
      return switch (method.getName()) {
        case "ready" -> ready((Node) args[0], (long) args[1]);
        case "poll" -> poll(bootstrap.beforePoll((long) args[0], (long) args[1]), (long) args[1]);
        case "wakeup" -> blocked ? null : method.invoke(client);
        default -> method.invoke(client, args);
      };
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  /** Kafka asks this before each request, and again and again while it has to wait. */
  private boolean ready(Node node, long now) {
    Link link = link(node);
    link.wantedAt = now;
    if (!link.waiting) {
      link.waiting = true;
      link.waitingSince = now;
    }
    return client.ready(node, now);
  }

  private List<ClientResponse> poll(long timeout, long now) {
    Runnable once = stepOut;
    if (once != null) {
      stepOut = null;
      once.run();
    }
    boolean waiting = false;
    int used = 0;
    boolean full = false;
    for (Link link : links.values()) {
      waiting |= link.waiting;
      if (now - link.wantedAt < LATELY_MILLIS) {
        used++;
        full = link.waiting && !client.isReady(link.node, now);
      }
    }
    blocked = hasHome && used == 1 && full;
    List<ClientResponse> responses =
        client.poll(waiting ? Math.min(timeout, askEveryMillis) : timeout, now);
    blocked = false;
    for (ClientResponse response : responses) {
      Link link = links.get(response.destination());
      if (link != null) {
        link.waitingSince = response.receivedTimeMs();
        if (lags != null && response.requestHeader().apiKey() == ApiKeys.PRODUCE) {
          lags.answered(link.node.id(), response.requestLatencyMs(), link.waitingSince);
        }
      }
    }
    boolean overdue = false;
    for (Link link : links.values()) {
      link.waiting &= client.hasInFlightRequests(link.node.idString()) || isConnecting(link, now);
      overdue |= link.waiting && now - link.waitingSince >= patienceMillis;
      if (lags != null) {
        lags.waiting(link.node.id(), link.waiting ? now - link.waitingSince : 0);
      }
    }
    if (lags != null) {
      lags.judge(metadata.fetch().nodes(), now);
    }
    if (overdue && !metadata.fetch().isBootstrapConfigured()) {
      // Now, because a producer would take every connection that has just become free.
      metadata.fetch().nodes().forEach(node -> ask(link(node), now));
    }
    return responses;
  }

  private boolean isConnecting(Link link, long now) {
    return !client.isReady(link.node, now) && !client.connectionFailed(link.node);
  }

  private void ask(Link link, long now) {
    if (!link.asking && now - link.askedAt >= askEveryMillis && ready(link.node, now)) {
      link.asking = true;
      link.askedAt = now;
      client.send(
          client.newClientRequest(
              link.node.idString(),
              new MetadataRequest.Builder(List.of(), false),
              now,
              true,
              ANSWER_MILLIS,
              answer -> answered(link, answer)),
          now);
    }
  }

  private void answered(Link asked, ClientResponse answer) {
    asked.asking = false;
    if (answer.responseBody() instanceof MetadataResponse cluster && !cluster.brokers().isEmpty()) {
      for (Link link : links.values()) {
        if (link.waiting && link != asked && cluster.brokers().stream().noneMatch(link::leadsTo)) {
          link.waiting = false;
          client.disconnect(link.node.idString());
          metadata.requestUpdate(true);
        }
      }
    }
  }

  private Link link(Node node) {
    Link link = links.get(node.idString());
    if (link == null || !link.leadsTo(node)) {
      link = new Link(node);
      links.put(node.idString(), link);
    }
    return link;
  }
}
