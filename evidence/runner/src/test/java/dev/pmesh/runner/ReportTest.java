package dev.pmesh.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReportTest {
  @TempDir Path root;
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final Report report = new Report(new PrintStream(printed, true, UTF_8));

  private Outcome run(String script, boolean faults) throws Exception {
    return new Machine(root, Map.of())
        .run(
            new Job("job", Job.results(root, "job"), List.of("sh", "-c", script)),
            faults,
            List.of());
  }

  private Outcome runWithTest(String verdict) throws Exception {
    String xml =
        "<testsuite><testcase classname='A' name='b'>" + verdict + "</testcase></testsuite>";
    return run("echo \"" + xml + "\" >TEST-junit-jupiter.xml", false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobThatDiesFailsTheRunThoughAnEarlierOneLeftAGoodReport(boolean faults) throws Exception {
    assertThat(report.close(List.of(runWithTest("")), true)).isTrue();

    Outcome died = run("echo last words; kill -9 $$", faults);
    report.ended(died);

    assertThat(report.close(List.of(died), true)).isFalse();
    assertThat(printed.toString(UTF_8))
        .contains("last words")
        .endsWith("0 passed, 1 failed, 0 skipped\n");
  }

  @Test
  void aSkipCountsOnlyIfNoOtherRunHadTheTest() throws Exception {
    Outcome skipped = runWithTest("<skipped/>");

    assertThat(report.close(List.of(skipped), true)).isFalse();
    assertThat(report.close(List.of(skipped), false)).isTrue();
    assertThat(report.close(List.of(skipped, runWithTest("")), true)).isTrue();
  }
}
