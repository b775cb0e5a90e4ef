package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.pmesh.expected.ExpectedFailure;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.JmxReporter;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/**
 * Brokers take a plain commit however late it arrives, and it then moves the offsets of later
 * transactions back. So a consumer that counts each record once must send none.
 */
class LateCommitTest extends KafkaScenario {
  private final TopicPartition log = new TopicPartition(broker.topic("log", 1), 0);

  @Test
  void aConsumerWithTransactionsCommitsOnlyInThem() throws JMException {
    var producer =
        closing(
            kafka("ads")
                .producer(
                    SharedBroker.WRITE, SharedBroker.WRITE, Map.of("transactional.id", events)));
    producer.initTransactions();
    assertThat(plainCommitsOf(consumer("ads", events).transactions(producer))).isZero();
  }

  @Test
  void soDoesOneThatHasOpenedAState() throws JMException {
    assertThat(plainCommitsOf(consumer("ads", events).onPartitions(opener()))).isZero();
  }

  @Test
  void oneThatOnlyReadsItsStateDoesNotMakeATransactionOfEachBatch() {
    int records = 100;
    for (int i = 0; i < records; i++) {
      emit("weather");
    }
    Set<Long> commits = ConcurrentHashMap.newKeySet();
    Stopwatch watch = Stopwatch.createStarted();
    closing(
        consumer("ads", events)
            .onPartitions(opener())
            .startBatches(
                1,
                Duration.ZERO,
                batch -> commits.add(broker.committed(group("ads", events), events))));
    until(() -> broker.committed(group("ads", events), events) == records);
    assertThat(commits).hasSizeBetween(1, (int) watch.elapsed().toSeconds() + 3);
  }

  private PartitionListener opener() {
    return new PartitionListener() {
      @Override
      public void assigned(Collection<TopicPartition> partitions) {
        openState();
      }

      @Override
      public void revoked(Collection<TopicPartition> partitions) {}
    };
  }

  @Test
  void aConsumerLearnsOfAStateThatWasOpenedElsewhereOnlyAtItsFirstWrite() throws JMException {
    openState();
    double commits = plainCommitsOf(consumer("ads", events));
    ExpectedFailure.of("kafka-late-commit-counts-twice", () -> assertThat(commits).isZero());
  }

  private void openState() {
    closing(kafka("ads").state(log, Serdes.String(), Serdes.Long()));
  }

  /** Over a first position, a record, a blocked record and a rewind. */
  private double plainCommitsOf(ConsumerBuilder<String, String> builder) throws JMException {
    emit("weather");
    emit("faith", RELIGION);
    List<String> seen = new CopyOnWriteArrayList<>();
    var consumer =
        closing(
            builder
                .settings(
                    Map.of(
                        "client.id",
                        events,
                        "metric.reporters",
                        JmxReporter.class.getName(),
                        "session.timeout.ms",
                        120_000))
                .start(record -> seen.add(record.value())));
    until(() -> broker.committed(group("ads", events), events) == 2);
    int before = seen.size();
    consumer.rewind(Instant.EPOCH).join();
    until(() -> seen.size() > before && broker.committed(group("ads", events), events) == 2);
    assertThat(seen).containsOnly("weather");
    var metrics =
        new ObjectName("kafka.consumer:type=consumer-coordinator-metrics,client-id=" + events);
    return (Double)
        ManagementFactory.getPlatformMBeanServer().getAttribute(metrics, "commit-total");
  }
}
