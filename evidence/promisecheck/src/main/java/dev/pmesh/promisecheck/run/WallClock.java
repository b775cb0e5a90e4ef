package dev.pmesh.promisecheck.run;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.run.Timeline.Step;
import dev.pmesh.stores.Launch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.LongStream;

/** One process's wall clock. It steps back by ten minutes, and then forward to the true time. */
record WallClock(String process, Machine machine) {
  /** Its name in the timeline, where its steps overlap those of the process. */
  static String target(String process) {
    return process + "/clock";
  }

  /** The JVM flag with which a service dates its records by this machine's monotonic clock. */
  static String steadyRecords() {
    // A delay between the two readings only lowers a sample.
    long zero =
        LongStream.range(0, 1000)
            .map(sample -> Event.now() - System.nanoTime() / 1000)
            .max()
            .orElseThrow();
    return "-D" + Event.ZERO + "=" + zero;
  }

  Launch install(Launch launch) {
    set("+0");
    return launch.through(
        List.of(
            "env",
            "LD_PRELOAD=" + machine.options.faketime,
            "FAKETIME_TIMESTAMP_FILE=" + file(),
            "FAKETIME_CACHE_DURATION=1",
            "FAKETIME_DONT_FAKE_MONOTONIC=1",
            // Without this, the JVM's timed waits return at once.
            "FAKETIME_FORCE_MONOTONIC_FIX=0"));
  }

  void live(List<Step> timeline, long start) throws InterruptedException {
    for (Step step : timeline) {
      if (step.target().equals(target(process))) {
        Chores.sleepUntil(start + step.at());
        long began = Event.now();
        set("-600");
        Chores.sleepUntil(began + step.lasts());
        set("+0");
        machine.recorder.note(Kind.FAULT, process, began, step.action().name());
      }
    }
  }

  private Path file() {
    return machine.options.disks().resolve(process + ".clock");
  }

  private void set(String offset) {
    try {
      Path next = Files.writeString(Path.of(file() + ".next"), offset);
      Files.move(next, file(), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
