package dev.pmesh.kafka.brokers;

import static java.util.stream.Collectors.toMap;

import dev.pmesh.kafka.admin.Brokers;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Two last leaders return to a cluster that serves, and each has more of the other's partitions.
 */
class EachBehindTest extends RecoveryScenario {
  @Test
  @Tag(FIVE_NODES)
  void theyDoNotWaitForEachOther() throws Exception {
    createOn("third", List.of(3, 4), 2);
    write("third");
    killAndAwaitFence(4, 4);
    killAndAwaitFence(3, 3);
    kafka.broker(4).start();
    awaitBrokers(4);
    createOn("fourth", List.of(4, 3), 1);
    write("fourth");
    killAndAwaitFence(4, 3);

    loseJournal(3);
    loseJournal(4);
    emptySegments(3, "third");
    for (int p = 0; p < PARTITIONS; p++) {
      String folder = "logs/fourth-" + p;
      copy(kafka.folder(4).resolve(folder), kafka.folder(3).resolve(folder));
    }
    emptySegments(4, "fourth");
    List.of(3, 4).forEach(node -> kafka.broker(node).start());

    awaitBrokers(5);
    assertNothingLost();
  }

  private void createOn(String topic, List<Integer> nodes, int inSync) {
    var homes = IntStream.range(0, PARTITIONS).boxed().collect(toMap(p -> p, p -> nodes));
    var made = new NewTopic(topic, homes).configs(Map.of("min.insync.replicas", "" + inSync));
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      brokers.createTopics(List.of(made));
    }
    topics.add(topic);
  }

  private void killAndAwaitFence(int node, int left) {
    kafka.broker(node).kill();
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      awaitBrokersExactly(brokers, left);
    }
  }
}
