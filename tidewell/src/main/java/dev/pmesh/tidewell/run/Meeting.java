package dev.pmesh.tidewell.run;

import dev.pmesh.tidewell.plan.Json;
import dev.pmesh.tidewell.plan.RunClock;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The files through which two runs on one machine agree on their second 0.
 *
 * @param own where this run writes the earliest start that suits it
 * @param other where the other one does
 */
record Meeting(String own, String other) {
  private static final double PATIENCE_SECONDS = 600;

  /** Waits for the other run, and gives the later of the two starts. */
  long agree(long earliest, RunClock clock) {
    Json.write(Path.of(own), earliest);
    long limit = clock.micros() + RunClock.micros(PATIENCE_SECONDS);
    while (!Files.exists(Path.of(other))) {
      if (clock.micros() > limit) {
        throw new IllegalStateException("the other side did not get ready");
      }
      clock.sleep(0.05);
    }
    return Math.max(earliest, Json.read(Path.of(other), Long.class));
  }
}
