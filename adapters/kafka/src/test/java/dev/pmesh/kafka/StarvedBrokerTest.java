package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.internal.client.ClientFields;
import dev.pmesh.protocol.tls.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.CreateTopicsResult.TopicMetadataAndConfig;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.junit.jupiter.api.Test;

/** A broker that gets no CPU for a while costs time, and fails nothing. */
class StarvedBrokerTest extends KafkaScenario {
  private static final Duration LONGER_THAN_A_SESSION = Duration.ofMillis(2200);

  /** After each pause, Kafka's check races with the next heartbeat. */
  @Test
  void aBrokerThatStoodStillWithItsControllerIsNotFenced() {
    for (int round = 0; round < 3; round++) {
      broker.process().pause();
      Uninterruptibles.sleepUninterruptibly(LONGER_THAN_A_SESSION);
      broker.process().resume();
      String topic = broker.topic("after", 1);
      assertThat(broker.brokers.topics()).contains(topic);
    }
    emit("a");
    assertThat(broker.readRaw(events).get(0).leaderEpoch()).as("changes of leader").contains(0);
  }

  @Test
  void aTopicIsCreatedOnceItsBrokersAreBack() {
    String topic = broker.name("late");
    var fenced = new KafkaFutureImpl<TopicMetadataAndConfig>();
    fenced.completeExceptionally(
        new InvalidReplicationFactorException("All brokers are currently fenced"));
    var refusals = new AtomicInteger(2);
    try (Brokers brokers =
        Brokers.connect(broker.credentials(Role.OPERATOR, "test"), broker.bootstrap())) {
      Admin real = brokers.admin();
      Admin refusing =
          Reflection.newProxy(
              Admin.class,
              (proxy, method, args) ->
                  method.getName().equals("createTopics") && refusals.getAndDecrement() > 0
                      ? new CreateTopicsResult(Map.of(topic, fenced)) {}
                      : method.invoke(real, args));
      ClientFields.write(brokers, "admin", refusing);
      brokers.createTopics(Map.of(topic, 1));
      assertThat(brokers.topics()).contains(topic);
    }
  }

  @Test
  void aTopicWithMoreCopiesThanBrokersIsRefused() {
    var topic = new NewTopic(broker.name("wide"), 1, (short) 2);
    assertThatThrownBy(() -> broker.brokers.createTopics(List.of(topic)))
        .isInstanceOf(InvalidReplicationFactorException.class);
  }
}
