package dev.pmesh.tidewell.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.pmesh.cli.Main;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.ProcessTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The demo, to its end and cut short. */
class DemoTest extends WholeRuns {
  @Test
  void theDemoDeliversReligionToMatchmakingAloneAndKeepsEveryPromise() {
    JsonNode result = pmesh("demo");

    assertKeptAndTested(result);
    assertThat(result.at("/sinks/match_suggestions/categories/religion").asLong()).isPositive();
    for (String sink : List.of("ad_targeting", "analytics_log", "training_set")) {
      JsonNode traffic = result.path("sinks").path(sink);
      assertThat(traffic.path("categories").has("religion")).as(sink).isFalse();
      assertThat(traffic.path("delivered").asLong()).as(sink).isPositive();
      assertThat(traffic.path("blocked").asLong()).as(sink).isPositive();
    }
    assertThat(result.path("fence_ms")).hasSize(2);
    assertThat(result.at("/faults/0/hit")).hasSize(1);
    assertThat(result.path("needless_blocks").asLong()).isZero();
  }

  @Test
  void aRunThatIsStoppedLeavesNoProcessAndNoFile() throws IOException {
    Path temporary = Files.createDirectory(dir.resolve("tmp"));
    List<String> options = List.of("-Djava.io.tmpdir=" + temporary, "-XX:ActiveProcessorCount=2");
    try (Child demo =
        Child.start(Jvm.launch("demo", dir, 256, options, Main.class.getName(), List.of("demo")))) {
      demo.await(
          "its nodes", Duration.ofMinutes(5), () -> demo.logTail().contains("applying the policy"));
      List<ProcessHandle> started = demo.handle().descendants().toList();
      assertThat(started).hasSizeGreaterThan(7);

      demo.handle().destroy();

      assertThat(demo.exitCode()).isNotZero();
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> started.stream().noneMatch(ProcessTrees::running));
      assertThat(temporary).isEmptyDirectory();
    }
  }
}
