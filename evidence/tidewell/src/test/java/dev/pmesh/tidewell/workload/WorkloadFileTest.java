package dev.pmesh.tidewell.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.pmesh.tidewell.Workloads;
import dev.pmesh.tidewell.traffic.Population;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadFileTest {
  @TempDir Path dir;

  @Test
  void scaleChangesSizesAndSecondsChangesTimes() {
    Workload half =
        WorkloadFile.read(Workloads.file("evening-peak"), new Shaping(0.5, 30, true, false));

    assertThat(half.services().get("gateway").instances()).isEqualTo(2);
    assertThat(half.services().get("geo").instances()).isEqualTo(1);
    assertThat(half.topics().get("telemetry").partitions()).isEqualTo(3);
    assertThat(half.members().count()).isEqualTo(1_000_000);
    assertThat(half.warehouse().rows()).isEqualTo(1000);
    assertThat(half.windows().get("steady")).isEqualTo(new Workload.Span(5, 25));
    assertThat(half.members().hot().get(0).moveEvery()).isEqualTo(6);
    assertThat(half.timeline()).extracting(Event::at).containsExactly(11.0, 17.0, 23.0);
  }

  @Test
  void leavingOutFaultsKeepsThePolicyChanges() {
    Workload calm = WorkloadFile.read(Workloads.file("demo"), new Shaping(1, 0, false, false));

    assertThat(calm.timeline()).hasSize(3).allMatch(Event.Change.class::isInstance);
  }

  @Test
  void aByteOrderMarkAndWindowsLineEndsChangeNothing() throws IOException {
    String text = Files.readString(Workloads.file("demo"));
    Path file = Files.writeString(dir.resolve("w.json"), "\uFEFF" + text.replace("\n", "\r\n\r\n"));

    assertThat(WorkloadFile.read(file, Shaping.NONE)).isEqualTo(Workloads.read("demo"));
  }

  @Test
  void aTableMayHaveTheNameOfAService() throws IOException {
    Workload workload = WorkloadFile.read(demoWith("\"beliefs\"", "\"matcher\""), Shaping.NONE);

    assertThat(workload.tables()).containsKey("matcher_table");
    assertThat(workload.steps())
        .filteredOn(step -> step.op() == Step.Op.READ)
        .extracting(Step::to)
        .containsExactly("matcher_table", "tastes");
  }

  @Test
  void aFileChangesWhatItNamesOfItsBaseAndKeepsTheRest() throws IOException {
    Files.copy(Workloads.file("demo"), dir.resolve("demo.json"));
    Path file =
        Files.writeString(
            Files.createDirectory(dir.resolve("more")).resolve("w.json"),
            """
        {"base": "../demo.json", "services": {"matcher": {"instances": 4}}, "windows": {"faults": null}, "timeline": []}
        """);

    Workload workload = WorkloadFile.read(file, Shaping.NONE);

    assertThat(workload.services())
        .hasSize(5)
        .containsValue(new Workload.Service("matcher", "matchmaking", 4, 100));
    assertThat(workload.windows()).containsOnlyKeys("steady");
    assertThat(workload.timeline()).isEmpty();
  }

  @Test
  void consentHasSomeWithdrawnAtTheStartAndNeedsItsPurposes() throws IOException {
    Shaping consent = new Shaping(1, 0, true, false, true);
    Workload workload = WorkloadFile.read(Workloads.file("demo"), consent);
    Population population = new Population(workload);

    assertThat(workload.needingConsent()).containsExactly("ads", "training");
    assertThat(Stream.of("ads", "training", "analytics"))
        .map(p -> IntStream.range(0, 100_000).filter(m -> population.hadWithdrawn(m, p)).count())
        .map(members -> Math.round(members / 1000.0))
        .containsExactly(15L, 10L, 0L);
    Path other = demoWith("\"training\"", "\"learning\"");
    assertThatThrownBy(() -> WorkloadFile.read(other, consent))
        .hasMessageContaining("--consent needs the purposes [ads, training]");
  }

  @Test
  void everyStudyIsAValidWorkload() throws IOException {
    assertThat(MoreFiles.listFiles(Workloads.file("demo").resolveSibling("studies")))
        .isNotEmpty()
        .allSatisfy(file -> assertThat(WorkloadFile.read(file, Shaping.NONE).flows()).isNotEmpty());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "to": "beliefs"         | "to": "belief"         | requests[0].steps[0].steps[0].steps[0].to: unknown table 'belief' (known: beliefs, tastes)
          "op": "par"             | "op": "fork"           | unknown op 'fork'
          "p": 0.3                | "p": 3                 | .p: 3 is outside 0 to 1
          "partitions": 2         | "partitions": "two"    | topics.activity.partitions: expected a number, found "two"
          "duration_s": 30        | "length_s": 30         | duration_s: is missing
          "seed": 11              | "seed": 1, "seed": 2   | :5: not valid JSON: Duplicate field 'seed'
          "role": "policy_leader" | "role": "service:nope" | unknown service 'nope'
          "adds"                  | "ads"                  | a bad policy must name an unknown category or purpose
          "seed": 11              | "base": "w.json"       | base: over 4 files lie under each other
          "seed": 11              | "base": "gone.json"    | gone.json: no such file
          "op": "kill"            | "op": "starve"         | .by: is missing
          "tastes": {             | "ta\\"stes": {         | is not a name
          """)
  void aMistakeIsNamedWithItsPlace(String right, String wrong, String message) throws IOException {
    Path file = demoWith(right, wrong);

    assertThatThrownBy(() -> WorkloadFile.read(file, Shaping.NONE))
        .isInstanceOf(WorkloadException.class)
        .hasMessageStartingWith(file.toString())
        .hasMessageContaining(message);
  }

  private Path demoWith(String old, String replacement) throws IOException {
    String text = Files.readString(Workloads.file("demo"));
    return Files.writeString(dir.resolve("w.json"), text.replace(old, replacement));
  }
}
