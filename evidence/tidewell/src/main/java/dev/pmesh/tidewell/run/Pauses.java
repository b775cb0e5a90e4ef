package dev.pmesh.tidewell.run;

import dev.pmesh.tidewell.meter.Meter;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunFolder;
import dev.pmesh.tidewell.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The pauses of the instances' collectors, from the JVMs' own logs. */
final class Pauses {
  /** Each start of an instance writes a log of its own into its folder. */
  static final String OPTION = "-Xlog:gc:file=gc-%p.txt:timemillis:filecount=0";

  private static final Pattern PAUSE =
      Pattern.compile("(?m)^\\[(\\d+)ms] .* Pause .* (\\d+)[.,](\\d{3})ms$");

  private Pauses() {}

  static Readings read(RunFolder folder, Workload workload, Plan plan, long start)
      throws IOException {
    Meter meter = new Meter(workload, false);
    for (Plan.Instance instance : plan.instances()) {
      if (instance.host() == plan.host()) {
        try (var logs = Files.newDirectoryStream(folder.process(instance.name()), "gc-*.txt")) {
          for (Path log : logs) {
            for (Matcher pause = PAUSE.matcher(Files.readString(log)); pause.find(); ) {
              double second = (Long.parseLong(pause.group(1)) * 1000 - start) / 1e6;
              if (second < workload.duration()) {
                meter.time(second, Wait.PAUSE, Long.parseLong(pause.group(2) + pause.group(3)));
              }
            }
          }
        }
      }
    }
    return meter.readings();
  }
}
