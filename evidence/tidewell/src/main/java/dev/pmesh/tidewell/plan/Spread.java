package dev.pmesh.tidewell.plan;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Each Kafka cluster has a share of every topic, and an instance writes to one cluster. So a
 * broker's connections and requests stay level when clusters grow with the fleet. Events have no
 * key, and need no order. See journal/emits-on-a-network.md.
 */
public record Spread(int queues) {
  public int partitionsInEach(int ofTheTopic) {
    return IntMath.divide(ofTheTopic, queues, RoundingMode.UP);
  }

  /** Consecutive numbers take turns at the clusters, and then at each cluster's brokers. */
  public int queueWrittenBy(int producer) {
    return Math.floorMod(producer, queues);
  }

  public int homeBrokerOf(int producer) {
    return Math.floorDiv(producer, queues);
  }

  /** One, unless its service has fewer instances than there are clusters. */
  public List<Integer> queuesReadBy(int instance, int instances) {
    int shares = Math.min(instances, queues);
    return IntStream.range(0, queues).filter(q -> q % shares == instance % shares).boxed().toList();
  }

  /** A partition's number among all of its topic, by which a history knows it. */
  public int numberOf(int queue, int partition) {
    return partition * queues + queue;
  }

  public int queueOf(int number) {
    return number % queues;
  }

  public int partitionOf(int number) {
    return number / queues;
  }
}
