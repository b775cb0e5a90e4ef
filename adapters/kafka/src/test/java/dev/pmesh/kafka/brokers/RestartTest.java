package dev.pmesh.kafka.brokers;

import static dev.pmesh.kafka.admin.Calls.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.kafka.admin.Brokers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

/** Brokers are started again, one at a time or by mistake. */
class RestartTest extends RecoveryScenario {
  @Test
  void aSecondStartOfARunningBrokerLeavesItsJournalWhole() throws Exception {
    create("twice");
    List<Path> said = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      said.add(dir.resolve("second-" + node + ".log"));
      ProcessBuilder second = new ProcessBuilder(kafka.broker(node).launch().command());
      second.redirectErrorStream(true).redirectOutput(said.get(node).toFile());
      assertThat(second.start().waitFor()).isEqualTo(1);
    }
    write("twice");

    IntStream.range(0, 3).forEach(i -> kafka.broker(i).kill());
    for (int node = 0; node < 3; node++) {
      emptySegments(node, "twice"); // As after a power cut.
    }
    startAll();

    assertNothingLost();
    assertThat(said).allSatisfy(log -> assertThat(log).content().contains("is running already"));
  }

  @Test
  void writesGoOnWhileOneNodeAtATimeIsStoppedKilledOrWiped() throws Exception {
    write("rolling");
    assertSilentLinksAreGivenUp();
    for (int round = 0; round < 3; round++) {
      int node = quorum().leaderId();
      if (round == 0) {
        kafka.broker(node).stop();
      } else {
        kafka.broker(node).kill();
      }
      write("rolling");
      if (round == 2) {
        wipe(node);
      }
      kafka.broker(node).start();
      awaitBrokers(3);
      awaitInSync();
    }
    kafka.broker(0).kill();
    assertNothingLost();
  }

  /** Only a firewall between the brokers, and a clock, could show what these settings do. */
  private void assertSilentLinksAreGivenUp() {
    var node = new ConfigResource(ConfigResource.Type.BROKER, "0");
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      var config = await(brokers.admin().describeConfigs(List.of(node)).all()).get(node);
      for (String wait : List.of("replica.socket.timeout.ms", "request.timeout.ms")) {
        assertThat(Integer.parseInt(config.get(wait).value())).isLessThanOrEqualTo(5000);
      }
    }
  }
}
