package dev.pmesh.runner;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.runner.Outcome.Case;
import dev.pmesh.runner.Outcome.Verdict;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What a run prints. */
record Report(PrintStream out) {
  private static final int SLOWEST = 15;
  private static final int LINES = 40;
  private static final String OTHERS_FRAME = "\\s+at (?!dev\\.pmesh).*";

  void ended(Outcome outcome) throws IOException {
    out.printf(
        "%-6s %4.0f s  %s%n",
        outcome.passed() ? "ok" : "FAILED", outcome.cost().seconds(), outcome.name());
    if (outcome.passed()) {
      return;
    }
    List<Case> failed = cases(List.of(outcome), Verdict.FAILED);
    for (Case test : failed) {
      out.println("  " + test.name());
      test.trace()
          .lines()
          .filter(line -> !line.matches(OTHERS_FRAME))
          .limit(LINES)
          .forEach(this::quote);
    }
    if (failed.isEmpty()) {
      List<String> log = new String(Files.readAllBytes(outcome.log()), UTF_8).lines().toList();
      log.stream().skip(Math.max(0, log.size() - LINES)).forEach(this::quote);
    }
    out.println("  Its output is in " + outcome.log());
  }

  private void quote(String line) {
    out.println("    " + line);
  }

  /** Prints the summary, and says whether the run passed. */
  boolean close(List<Outcome> outcomes, boolean skipsFail) {
    out.println("\nThe slowest:");
    outcomes.stream()
        .sorted(Comparator.comparing(outcome -> -outcome.cost().seconds()))
        .limit(SLOWEST)
        .forEach(
            o ->
                out.printf(
                    "%6.0f s %4.1f cores  %s%n", o.cost().seconds(), o.cost().cores(), o.name()));

    List<Case> passed = cases(outcomes, Verdict.PASSED);
    Set<String> skipped = new TreeSet<>();
    cases(outcomes, Verdict.SKIPPED).forEach(test -> skipped.add(test.name()));
    passed.forEach(test -> skipped.remove(test.name()));
    skipped.forEach(name -> out.println("SKIPPED in all its runs: " + name));

    int failed = 0;
    for (Outcome outcome : outcomes) {
      if (!outcome.passed()) {
        out.println("FAILED: " + outcome.name());
        failed += Math.max(1, cases(List.of(outcome), Verdict.FAILED).size());
      }
    }
    out.printf("%d passed, %d failed, %d skipped%n", passed.size(), failed, skipped.size());
    return failed == 0 && (skipped.isEmpty() || !skipsFail);
  }

  private static List<Case> cases(List<Outcome> outcomes, Verdict verdict) {
    return outcomes.stream()
        .flatMap(outcome -> outcome.cases().stream())
        .filter(test -> test.verdict() == verdict)
        .toList();
  }
}
