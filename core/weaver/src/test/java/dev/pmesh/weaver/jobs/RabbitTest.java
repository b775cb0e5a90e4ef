package dev.pmesh.weaver.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.rabbitmq.client.Channel;
import com.rabbitmq.client.Connection;
import com.rabbitmq.client.ConnectionFactory;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.weaver.runtime.Reflected;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.platform.commons.support.ReflectionSupport;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RabbitTest {
  private final ConnectionFactory connections = new ConnectionFactory();
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

  @AutoClose("destroy")
  private Process broker;

  @AutoClose private GuardedProcess app;
  private BufferedReader arrived;

  @BeforeEach
  void start() throws Exception {
    Exits.forgetClosed();
    broker = GuardedProcess.jvm(EchoBroker.class).start();
    arrived = broker.inputReader(UTF_8);
    connections.setHost("127.0.0.1");
    connections.setPort(Integer.parseInt(arrived.readLine()));
    connections.setAutomaticRecoveryEnabled(false);
    connections.setHandshakeTimeout(100_000);
    app = new GuardedProcess();
    app.mesh.apply(policy());
  }

  private String policy() {
    return GuardedProcess.policy("net:127.0.0.1:" + connections.getPort(), "ads")
        .replace("sources:", "sources:\n  \"route:listener\": []");
  }

  private static void publish(Channel channel, String text) throws IOException {
    channel.basicPublish("", "views", null, text.getBytes(UTF_8));
  }

  @Test
  void aBrokerForAdsServesAProcessThatHasHeldAFaith() throws Exception {
    app.withFaith(() -> {});
    try (Connection connection = connections.newConnection()) {
      Channel channel = connection.createChannel();
      channel.basicConsume(
          "views",
          (tag, message) -> {
            Zone zone = Zone.current();
            heard.add(
                new String(message.getBody(), UTF_8) + app.mesh.policy().categories(zone.label()));
            zone.join(app.mesh.label("religion"), "a test");
            channel.basicAck(1, false);
          },
          tag -> {});

      app.withFaith(
          () ->
              assertThatThrownBy(() -> publish(channel, GuardedProcess.FAITH))
                  .hasCauseInstanceOf(BlockedException.class));
      app.inPublic(() -> publish(channel, "news"));
      assertThat(heard.take()).isEqualTo("news[]");
      try (Scope request = app.enforcer.enter("nearby")) {
        publish(channel, "Oslo");
        assertThat(heard.take()).isEqualTo("Oslo[city]");
      }
      assertThat(arrived.lines().anyMatch("basic.ack"::equals)).isTrue();
      // The connection's own setting would also have it take a slow broker for dead.
      Object beats = Objects.requireNonNull(Reflected.field(connection, "_heartbeatSender"));
      ReflectionSupport.invokeMethod(
          beats.getClass().getMethod("setHeartbeat", int.class), beats, 1);
      assertThat(arrived.lines().anyMatch("heartbeat"::equals)).isTrue();
    }
  }

  @Test
  void aMessageThatWasFetchedAheadWaitsWhileTheServiceMayNotHaveIt() throws Exception {
    String loose = policy().replace("carrier: true", "purposes: [matchmaking]");
    app.mesh.apply(loose);
    Semaphore proceed = new Semaphore(0);
    try (Connection connection = connections.newConnection()) {
      Channel channel = connection.createChannel();
      channel.basicConsume(
          "views",
          (tag, message) -> {
            heard.add(new String(message.getBody(), UTF_8));
            proceed.acquireUninterruptibly();
          },
          tag -> {});
      app.labelAfter(
          () -> {
            Zone.current().join(app.mesh.label("city"), "a test");
            publish(channel, "Oslo");
            publish(channel, "Bergen");
            // Its answer comes behind both messages.
            connection.createChannel();
            assertThat(heard.take()).isEqualTo("Oslo");

            app.mesh.apply(loose.replace("allow: [matchmaking, ads]", "allow: [ads]"));
            proceed.release(2);
            await().forever().until(() -> !heard.isEmpty() || !app.mesh.audit().isEmpty());
            assertThat(heard).isEmpty();

            app.mesh.apply(loose);
            assertThat(heard.take()).isEqualTo("Bergen");
          });
    }
  }
}
