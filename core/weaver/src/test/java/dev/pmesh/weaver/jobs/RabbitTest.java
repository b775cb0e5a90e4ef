package dev.pmesh.weaver.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rabbitmq.client.Channel;
import com.rabbitmq.client.Connection;
import com.rabbitmq.client.ConnectionFactory;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.weaver.runtime.Reflected;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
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
    broker = GuardedProcess.jvm(EchoBroker.class).start();
    arrived = broker.inputReader(UTF_8);
    connections.setHost("127.0.0.1");
    connections.setPort(Integer.parseInt(arrived.readLine()));
    connections.setAutomaticRecoveryEnabled(false);
    connections.setHandshakeTimeout(100_000);
    app = new GuardedProcess();
    app.mesh.apply(
        GuardedProcess.policy("net:127.0.0.1:" + connections.getPort(), "ads")
            .replace("sources:", "sources:\n  \"route:listener\": []"));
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
}
