package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static dev.pmesh.kafka.internal.client.ClientFields.read;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.kafka.internal.client.ClientFields;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.ClassicKafkaConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.utils.Time;

/** Keeps a consumer's plain commits, to give them to the broker late, as a network may. */
final class CommitTap {
  final List<ClientRequest> commits = new CopyOnWriteArrayList<>();

  /** Whether the next one's connection is to break before the broker has it. */
  final AtomicBoolean cutsNext = new AtomicBoolean();

  private volatile boolean inUse;

  static CommitTap on(GuardedConsumer consumer) {
    CommitTap tap = new CommitTap();
    Object owner = clientsOwner(read(consumer, "loop", "lanes", "consumer"));
    ClientFields.write(owner, "client", tap.before((KafkaClient) read(owner, "client")));
    KafkaScenario.until(() -> tap.inUse);
    return tap;
  }

  private static Object clientsOwner(Object consumer) {
    Object delegate = read(consumer, "delegate");
    return delegate instanceof ClassicKafkaConsumer<?, ?>
        ? read(delegate, "client")
        : read(delegate, "applicationEventHandler", "networkThread", "networkClientDelegate");
  }

  private Object before(KafkaClient client) {
    return Proxy.newProxyInstance(
        KafkaClient.class.getClassLoader(),
        new Class<?>[] {KafkaClient.class},
        (proxy, method, args) -> {
          inUse = true;
          Object result;
          try {
            result = method.invoke(client, args);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
          if (method.getName().equals("send")
              && args[0] instanceof ClientRequest request
              && request.apiKey() == ApiKeys.OFFSET_COMMIT) {
            commits.add(request);
            if (cutsNext.getAndSet(false)) {
              client.disconnect(request.destination()); // Only a poll would have written it.
            }
          }
          return result;
        });
  }

  /** Returns when the broker has answered each of them. */
  void deliverLate(SharedBroker broker, String topic) throws IOException {
    var settings =
        KafkaSettings.reader(broker.credentials(Role.OPERATOR, "test"), broker.bootstrap());
    settings.put("group.protocol", "classic");
    try (var raw = new KafkaConsumer<>(settings, READ, READ)) {
      Node node = raw.partitionsFor(topic).get(0).leader();
      var client = (KafkaClient) read(clientsOwner(raw), "client");
      for (ClientRequest commit : commits) {
        while (!NetworkClientUtils.awaitReady(client, node, Time.SYSTEM, 60_000)) {
          Thread.onSpinWait();
        }
        var late =
            client.newClientRequest(
                node.idString(),
                commit.requestBuilder(),
                Time.SYSTEM.milliseconds(),
                true,
                60_000,
                answer -> {});
        assertThat(NetworkClientUtils.sendAndReceive(client, late, Time.SYSTEM).hasResponse())
            .isTrue();
      }
    }
  }
}
