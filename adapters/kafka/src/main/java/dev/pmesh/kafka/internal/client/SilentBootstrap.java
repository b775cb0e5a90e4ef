package dev.pmesh.kafka.internal.client;

import static dev.pmesh.kafka.internal.client.ClientFields.read;

import dev.pmesh.kafka.SilentBrokers;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.MetadataUpdater;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a new client from waiting for a frozen broker. Kafka's picks one bootstrap address, and
 * tries no other until its handshake times out. A timeout short enough would also fail handshakes
 * on a busy machine. So this tries the others meanwhile, and gives up on one only for another.
 */
public final class SilentBootstrap {
  private static final int PATIENCE_MILLIS = 1000;
  private static final int LOOK_MILLIS = 100;
  private static final int UNUSED_MILLIS = 10_000;
  private static final String UPDATER = "metadataUpdater";
  private static final long NEVER = Long.MAX_VALUE;

  private final KafkaClient client;
  private final Supplier<Cluster> known;

  /** Kafka would keep its connections to these for nine minutes, and never use them again. */
  private final Set<String> addresses = new HashSet<>();

  private List<Node> unready = List.of();
  private long usedMillis;
  private long sinceMillis = NEVER;

  public SilentBootstrap(KafkaClient client, Supplier<Cluster> known) {
    this.client = client;
    this.known = known;
  }

  /** Returns the same client. Producers and consumers get this from {@link SilentBrokers}. */
  static Admin leftBy(Admin admin) {
    KafkaClient client = (KafkaClient) read(admin, "client");
    Object metadata = read(admin, "metadataManager");
    var bootstrap = new SilentBootstrap(client, () -> (Cluster) read(metadata, "cluster"));
    ClientFields.write(
        admin,
        "client",
        Proxy.newProxyInstance(
            KafkaClient.class.getClassLoader(),
            new Class<?>[] {KafkaClient.class},
            (proxy, method, args) -> {
              if (method.getName().equals("poll")) {
                args[0] = bootstrap.beforePoll((long) args[0], (long) args[1]);
              }
              return call(method, client, args);
            }));
    return admin;
  }

  /**
   * A new producer's thread may be waiting for its id with the bare client already, so this also
   * acts from inside that client's poll.
   *
   * @return ends that, once the thread calls {@link #beforePoll} itself
   */
  public Runnable reachInside() {
    var updater = (MetadataUpdater) read(client, UPDATER);
    ClientFields.write(
        client,
        UPDATER,
        Proxy.newProxyInstance(
            MetadataUpdater.class.getClassLoader(),
            new Class<?>[] {MetadataUpdater.class},
            (proxy, method, args) -> {
              if (!method.getName().equals("maybeUpdate")) {
                return call(method, updater, args);
              }
              if (knowsBrokers(known.get())) {
                leaveAddresses();
              }
              long timeout = beforePoll(LOOK_MILLIS, (long) args[0]);
              return Math.min(timeout, updater.maybeUpdate((long) args[0]));
            }));
    client.wakeup();
    return () -> ClientFields.write(client, UPDATER, updater);
  }

  /** The thread may be waiting for one, although another answered before this ever looked. */
  private void leaveAddresses() {
    var tried = (Map<?, ?>) read(client, "connectionStates", "nodeState");
    tried.keySet().stream()
        .map(String::valueOf)
        .filter(id -> id.startsWith("-"))
        .toList()
        .forEach(this::leaveIfSilent);
  }

  private static boolean knowsBrokers(Cluster cluster) {
    return !cluster.isBootstrapConfigured() && !cluster.nodes().isEmpty();
  }

  private static @Nullable Object call(Method method, Object on, Object[] args) throws Throwable {
    try {
      return method.invoke(on, args);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  /** Gives how long the poll may take. */
  public long beforePoll(long timeout, long now) {
    Cluster cluster = known.get();
    if (knowsBrokers(cluster)) {
      sinceMillis = NEVER;
      // Another may have answered between two looks.
      if (!unready.isEmpty()) {
        unready.stream()
            .filter(n -> !client.isReady(n, now))
            .map(Node::idString)
            .forEach(this::leaveIfSilent);
        unready = List.of();
      }
      if (!addresses.isEmpty() && now - usedMillis > UNUSED_MILLIS) {
        // Unlike disconnect, close takes an address that was never used.
        addresses.stream().filter(id -> !client.hasInFlightRequests(id)).forEach(client::close);
        addresses.clear();
      }
      return timeout;
    }
    usedMillis = now;
    cluster.nodes().forEach(node -> addresses.add(node.idString()));
    sinceMillis = Math.min(sinceMillis, now);
    if (now - sinceMillis >= PATIENCE_MILLIS) {
      unready = cluster.nodes().stream().filter(n -> !client.ready(n, now)).toList();
      if (unready.size() < cluster.nodes().size()) {
        unready.stream().map(Node::idString).forEach(this::leaveIfSilent);
      }
    }
    return Math.min(timeout, LOOK_MILLIS);
  }

  /** A request is sent only after the handshake. */
  private void leaveIfSilent(String node) {
    if (!client.hasInFlightRequests(node)) {
      client.disconnect(node);
    }
  }
}
