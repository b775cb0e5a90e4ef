package dev.pmesh.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Configurable;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the members of a group tell each other in a rebalance has its sender's label. */
class GroupMessagesTest extends BrokerScenario {

  /** Tells the leader, or as the leader all members, what its program has in mind. */
  public static final class Gossip implements ConsumerPartitionAssignor, Configurable {
    private Member member;

    @Override
    public void configure(Map<String, ?> settings) {
      member = (Member) settings.get("member");
    }

    @Override
    public ByteBuffer subscriptionUserData(Set<String> topics) {
      return UTF_8.encode(member.says);
    }

    @Override
    public GroupAssignment assign(Cluster cluster, GroupSubscription group) {
      group.groupSubscription().values().forEach(each -> member.hear(each.userData()));
      return new GroupAssignment(
          Map.copyOf(
              Maps.transformValues(
                  group.groupSubscription(),
                  each ->
                      new Assignment(
                          List.of(new TopicPartition(each.topics().get(0), 0)),
                          UTF_8.encode(member.says)))));
    }

    @Override
    public void onAssignment(Assignment assignment, ConsumerGroupMetadata group) {
      member.hear(assignment.userData());
    }

    @Override
    public String name() {
      return member.protocol;
    }
  }

  /** A program with a sidecar of its own. */
  private final class Member {
    final String address;
    final List<String> heard = new ArrayList<>();
    String protocol = "gossip";
    String says = "";
    KafkaConsumer<String, String> consumer;

    Member(String service) throws IOException {
      address = broker.behind(rig.sidecar(mesh, service));
    }

    void hear(ByteBuffer data) {
      if (data != null && data.hasRemaining()) {
        heard.add(UTF_8.decode(data.duplicate()).toString());
      }
    }

    void join(String group, String topic) {
      Map<String, Object> settings =
          Map.of(
              "bootstrap.servers",
              address,
              "group.id",
              group,
              "auto.offset.reset",
              "earliest",
              "heartbeat.interval.ms",
              200,
              "fetch.max.wait.ms",
              50,
              "partition.assignment.strategy",
              Gossip.class.getName(),
              "member",
              this);
      consumer =
          rig.keep(
              new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer()));
      consumer.subscribe(List.of(topic));
    }

    boolean isAssigned() {
      consumer.poll(Duration.ofMillis(50)).forEach(record -> says = record.value());
      return !consumer.assignment().isEmpty();
    }

    /** A record that it sends now, with its categories. */
    String send() throws Exception {
      String out = broker.topic("out");
      Map<String, Object> settings = Map.of("bootstrap.servers", address);
      try (var producer =
          new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        producer.send(new ProducerRecord<>(out, "sent")).get();
      }
      return read(out, 1).get(0);
    }
  }

  private static void until(Callable<Boolean> condition) {
    Awaitility.await().pollInSameThread().atMost(PATIENCE).until(condition);
  }

  @ParameterizedTest
  @CsvSource({
    "ads, true, faith, '', []",
    "ads, false, faith, '', []",
    "scorer, true, faith, faith, [religion]",
    "scorer, false, faith, faith, [religion]",
    "scorer, true, '', '', []"
  })
  void aMemberHearsOnlyWhatItMayHaveAndGainsItsLabel(
      String service, boolean tellerLeads, String told, String heard, String label)
      throws Exception {
    Member teller = new Member("job");
    String faiths = topicWith("faith");
    teller.join(faiths, faiths);
    until(() -> teller.isAssigned() && teller.says.equals("faith"));
    teller.says = told;

    Member listener = new Member(service);
    String topic = broker.topic("shared");
    Member leader = tellerLeads ? teller : listener;
    Member follower = tellerLeads ? listener : teller;
    leader.join(topic, topic);
    until(leader::isAssigned);
    follower.join(topic, topic);
    until(
        () -> {
          boolean follows = follower.isAssigned();
          return leader.isAssigned() && follows;
        });

    assertThat(String.join("", Set.copyOf(listener.heard))).isEqualTo(heard);
    assertThat(listener.send()).isEqualTo("sent " + label);
    assertThat(blockedDestinations().contains("ads")).isEqualTo(service.equals("ads"));
  }

  @Test
  void kafkasOwnAssignorsKeepTheirDataThoughTheProgramMaySendNothing() throws Exception {
    Member member = new Member("scorer");
    String faiths = topicWith("faith");
    member.join(faiths, faiths);
    until(() -> member.isAssigned() && member.says.equals("faith"));
    mesh.apply(TIGHTER);

    member.protocol = "stream";
    member.says = "tasks";
    String topic = broker.topic("shared");
    member.join(topic, topic);
    until(member::isAssigned);
    assertThat(member.heard).containsSequence("tasks", "tasks");
  }
}
