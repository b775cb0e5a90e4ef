package dev.pmesh.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** What each job is expected to take, and which jobs have faults and deadlines. */
record Costs(Map<String, Cost> measured, Pattern faults, Pattern underLoad, Pattern patient) {
  /** Wall time, and the mean number of busy cores. */
  record Cost(double seconds, double cores) {}

  private static final String FILE = ".ci/costs.tsv";
  private static final String HEADING = "# Job, seconds, busy cores. ./test --measure writes this.";

  /** Shorter jobs are not listed. They mostly start a JVM. */
  private static final Cost SHORT = new Cost(10, 1.4);

  /** Nodes start in bursts, so a run with faults gets this many times its mean. */
  private static final double HEADROOM = 1.25;

  static Costs read(Path root) throws IOException {
    Map<String, Cost> measured = new TreeMap<>();
    for (String line : lines(root.resolve(FILE))) {
      String[] fields = line.split("\t", -1);
      measured.put(
          fields[0], new Cost(Double.parseDouble(fields[1]), Double.parseDouble(fields[2])));
    }
    return new Costs(
        measured,
        anyOf(root.resolve(".ci/faults")),
        anyOf(root.resolve(".ci/faults-under-load")),
        anyOf(root.resolve(".ci/no-deadlines")));
  }

  private static Pattern anyOf(Path file) throws IOException {
    return Pattern.compile(String.join("|", lines(file)));
  }

  private static List<String> lines(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(l -> !l.isBlank() && !l.startsWith("#"))
        .toList();
  }

  static void write(Path root, List<Outcome> outcomes) throws IOException {
    List<String> lines = new ArrayList<>(List.of(HEADING));
    outcomes.stream()
        .filter(outcome -> outcome.cost().seconds() > SHORT.seconds())
        .map(
            o ->
                String.format(
                    Locale.ROOT, "%s\t%.0f\t%.1f", o.name(), o.cost().seconds(), o.cost().cores()))
        .sorted()
        .forEach(lines::add);
    Files.write(root.resolve(FILE), lines);
  }

  double seconds(Job job) {
    return measured.getOrDefault(job.name(), SHORT).seconds();
  }

  /** The cores that are set aside for a job while it runs. */
  double budget(Job job) {
    double mean = Math.max(0.5, measured.getOrDefault(job.name(), SHORT).cores());
    return hasFaults(job) ? mean * HEADROOM : mean;
  }

  boolean hasTimetable(Job job) {
    return underLoad.matcher(job.name()).find();
  }

  boolean hasNoDeadline(Job job) {
    return patient.matcher(job.name()).find();
  }

  boolean hasFaults(Job job) {
    return faults.matcher(job.name()).find();
  }
}
