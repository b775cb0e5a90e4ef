package dev.pmesh.cli.policy;

import static dev.pmesh.cli.Pmesh.expect;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cli.JsonLines;
import dev.pmesh.cli.Main;
import dev.pmesh.cli.Pmesh.Run;
import dev.pmesh.policy.Policy;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the commands on the manual's own example, so that it stays true. */
class OfflineCommandsTest {

  @TempDir Path folder;

  private static String manual() throws IOException {
    return Files.readString(Path.of(System.getProperty("pmesh.root"), "docs", "policy.md"));
  }

  private static String example() throws IOException {
    return manual().split("```(yaml)?\n", -1)[1];
  }

  private String file(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "policy", ".yaml"), text).toString();
  }

  private static List<String> check(String lines) throws IOException {
    var out = new StringWriter();
    var in = new ByteArrayInputStream(lines.getBytes(StandardCharsets.UTF_8));
    JsonLines.answer(
        in, new PrintWriter(out), new FlowQuestions(Policy.EMPTY.next(example()))::answer);
    return out.toString().lines().toList();
  }

  @Test
  void checkAnswersAsTheManualSays() throws IOException {
    String questions =
        manual()
            .lines()
            .filter(line -> line.startsWith("{\"inputs"))
            .collect(Collectors.joining("\r\n"));
    assertThat(check("\uFEFF" + questions))
        .hasSize(2)
        .isEqualTo(manual().lines().filter(line -> line.startsWith("{\"verdict")).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "nonsense",
        "[]",
        "{'inputs': [], 'to': 'gateway'}",
        "{'inputs': [null], 'to': 'gateway'}",
        "{'inputs': [{}], 'to': 'gateway'}",
        "{'inputs': [{'categories': []}]}",
        "{'inputs': [{'categories': ['Profile']}], 'to': 'gateway'}",
        "{'inputs': [{'categories': [], 'purposes': ['adds']}], 'to': 'gateway'}",
        "{'inputs': [{'categories': [], 'purpose': []}], 'to': 'geo'}",
        "{'inputs': [{'categories': ['profile.religion'], 'categories': []}], 'to': 'geo'}",
        "{'inputs': [{'categories': []}], 'to': 'geo'} {}",
        "{'inputs': [{'categories': []}], 'declassify': {'name': 'blur', 'by': 'geo'}, 'to': 'geo'}",
        "{'inputs': [{'categories': []}], 'declassify': {'name': 'coarsen', 'by': 'ranker'}, 'to': 'geo'}"
      })
  void aBadLineIsBlockedAndTheNextIsAnswered(String line) throws IOException {
    List<String> answers =
        check((line + "\n{'inputs': [{'categories': []}], 'to': 'geo'}\n").replace('\'', '"'));
    assertThat(answers).hasSize(2);
    assertThat(answers.get(0)).startsWith("{\"verdict\":\"block\",\"label\":null,\"reason\":");
    assertThat(answers.get(1)).isEqualTo("{\"verdict\":\"allow\",\"label\":{\"categories\":[]}}");
  }

  @Test
  void lintNamesFileLineAndCause() throws IOException {
    expect(0, "policy", "lint", file(example()));
    String bad = file(example().replace("allow: [matchmaking]", "allow: [matchmakng]"));
    Run run = expect(1, "policy", "lint", bad);
    assertThat(run.err())
        .startsWith(bad + ":5: unknown purpose 'matchmakng'; the nearest known is 'matchmaking'");
    assertThat(expect(1, "policy", "lint", "--json", bad).out())
        .contains("\"valid\":false", "\"line\":5");
    assertThat(expect(1, "check", "--policy", bad).err()).contains(bad + ":5: ");
  }

  @Test
  void aFileThatCannotBeAPolicyIsNamed() throws IOException {
    Path latin =
        Files.write(
            folder.resolve("latin.yaml"), "caf\u00e9".getBytes(StandardCharsets.ISO_8859_1));
    assertThat(expect(1, "policy", "diff", file(example()), "--from", "" + latin).err())
        .contains(latin + ": is not UTF-8");
    assertThat(expect(1, "policy", "lint", "/dev/zero").err()).contains("is larger than");
    assertThat(expect(1, "sql", "explain", "--schema", "" + folder).err())
        .contains(folder + ": is a folder");
  }

  @Test
  void aResultThatCannotBeWrittenIsAFailure() throws IOException {
    var err = new StringWriter();
    try (var full = new PrintWriter("/dev/full", StandardCharsets.UTF_8)) {
      assertThat(
              Main.commandLine()
                  .setOut(full)
                  .setErr(new PrintWriter(err))
                  .execute("policy", "where", "profile", "--policy", file(example())))
          .isOne();
    }
    assertThat(err.toString()).contains("cut short");
  }

  @Test
  void aBadOptionIsRefusedBeforeAnyNodeIsAsked() {
    assertThat(expect(1, "audit", "flows", "--since=1h", "--until=6h").err())
        .contains("must be before");
    assertThat(expect(2, "audit", "--since=+999999999-01-01").err()).contains("not a time");
    assertThat(expect(1, "query", "serve", "--connections=0").err()).contains("at least 1");
    assertThat(expect(1, "cert", "service", "", "" + folder).err()).contains("NAME is empty");
  }

  @Test
  void diffShowsFlowsAndApprovals() throws IOException {
    String looser =
        file(example().replace("allow: [product, matchmaking]", "allow: [analytics, matchmaking]"));
    assertThat(expect(0, "policy", "diff", looser, "--from", file(example())).out())
        .containsSubsequence(
            "Flows gained:",
            "location.precise -> analytics-log",
            "Flows lost:",
            "location.precise -> geo",
            "Approvals needed:",
            "geo: ");
    assertThat(expect(0, "policy", "diff", looser, "--from", looser, "--json").out())
        .contains("\"gained\":[]");
  }

  @Test
  void whereListsDestinations() throws IOException {
    String policy = file(example());
    assertThat(expect(0, "policy", "where", "profile.religion", "--policy", policy).out())
        .contains("ranker (service, for matchmaking.ranking)", "Once declassified: none")
        .doesNotContain("ads_*");
    assertThat(expect(0, "policy", "where", "location.precise", "--policy", policy).out())
        .contains("ads_* (table, for ads.targeting) through coarsen");
    expect(1, "policy", "where", "religion", "--policy", policy);
    expect(2, "policy", "where", "profile", "--policy", policy, "--at", "1h");
  }

  @Test
  void checkBlocksWhatACompactedTopicsSourceDoesNotCover() throws IOException {
    String text =
        example()
            .replace(
                "destinations:\n",
                "destinations:\n  latest: {kind: topic, carrier: true, compacted: true}\n")
            .replace("sources:\n", "sources:\n  latest: [profile]\n");
    var questions = new FlowQuestions(Policy.EMPTY.next(text));
    assertThat(List.of("profile", "profile.religion"))
        .map("{\"inputs\": [{\"categories\": [\"%s\"]}], \"to\": \"latest\"}"::formatted)
        .map(
            line -> questions.answer(line.getBytes(StandardCharsets.UTF_8)).get("verdict").asText())
        .containsExactly("allow", "block");
  }

  @Test
  void everyCommandThatAsksTheControlPlaneTakesATimeout() throws IOException {
    String policy = file(example());
    expect(0, "policy", "diff", policy, "--from", policy, "--timeout", "30");
    for (String command : List.of("policy where", "audit", "audit flows", "audit export", "why")) {
      assertThat(expect(0, (command + " --help").split(" ")).out()).contains("--timeout");
    }
  }
}
