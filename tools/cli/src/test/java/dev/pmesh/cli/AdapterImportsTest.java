package dev.pmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds adapters to the public interface, so that no rule gets a second home in one of them. */
class AdapterImportsTest {
  private static final Path ROOT = Path.of(System.getProperty("pmesh.root"));

  private static final List<String> ADAPTERS =
      List.of(
          "adapters/exits",
          "adapters/grpc",
          "adapters/http",
          "adapters/kafka",
          "adapters/redis",
          "adapters/s3",
          "adapters/webflux",
          "servers/sidecar",
          "trino/plugin",
          "examples/adapter");

  /** A verdict of its own, or a check that goes past the boundary. */
  private static final Pattern RULES =
      Pattern.compile(
          "dev\\.pmesh\\.(enforcer\\.(Gate|Target|Transfer|Origin|Term)|policy\\.Verdict)\\b"
              + "|[.:]gate\\b|\\.letsThrough\\(|\\.destination\\([^;]*\\)\\s*\\.check\\(");

  private static final Pattern INTERNAL =
      Pattern.compile("dev\\.pmesh\\.(enforcer|policy|protocol)\\.internal\\.[\\w.]+");

  /** Only a hook, which the agent weaves into a library, may use the agent's own classes. */
  private static final Pattern AGENT =
      Pattern.compile("dev\\.pmesh\\.(weaver\\.[\\w.]+|enforcer\\.(Custody|Strand|Level)\\b)");

  private static final String HOOK = "implements Weaving";

  /** What still has more than the interface, and why. This list may only shrink. */
  private static final Map<String, String> EXEMPT =
      Map.of(
          "/http/SessionLabels.java", "it holds the labels of Tomcat's hooks",
          "/kafka/admin/", "the admin's commands, which move no record",
          "/kafka/internal/call/", "it waits for a handler's tasks, of which the agent tells it",
          "/sidecar/program/Intake.java", "it is the enforcer's memory of a program",
          "/sidecar/program/Past.java", "it keeps that memory in the roots",
          "/sidecar/program/Program.java", "it raises the process's label by that memory");

  @Test
  void adaptersUseOnlyThePublicInterface() throws IOException {
    assertThat(findings())
        .allMatch(finding -> EXEMPT.keySet().stream().anyMatch(finding::contains));
  }

  @Test
  void eachExemptionIsStillNeeded() throws IOException {
    List<String> findings = findings();
    assertThat(EXEMPT.keySet()).allMatch(path -> findings.stream().anyMatch(f -> f.contains(path)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "import dev.pmesh.policy.Verdict;",
        "enforcer.gate().send(target);",
        "policy.destination(name).check(label)",
        "import static dev.pmesh.protocol.internal.link.EventLoops.group;",
        "dev.pmesh.weaver.tracing.Arrivals.label(null);",
        "class Hook implements Weaving { dev.pmesh.enforcer.Gate own; }"
      })
  void theSearchFinds(String source) {
    assertThat(findings(source)).isNotEmpty();
  }

  @Test
  void theManualsSampleIsTheOneThatIsCompiled() throws IOException {
    Path sample = Path.of("examples/adapter/src/main/java/dev/pmesh/examples/adapter");
    String compiled = Files.readString(ROOT.resolve(sample).resolve("GuardedCache.java"));
    assertThat(
            Pattern.compile("(?s)```java\n(.*?)```")
                .matcher(Files.readString(ROOT.resolve("docs/adapters.md")))
                .results()
                .map(block -> block.group(1)))
        .isNotEmpty()
        .allSatisfy(shown -> assertThat(compiled).containsIgnoringWhitespaces(shown));
  }

  private static List<String> findings() throws IOException {
    List<String> found = new ArrayList<>();
    for (String adapter : ADAPTERS) {
      try (Stream<Path> all = Files.walk(ROOT.resolve(adapter).resolve("src/main/java"))) {
        for (Path file : all.filter(Files::isRegularFile).toList()) {
          findings(Files.readString(file))
              .forEach(use -> found.add(ROOT.relativize(file) + ": " + use));
        }
      }
    }
    return found;
  }

  private static List<String> findings(String source) {
    return Stream.of(RULES, INTERNAL, AGENT)
        .filter(banned -> !(banned.equals(AGENT) && source.contains(HOOK)))
        .flatMap(banned -> banned.matcher(source).results())
        .map(MatchResult::group)
        .toList();
  }
}
