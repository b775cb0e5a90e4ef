package dev.pmesh.kafka.internal.client;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.junit.jupiter.api.Test;

/** Broker n leads the partitions n and n + 3. */
class PromptPartitionsTest {
  private static final long NOW = 1_000_000;

  private final List<Node> brokers =
      IntStream.range(0, 3).mapToObj(id -> new Node(id, "broker", id)).toList();
  private final Cluster cluster =
      new Cluster(
          "queue",
          brokers,
          IntStream.range(0, 6)
              .mapToObj(
                  n -> new PartitionInfo("events", n, brokers.get(n % 3), new Node[0], new Node[0]))
              .toList(),
          Set.of(),
          Set.of());
  private final BrokerLags lags = new BrokerLags();
  private final PromptPartitions anywhere = new PromptPartitions(lags, 1, null);

  private Set<Integer> usedBy(PromptPartitions places, long now) {
    lags.judge(brokers, now);
    return IntStream.range(0, 1000)
        .mapToObj(i -> places.partition("events", null, null, null, null, cluster))
        .collect(toSet());
  }

  @Test
  void aSlowBrokerGetsOnlyRecordsWithKeysUntilItIsTriedAgain() {
    assertThat(usedBy(anywhere, NOW)).hasSize(6);
    lags.answered(0, 10, NOW);
    lags.answered(1, 200, NOW);
    assertThat(usedBy(anywhere, NOW)).containsOnly(0, 2, 3, 5);
    for (byte key = 0; key < 50; key++) {
      byte[] bytes = {key};
      assertThat(anywhere.partition("events", key, bytes, null, null, cluster))
          .isEqualTo(BuiltInPartitioner.partitionForKey(bytes, 6));
    }
    assertThat(usedBy(anywhere, NOW + 10_000)).hasSize(6);
    lags.answered(1, 200, NOW + 10_000);
    assertThat(usedBy(anywhere, NOW + 20_000)).containsOnly(0, 2, 3, 5);
    assertThat(usedBy(anywhere, NOW + 30_000)).hasSize(6);
  }

  @Test
  void brokersThatAreAllSlowAreAllUsed() {
    brokers.forEach(broker -> lags.answered(broker.id(), 500, NOW));
    assertThat(usedBy(anywhere, NOW)).hasSize(6);
  }

  @Test
  void aProducerLeavesASilentBrokerBeforeItsBatchIsFull() {
    var sticky = new PromptPartitions(lags, Integer.MAX_VALUE, null);
    lags.answered(0, 10, NOW);
    Set<Integer> first = usedBy(sticky, NOW);
    assertThat(first).hasSize(1);
    int silent = first.iterator().next() % 3;
    lags.waiting(silent, 100);
    assertThat(usedBy(sticky, NOW)).singleElement().matches(partition -> partition % 3 != silent);
  }

  @Test
  void aProducerKeepsToItsHomeWhileThatAnswers() {
    var homed = new PromptPartitions(lags, 1, 4);
    lags.answered(1, 10, NOW);
    assertThat(usedBy(homed, NOW)).containsOnly(1, 4);
    lags.waiting(1, 100);
    assertThat(usedBy(homed, NOW)).containsOnly(0, 2, 3, 5);
    lags.waiting(1, 0);
    assertThat(usedBy(homed, NOW)).containsOnly(1, 4);
  }
}
