package dev.pmesh.kafka.brokers;

import static dev.pmesh.kafka.admin.Calls.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.pmesh.kafka.admin.Brokers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigResource;
import org.awaitility.Awaitility;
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
    Awaitility.await().atMost(Duration.ofMinutes(1)).until(this::probesAnIdleLinkWithinSeconds);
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

  /** By the kernel's table, in which timer 2 is the next probe, in hundredths of a second. */
  private boolean probesAnIdleLinkWithinSeconds() throws IOException {
    Path process = Path.of("/proc", Long.toString(kafka.broker(0).handle().pid()));
    Set<String> own = new HashSet<>();
    try (var open = Files.newDirectoryStream(process.resolve("fd"))) {
      for (Path file : open) {
        try {
          own.add(Files.readSymbolicLink(file).toString());
        } catch (NoSuchFileException closedMeanwhile) {
          // It is no longer one of its sockets.
        }
      }
    }
    List<String> sockets = new ArrayList<>();
    for (Path table : List.of(process.resolve("net/tcp"), process.resolve("net/tcp6"))) {
      sockets.addAll(Files.exists(table) ? Files.readAllLines(table) : List.of());
    }
    return sockets.stream()
        .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
        .filter(fields -> own.contains("socket:[" + fields.get(9) + "]"))
        .anyMatch(fields -> fields.get(5).matches("02:000000.."));
  }
}
