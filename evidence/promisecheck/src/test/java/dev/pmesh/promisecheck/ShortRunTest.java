package dev.pmesh.promisecheck;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.promisecheck.judge.Judge;
import dev.pmesh.promisecheck.judge.Verdict;
import dev.pmesh.promisecheck.run.Options;
import dev.pmesh.promisecheck.run.Run;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ShortRunTest {
  @Test
  void realProcessesKeepEveryPromiseUnderFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws IOException, InterruptedException {
    Options options =
        CommandLine.populateCommand(
            new Options(),
            "--dir=" + dir,
            "--seed=1",
            // Wardens of their own, frozen while the roots serve, expose an early acknowledgement.
            "--roots=5",
            "--seconds=45",
            "--rate=200",
            "--recovery=45",
            "--settle=10");
    Run.perform(options);
    Verdict verdict = Judge.judge(options.records(), 0);

    assertThat(verdict.violations()).as("%s%n%s", dir, verdict).isEmpty();
    assertThat(verdict.count("faults")).isGreaterThanOrEqualTo(5);
    assertThat(verdict.count("tightenings")).isGreaterThanOrEqualTo(3);
    assertThat(verdict.count("strangers shut out")).isPositive();
    assertThat(verdict.count("outcomes held against the rows")).isPositive();
  }
}
