package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import java.util.Map;
import kafka.server.BrokerServer;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.controller.BrokerIdAndEpoch;
import org.apache.kafka.metadata.BrokerState;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a controller from timing out the broker in its own process. Late heartbeats from there only
 * show that both were short of CPU, and the broker may be the last that serves. It is still fenced
 * when it asks to be. Public for the code that it puts into Kafka.
 */
public final class OwnSession {
  private static volatile @Nullable BrokerServer own;

  private OwnSession() {}

  static void install() {
    KafkaClasses kafka = new KafkaClasses();
    kafka.define(
        BrokerIdAndEpoch.class,
        kafka
            .edit("org.apache.kafka.controller.BrokerHeartbeatTracker")
            .visit(hook(Expire.class, named("maybeRemoveExpired").and(takesArguments(1)))));
  }

  static void keep(BrokerServer broker) {
    own = broker;
  }

  /** For the hook. The session of an earlier process has another epoch, and runs out. */
  public static void renew(Map<BrokerIdAndEpoch, Long> contactNanos, long nowNanos) {
    BrokerServer broker = own;
    if (broker != null && broker.brokerState() == BrokerState.RUNNING) {
      long epoch = broker.lifecycleManager().brokerEpoch();
      contactNanos.replace(new BrokerIdAndEpoch(broker.config().nodeId(), epoch), nowNanos);
    }
  }

  private static final class Expire {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.FieldValue("contactTimes") Map<BrokerIdAndEpoch, Long> contactNanos,
        @Advice.FieldValue("time") Time time) {
      renew(contactNanos, time.nanoseconds());
    }
  }
}
