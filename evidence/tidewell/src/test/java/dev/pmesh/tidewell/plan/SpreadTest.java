package dev.pmesh.tidewell.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpreadTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10})
  void aBrokerHasAsManyProducersInAFleetOfAnySize(int queues) {
    Spread spread = new Spread(queues);
    Multiset<List<Integer>> brokers = HashMultiset.create();
    for (int producer = -7; producer < 63 * queues - 7; producer++) {
      brokers.add(
          List.of(
              spread.queueWrittenBy(producer), Math.floorMod(spread.homeBrokerOf(producer), 3)));
    }
    assertThat(brokers.entrySet()).hasSize(3 * queues).allMatch(one -> one.getCount() == 21);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 8, 13})
  void everyQueueHasAReaderAndNoReaderHasMoreQueuesThanItMust(int instances) {
    Multiset<Integer> read = HashMultiset.create();
    for (int instance = 0; instance < instances; instance++) {
      read.addAll(new Spread(5).queuesReadBy(instance, instances));
    }
    assertThat(read.elementSet()).containsExactlyInAnyOrder(0, 1, 2, 3, 4);
    assertThat(read).hasSize(Math.max(5, instances));
  }
}
