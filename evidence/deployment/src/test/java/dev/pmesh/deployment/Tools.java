package dev.pmesh.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;

/** Runs Helm and the other programs that judge the deployment's files. */
final class Tools {
  static final Path ROOT = Path.of(System.getProperty("pmesh.root"));
  static final Path CHART = ROOT.resolve("packaging/helm/pmesh");
  static final Path MONITORING = CHART.resolve("monitoring");
  static final String NAMESPACE = "mesh";

  record Result(int code, String output) {
    String ok() {
      assertThat(code).as(output).isZero();
      return output;
    }
  }

  private Tools() {}

  /** Skips the test if the program is not installed. */
  static Result run(String... command) throws IOException, InterruptedException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":"))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, command[0]))),
        "needs " + command[0]);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.waitFor(), output);
  }

  /** Renders the chart with these values, each as for {@code --set}. */
  static Result template(String... values) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(List.of("helm", "template", "pmesh", CHART.toString(), "-n", NAMESPACE));
    Stream.of(values).forEach(value -> command.add("--set=" + value));
    return run(command.toArray(String[]::new));
  }

  static List<JsonNode> documents(String yaml) {
    ObjectMapper mapper = new ObjectMapper();
    return Streams.stream(new Load(LoadSettings.builder().build()).loadAllFromString(yaml))
        .<JsonNode>map(mapper::valueToTree)
        .toList();
  }

  static JsonNode find(List<JsonNode> objects, String kind, String name) {
    return objects.stream()
        .filter(it -> it.path("kind").asText().equals(kind))
        .filter(it -> it.at("/metadata/name").asText().equals(name))
        .findAny()
        .orElseThrow();
  }
}
