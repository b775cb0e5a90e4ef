package dev.pmesh.benchmarks.checker;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.checker.Count;
import dev.pmesh.checker.Evidence;
import dev.pmesh.checker.Findings;
import dev.pmesh.checker.History;
import dev.pmesh.checker.HistoryWriter;
import dev.pmesh.checker.Judge;
import dev.pmesh.checker.Provenance;
import dev.pmesh.checker.Rulebook;
import dev.pmesh.checker.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Prints what it costs to record ten million deliveries, and to judge them. */
public final class CheckerSpeed {
  private static final int DELIVERIES = 10_000_000;

  private CheckerSpeed() {}

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory("history");
    try {
      record(folder);
      judge(folder);
    } finally {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** One delivery in a thousand is forbidden. */
  private static void record(Path folder) throws IOException {
    History history = HistoryWriter.create(folder, "service");
    Provenance allowed = Provenance.of(1, 2);
    Provenance forbidden = Provenance.of(0, 1, 2);
    long start = System.nanoTime();
    for (long i = 0; i < DELIVERIES; i++) {
      history.delivered(
          "ads", i % 1_000 == 0 ? forbidden : allowed, 50 * i, 50 * i + 20, "0123456789abcdef");
    }
    long elapsed = System.nanoTime() - start;
    try (Stream<Path> files = Files.list(folder)) {
      long bytes = Files.size(files.findFirst().orElseThrow());
      System.out.printf(
          "recorded: %d ns and %d bytes each%n", elapsed / DELIVERIES, bytes / DELIVERIES);
    }
  }

  private static void judge(Path folder) throws IOException {
    var rules =
        new Rulebook(
            List.of("religion", "clicks", "city"),
            Map.of("clicks", List.of("ads"), "city", List.of("ads")),
            Map.of("ads", "ads"),
            Set.of(),
            Map.of());
    long start = System.nanoTime();
    Findings findings =
        Judge.judge(folder, new Timeline(rules, List.of(), Duration.ZERO), Evidence.NONE);
    if (findings.count(Count.FORBIDDEN) != DELIVERIES / 1_000) {
      throw new IllegalStateException("the judge found " + findings.counts());
    }
    System.out.printf("judged: %.1f s%n", (System.nanoTime() - start) / 1e9);
  }
}
