package dev.pmesh.tidewell.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableList;
import dev.pmesh.cli.Main;
import dev.pmesh.local.Child;
import dev.pmesh.local.Jvm;
import dev.pmesh.local.ProcessTrees;
import dev.pmesh.tidewell.plan.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole runs, on real processes. */
class BenchTest {
  private static final Path DEMO = Path.of(System.getProperty("pmesh.root"), "workloads/demo.json");

  @TempDir Path dir;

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
  void threeSidesTakeTurnsAndOnlyTheGuardedOneKeepsEveryPromise() {
    JsonNode found =
        pmesh(
            "bench-turns",
            "" + DEMO,
            "--rate=15",
            "--turns=2",
            "--seconds=8",
            "--warmup=10",
            "--peer");

    assertThat(found.at("/sides/0/result/violations/forbidden").asLong()).isPositive();
    assertKeptAndTested(found.at("/sides/1/result"));
    JsonNode peer = found.at("/sides/2/result");
    assertThat(peer.at("/violations/forbidden").asLong(-1)).isZero();
    assertThat(peer.at("/violations/unaudited")).isEqualTo(peer.get("declassifications_judged"));
    assertThat(peer.path("needless_blocks").asLong(-1)).isZero();
    assertThat(peer.at("/sinks/match_suggestions/categories/religion").asLong()).isPositive();
    assertThat(peer.at("/sinks/ad_targeting/delivered").asLong()).isPositive();
    assertThat(peer.at("/sinks/ad_targeting/blocked").asLong()).isPositive();
    assertThat(found.at("/peer_windows/0/lines/0/figure").asText()).contains("the tax");
    for (JsonNode side : found.path("sides")) {
      assertThat(side.at("/result/windows/steady.0/requests/offered").asLong()).isPositive();
      assertThat(side.at("/result/windows/resting.0/requests/offered").asLong(-1)).isZero();
    }
    assertThat(found.at("/windows/0/lines/0/figure").asText()).contains("the tax");
  }

  @Test
  void theCheckerCatchesTheBaseline() {
    JsonNode result = pmesh("bench", "" + DEMO, "--rate=15", "--seconds=20", "--baseline");

    assertThat(result.at("/violations/forbidden").asLong()).isPositive();
    assertThat(result.at("/violations/after_fence").asLong()).isPositive();
    assertThat(result.at("/violations/lost").asLong()).isZero();
    assertThat(result.path("blocks").asLong()).isZero();
    assertThat(result.at("/not_injected/0").asText()).contains("policy_leader");
  }

  @Test
  void thePromisesHoldWhileNodesOfEveryKindFail() throws IOException {
    ObjectNode workload = Json.read(DEMO, ObjectNode.class).put("duration_s", 70);
    workload.set(
        "timeline",
        Json.MAPPER.readTree(
            """
            [{"at_s": 2, "op": "pause", "role": "service:ad_server", "count": 1, "for_s": 9},
             {"at_s": 3, "op": "tighten", "rules": [["clicks", "ads"]]},
             {"at_s": 12, "op": "partition", "role": "audit", "away_from": "all", "for_s": 8},
             {"at_s": 13, "op": "tighten", "rules": [["profile", "training"]]},
             {"at_s": 22, "op": "wipe", "role": "policy_leader", "for_s": 1},
             {"at_s": 24, "op": "kill", "role": "queue", "for_s": 3},
             {"at_s": 42, "op": "power_loss", "role": "policy", "share": 1, "for_s": 1},
             {"at_s": 55, "op": "revoke_declassifier", "name": "score_only"}]
            """));
    Json.write(dir.resolve("faults.json"), workload);

    JsonNode result = pmesh("bench", "" + dir.resolve("faults.json"), "--rate=10");

    assertKeptAndTested(result);
    assertThat(result.path("fence_ms")).hasSize(3);
    // Without root, the partition is left out and the power loss is only a kill, and it says so.
    assertThat(ImmutableList.copyOf(result.path("faults")))
        .hasSize(5)
        .allMatch(fault -> !fault.path("hit").isEmpty() || !fault.path("not_injected").isEmpty());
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

  private static void assertKeptAndTested(JsonNode result) {
    assertThat(ImmutableList.copyOf(result.path("violations")))
        .hasSize(5)
        .allMatch(count -> count.asLong() == 0);
    assertThat(ImmutableList.copyOf(result.path("promises")))
        .hasSize(5)
        .allMatch(
            promise -> promise.path("kept").asBoolean() && promise.path("cases").asLong() > 0);
  }

  private JsonNode pmesh(String... args) {
    StringWriter text = new StringWriter();
    PrintWriter writer = new PrintWriter(text, true);
    Path out = dir.resolve("result.json");
    String[] all =
        Stream.concat(Stream.of(args), Stream.of("--json=" + out)).toArray(String[]::new);
    int code = Main.commandLine().setOut(writer).setErr(writer).execute(all);
    assertThat(code).as(text.toString()).isZero();
    assertThat(ProcessHandle.current().descendants()).isEmpty();
    return Json.read(out, JsonNode.class);
  }
}
