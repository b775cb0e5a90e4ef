package dev.pmesh.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.TopicsDelta;
import org.apache.kafka.image.TopicsImage;
import org.junit.jupiter.api.Test;

/** Broker 0 is every partition's first replica. */
class HandbackTest {
  private static final List<Integer> ALL = List.of(0, 1, 2);

  private final Handback handback = new Handback();

  @Test
  void partitionsMoveAFewAtATimeAfterTheirProbation() {
    assertNoMoveDuringProbation(topic(6, 1, ALL));
    assertThat(handback.step(topic(6, 1, ALL))).hasSize(1);
    assertThat(handback.step(topic(6, 0, ALL))).isEmpty();

    assertNoMoveDuringProbation(topic(300, 1, ALL));
    assertThat(handback.step(topic(300, 1, ALL))).hasSize(4);
  }

  @Test
  void aReplicaThatFallsOutOfSyncStartsItsProbationAgain() {
    assertNoMoveDuringProbation(topic(1, 1, ALL));
    assertThat(handback.step(topic(1, 1, List.of(1, 2)))).isEmpty();

    assertNoMoveDuringProbation(topic(1, 1, ALL));
    assertThat(handback.step(topic(1, 1, ALL))).containsExactly(new TopicPartition("events", 0));
  }

  @Test
  void nothingMovesWhileOtherCopiesAreStillComingBack() {
    assertNoMoveDuringProbation(topic(1, 1, List.of(0, 1)));
    assertNoMoveDuringProbation(topic(1, 1, ALL));
    assertThat(handback.step(topic(1, 1, ALL))).hasSize(1);
  }

  private void assertNoMoveDuringProbation(TopicsImage topics) {
    for (int step = 0; step < Handback.PROBATION_STEPS; step++) {
      assertThat(handback.step(topics)).isEmpty();
    }
  }

  private static TopicsImage topic(int partitions, int leader, List<Integer> inSync) {
    Uuid id = new Uuid(7, 7);
    TopicsDelta delta = new TopicsDelta(TopicsImage.EMPTY);
    delta.replay(new TopicRecord().setName("events").setTopicId(id));
    for (int partition = 0; partition < partitions; partition++) {
      delta.replay(
          new PartitionRecord()
              .setTopicId(id)
              .setPartitionId(partition)
              .setReplicas(ALL)
              .setIsr(inSync)
              .setLeader(leader));
    }
    return delta.apply();
  }
}
