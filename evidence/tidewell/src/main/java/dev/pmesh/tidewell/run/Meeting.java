package dev.pmesh.tidewell.run;

import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.RunClock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The files through which runs on one machine agree on their second 0.
 *
 * @param own where this run writes the earliest start that suits it
 * @param all where each of them does
 */
record Meeting(String own, List<String> all) {
  private static final double PATIENCE_SECONDS = 600;

  /** Waits for the other runs, and gives the latest of the starts. */
  long agree(long earliest, RunClock clock) {
    Json.write(Path.of(own), earliest);
    long limit = clock.micros() + RunClock.micros(PATIENCE_SECONDS);
    while (!all.stream().map(Path::of).allMatch(Files::exists)) {
      if (clock.micros() > limit) {
        throw new IllegalStateException("another side did not get ready");
      }
      clock.sleep(0.05);
    }
    return all.stream().mapToLong(file -> Json.read(Path.of(file), Long.class)).max().orElseThrow();
  }
}
