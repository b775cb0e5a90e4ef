package dev.pmesh.exits;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.testkit.contract.GuardedProcess;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Judges {@link CarelessLogger} from outside, by all that it prints. */
@Timeout(120)
class UnguardedLogsTest {
  @TempDir Path dir;

  private String outputWithLogFor(String purpose) throws Exception {
    Process child =
        GuardedProcess.jvm(CarelessLogger.class, purpose, dir.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(child.waitFor()).as(output).isZero();
    assertThat(output)
        .contains("start-up 2", "crash-report readable")
        .contains(
            Stream.of(
                    "public-out",
                    "public-logback",
                    "public-queued",
                    "public-log4j",
                    "public-jul",
                    "next-logback",
                    "next-log4j")
                .map(way -> way + " home")
                .toList())
        .as("an exception that left its zone")
        .doesNotContain("escaped " + FAITH);
    return output;
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "ads"})
  void aLogThatMayNotHaveTheFaithGetsAllElse(String purpose) throws Exception {
    assertThat(outputWithLogFor(purpose))
        .doesNotContainIgnoringCase(FAITH)
        .contains(
            "(message withheld) [no zone",
            "(message withheld) [request",
            "pmesh why",
            "the sink is log:app")
        .as("what a secret may have chosen")
        .doesNotContain(
            "logback {}",
            "log4j {} [",
            "jul {0}",
            "NumberFormatException",
            "IllegalArgumentException");
  }

  @Test
  void aLogThatMayHaveTheFaithGetsItFromAllThatWriteAtOnce() throws Exception {
    assertThat(outputWithLogFor("matchmaking"))
        .contains(
            Stream.of(
                    "out",
                    "err",
                    "buffered",
                    "logback",
                    "guarded",
                    "log4j",
                    "log4j-builder",
                    "jul",
                    "trace",
                    "mdc",
                    "context",
                    "uncaught",
                    "thread",
                    "after-out",
                    "after-err",
                    "after-logback",
                    "after-log4j",
                    "after-jul",
                    "taken")
                .map(way -> way + " " + FAITH)
                .toList())
        .doesNotContain("queued " + FAITH)
        .contains(
            "could write after a tightening",
            "NumberFormatException",
            "Integer.parseInt",
            "next-guarded");
  }
}
