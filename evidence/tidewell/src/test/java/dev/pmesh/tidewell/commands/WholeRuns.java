package dev.pmesh.tidewell.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import dev.pmesh.cli.Main;
import dev.pmesh.tidewell.plan.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;

/** Whole runs, on real processes. */
abstract class WholeRuns {
  static final Path DEMO = Path.of(System.getProperty("pmesh.root"), "workloads/demo.json");

  @TempDir Path dir;

  static void assertKeptAndTested(JsonNode result) {
    assertThat(ImmutableList.copyOf(result.path("violations")))
        .hasSize(5)
        .allMatch(count -> count.asLong() == 0);
    assertThat(ImmutableList.copyOf(result.path("promises")))
        .hasSize(5)
        .allMatch(
            promise -> promise.path("kept").asBoolean() && promise.path("cases").asLong() > 0);
  }

  JsonNode pmesh(String... args) {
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
