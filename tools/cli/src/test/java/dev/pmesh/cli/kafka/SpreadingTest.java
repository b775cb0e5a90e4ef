package dev.pmesh.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpreadingTest {
  @Test
  void eachBrokerGetsItsShareAndASecondRunMovesNothing() {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      List<Integer> brokers = IntStream.range(0, random.nextInt(4, 9)).boxed().toList();
      List<Integer> old = new ArrayList<>(brokers.subList(1, brokers.size()));
      List<List<Integer>> topic = new ArrayList<>();
      for (int left = random.nextInt(1, 40); left > 0; left--) {
        Collections.shuffle(old, random);
        topic.add(List.copyOf(old.subList(0, 3)));
      }

      List<List<Integer>> next = new Spreading(brokers).spread(topic);

      assertThat(next).allSatisfy(copies -> assertThat(copies).hasSize(3).doesNotHaveDuplicates());
      long share = 3L * topic.size() / brokers.size();
      for (int broker : brokers) {
        assertThat(next.stream().filter(copies -> copies.contains(broker)).count())
            .isBetween(share, share + 1);
      }
      assertThat(new Spreading(brokers).spread(next)).isEqualTo(next);
    }
  }
}
