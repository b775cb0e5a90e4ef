package dev.pmesh.benchmarks.policy;

import dev.pmesh.cli.Main;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Seal;
import dev.pmesh.enforcer.Target;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Prints the sizes and one-off times that JMH does not measure. */
public final class Footprint {
  private static final int RUNS = 5;

  private Footprint() {}

  public static void main(String[] args) throws Exception {
    String text = Scenario.policy();
    Policy policy = Policy.EMPTY.next(text);
    labelSizes(policy);
    policySizes(policy, text);
    commands(text);
    enforcerHeap(text);
  }

  private static void labelSizes(Policy policy) {
    var random = new SplittableRandom(5);
    for (int categories : new int[] {0, 1, 5, 40, 260, 1_350}) {
      IntSummaryStatistics sizes =
          IntStream.range(0, 1_000)
              .map(i -> Seal.seal(policy.label(Scenario.allowed(random, categories))).length)
              .summaryStatistics();
      System.out.printf(
          "label of %d categories, with checksum: %d to %d bytes%n",
          categories, sizes.getMin(), sizes.getMax());
    }
  }

  private static void policySizes(Policy policy, String text) {
    Policy tighter =
        policy.next(
            text.replace(
                ".field7: {owner: team7, allow: [ads, ", ".field7: {owner: team7, allow: ["));
    byte[] delta = tighter.deltaFrom(policy);
    long start = System.nanoTime();
    Policy applied = policy.applyDelta(delta);
    Verdict verdict =
        applied.destination(Scenario.RECEIVER).check(applied.label(List.of(Scenario.category(7))));
    long elapsed = System.nanoTime() - start;
    Scenario.require(verdict == Verdict.BLOCK);
    System.out.printf(
        "policy: %d bytes of text, %d encoded; one rule: %d bytes, applied and compiled in %.1f ms%n",
        text.length(), policy.encode().length, delta.length, elapsed / 1e6);
  }

  private static void commands(String text) throws IOException, InterruptedException {
    Path file = Files.writeString(Files.createTempFile("policy", ".yaml"), text);
    try {
      time("", "valid", "policy", "lint", file.toString());
      time(
          "{\"inputs\": [{\"categories\": [\"member.field1\"]}], \"to\": \"ads\"}\n",
          "allow",
          "check",
          "--policy",
          file.toString());
    } finally {
      Files.delete(file);
    }
  }

  /** Times a command from the start of its JVM. */
  private static void time(String input, String expected, String... arguments)
      throws IOException, InterruptedException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command =
        new ArrayList<>(
            List.of(
                java,
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
    command.addAll(List.of(arguments));
    long[] millis = new long[RUNS];
    for (int run = 0; run < RUNS; run++) {
      long start = System.nanoTime();
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      try (OutputStream in = process.getOutputStream()) {
        in.write(input.getBytes(StandardCharsets.UTF_8));
      }
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      Scenario.require(process.waitFor() == 0 && output.contains(expected));
      millis[run] = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
    }
    Arrays.sort(millis);
    System.out.printf("pmesh %s %s: %s ms%n", arguments[0], arguments[1], Arrays.toString(millis));
  }

  /** The figure includes the policy and the scripted control plane, which share this JVM. */
  private static void enforcerHeap(String text) {
    long before = liveBytes();
    try (TestMesh mesh = TestMesh.start(text, Duration.ofMinutes(1))) {
      Gate gate = mesh.enforcer(Scenario.SENDER).gate();
      Target target = gate.target(Scenario.RECEIVER);
      List<Label> singles = Scenario.permittedNames().stream().map(mesh::label).toList();
      long idle = liveBytes();
      for (int n = 0; n < 10_000_000; n++) {
        // Three digits in base 450, each from its own third of the categories: no label repeats.
        Label label =
            singles
                .get(n % 450)
                .join(singles.get(450 + n / 450 % 450))
                .join(singles.get(900 + n / 450 / 450));
        Scenario.require(
            gate.tryCheck(Label.decode(label.encode()), target, Scenario.SENDER, "") == null);
      }
      System.out.printf(
          "enforcer heap: %.1f MB at rest, %.1f MB after 10M distinct labels%n",
          (idle - before) / 1e6, (liveBytes() - before) / 1e6);
    }
  }

  static long liveBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
