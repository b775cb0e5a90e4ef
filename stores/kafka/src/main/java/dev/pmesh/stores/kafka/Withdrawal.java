package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;

import java.lang.reflect.Field;
import java.util.Map;
import kafka.network.RequestChannel;
import kafka.server.BlockingSend;
import kafka.server.BrokerServer;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.BrokerLifecycleManager;

/**
 * Takes a running broker out of service, and puts it back. Meanwhile it closes the connection of
 * each request, so that clients ask another broker, and its heartbeats ask to be fenced. Public for
 * the code that it puts into Kafka.
 */
public final class Withdrawal {
  private static final String READY = "readyToUnfence";
  private static volatile boolean withdrawn;
  private static volatile boolean sick;

  private Withdrawal() {}

  static void install() {
    KafkaClasses kafka = new KafkaClasses();
    kafka.require("org.apache.kafka.server.BrokerLifecycleManager", named(READY));
    kafka.define(
        BlockingSend.class,
        kafka.edit("kafka.server.KafkaApis").visit(hook(Handle.class, named("handle"))));
  }

  static void set(BrokerServer broker, boolean out) {
    withdrawn = out;
    tellHeartbeats(broker);
  }

  /** A sick broker still follows the metadata, so it can send clients to the new leaders. */
  static void setSick(BrokerServer broker, boolean now) {
    sick = now;
    tellHeartbeats(broker);
  }

  private static void tellHeartbeats(BrokerServer broker) {
    BrokerLifecycleManager heartbeats = broker.lifecycleManager();
    Field ready = LocalController.field(BrokerLifecycleManager.class, READY);
    heartbeats.eventQueue().append(() -> ready.setBoolean(heartbeats, !withdrawn && !sick));
  }

  /** For the hook. */
  public static boolean turnsAway(RequestChannel channel, Request request) {
    boolean out = withdrawn;
    if (out) {
      channel.closeConnection(request, Map.of());
    }
    return out;
  }

  private static final class Handle {
    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(
        @Advice.FieldValue("requestChannel") Object channel, @Advice.Argument(0) Request request) {
      return turnsAway((RequestChannel) channel, request);
    }
  }
}
