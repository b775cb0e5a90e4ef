package dev.pmesh.runner;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Runs jobs so that they cannot disturb those with faults. Under root, those have a network of
 * their own, in which nobody else can take or call a dead node's port.
 */
final class Machine {
  private static final int LIMIT_MINUTES = 30;

  /** The shell's count includes the children that a job has waited for. */
  private static final String TIMED = "TIMEFORMAT='%0U\n%0S'; { time \"$@\" 2>&1; } 2>\"$0\"";

  private static final List<String> OWN_NETWORK =
      List.of("unshare", "--net", "sh", "-c", "ip link set lo up && exec \"$@\"", "-");

  /** A killed PostgreSQL leaves a System V segment, and none starts once a machine has 4,096. */
  private static final List<String> OWN_SEGMENTS = List.of("unshare", "--ipc");

  private final Path root;
  private final Map<String, String> environment;
  private final List<String> ownNetwork;
  private final List<String> ownSegments;

  Machine(Path root, Map<String, String> environment) throws IOException, InterruptedException {
    this.environment = environment;
    this.root = root;
    ownNetwork = ifAllowed(OWN_NETWORK);
    ownSegments = ifAllowed(OWN_SEGMENTS);
  }

  private static List<String> ifAllowed(List<String> prefix)
      throws IOException, InterruptedException {
    ProcessBuilder probe = new ProcessBuilder(new ArrayList<>(prefix));
    probe.command().add("true");
    return probe.redirectError(Redirect.DISCARD).start().waitFor() == 0 ? prefix : List.of();
  }

  Outcome run(Job job, boolean faults, List<String> pinning)
      throws IOException, InterruptedException {
    Path results = Files.createDirectories(Job.results(root, job.name()));
    Path log = results.resolve("log");
    Path cpu = results.resolve("cpu");
    Path report = results.resolve("TEST-junit-jupiter.xml");
    Files.deleteIfExists(report);
    List<String> command = new ArrayList<>(List.of("bash", "-c", TIMED, cpu.toString()));
    command.addAll(pinning);
    command.addAll(ownSegments);
    if (faults) {
      command.addAll(ownNetwork);
    }
    command.addAll(job.command());

    long start = System.nanoTime();
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    Process process =
        builder
            .directory(job.folder().toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    process.getOutputStream().close();
    if (!process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)) {
      endDescendants(process.toHandle());
      Files.writeString(
          log, "Ended after " + LIMIT_MINUTES + " minutes\n", StandardOpenOption.APPEND);
    }
    boolean passed = process.waitFor() == 0;
    double seconds = (System.nanoTime() - start) / 1e9;
    Costs.Cost cost = new Costs.Cost(seconds, cpuSeconds(cpu) / seconds);
    return new Outcome(job.name(), passed, cost, log, Outcome.cases(report));
  }

  private static int cpuSeconds(Path file) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.matches("\\d+"))
        .mapToInt(Integer::parseInt)
        .sum();
  }

  static void endDescendants(ProcessHandle process) {
    process.descendants().toList().forEach(ProcessHandle::destroyForcibly);
  }
}
