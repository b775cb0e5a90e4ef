package dev.pmesh.kafka.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.Child;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

/** Restarts while the third node is away. */
class RejoiningTest extends RecoveryScenario {
  @Test
  void eitherOfTwoNodesComesBackOnceWithTheDiskThatLeft() throws Exception {
    write("pair");
    int away = quorum().leaderId();
    kafka.broker(away).kill();
    write("pair");

    for (boolean leads : List.of(true, false)) {
      Child restarted = kafka.broker(inPair(away, leads));
      restarted.stop();
      restarted.start();
      awaitBrokers(2);
      write("pair");
    }

    // A stop in the middle of a start, once the farewell has been taken.
    int twice = quorum().leaderId();
    Path left = kafka.folder(twice).resolve("logs/farewell");
    kafka.broker(twice).stop();
    kafka.broker(twice).start();
    Awaitility.await().atMost(LONG).until(() -> !Files.exists(left));
    kafka.broker(twice).stop();
    assertThat(left).exists();
    kafka.broker(twice).start();
    awaitBrokers(2);
    write("pair");

    // A snapshot of the stopped node has a farewell too, and lacks what was written since.
    int node = quorum().leaderId();
    Child old = kafka.broker(node);
    Path farewell = kafka.folder(node).resolve("logs/farewell");
    old.stop();
    byte[] earlier = Files.readAllBytes(farewell);
    old.start();
    awaitBrokers(2);
    write("pair");
    assertNothingLost();
    old.kill();
    Files.write(farewell, earlier);
    old.start();
    Awaitility.await()
        .atMost(LONG)
        .untilAsserted(() -> assertThat(old.says("waits for its peers")).isPresent());
  }
}
