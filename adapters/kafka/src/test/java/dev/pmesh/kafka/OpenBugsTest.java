package dev.pmesh.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Each of these shows a bug that is still open. */
class OpenBugsTest extends KafkaScenario {

  @Test
  void aClientThatPosesAsTheAdapterReadsWhatItsServiceMayNotFromAMixedTopic() {
    emit("faith", RELIGION);
    List<String> read = new CopyOnWriteArrayList<>();
    try (var stock = kafka("ads").clients().reader()) {
      var partition = new TopicPartition(events, 0);
      stock.assign(List.of(partition));
      stock.seek(partition, 0);
      while (stock.position(partition) == 0) {
        stock.poll(Duration.ofMillis(200)).forEach(one -> read.add(new String(one.value(), UTF_8)));
      }
    }
    ExpectedFailure.of("certificate-poses-as-adapter", () -> assertThat(read).isEmpty());
  }

  /** A timer may be about to send the map. Until it runs, nothing tells that from a cache. */
  @Test
  void anInputIsCommittedWhileItsValueWaitsInAMap() {
    Map<String, String> last = new ConcurrentHashMap<>();
    emit("a");
    var running =
        closing(consumer("worker", events).start(record -> last.put(record.key(), record.value())));
    until(() -> last.containsKey("key"));
    running.close();

    long committed = broker.committed(group("worker", events), events);
    ExpectedFailure.of("kafka-work-unseen", () -> assertThat(committed).isZero());
  }
}
