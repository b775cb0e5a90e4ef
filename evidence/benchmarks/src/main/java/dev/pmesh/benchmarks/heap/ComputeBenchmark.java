package dev.pmesh.benchmarks.heap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.pmesh.agent.AgentJar;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.weaver.heap.OneLabel;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Prints what {@link Computations} cost in a request, over the same with no agent. Each side has a
 * JVM of its own, and they take turns. A time is the thread's CPU with the collector's pauses, in
 * the best of several rounds.
 */
public final class ComputeBenchmark {
  private static final int ROUNDS = 6;
  private static final long ROUND_NANOS = 200_000_000;
  private static final String RESULT = "result ";

  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        ranker: {kind: service, carrier: true}
      sources:
        home: []
        rank: [religion]
      """;

  private enum Side {
    NO_AGENT,
    PUBLIC,
    LABELLED,
    /** The shared data was made in a labelled request too. */
    LABELLED_DATA,
    /** Each request is of a new member, so no two have the same label. */
    CONSENT,
    ONE_LABEL
  }

  private record Result(long checksum, double nanos) {}

  private final Side side;
  private final @Nullable Enforcer enforcer;
  private long members;

  private ComputeBenchmark(Side side) {
    this.side = side;
    String consent = side == Side.CONSENT ? "consent: {ads: opt_out}\n" : "";
    String policy =
        side == Side.ONE_LABEL ? POLICY.replace("true}", "true, one_label: true}") : POLICY;
    this.enforcer =
        side == Side.NO_AGENT ? null : TestMesh.start(policy + consent).enforcer("ranker");
    if (enforcer != null) {
      OneLabel.follow(enforcer.gate());
    }
  }

  /** With no argument, it runs each side. */
  public static void main(String[] args) throws IOException, InterruptedException {
    if (args.length > 0) {
      new ComputeBenchmark(Side.valueOf(args[0])).measure();
      System.exit(0);
    }
    Map<String, Result> plain = run(Side.NO_AGENT);
    System.out.printf("%-14s", "");
    plain.keySet().forEach(name -> System.out.printf("%8s", name));
    System.out.printf("%8s%n%-14s", "mean", "microseconds");
    plain.values().forEach(result -> System.out.printf("%8.1f", result.nanos / 1000));
    System.out.println();
    for (Side side : Side.values()) {
      if (side != Side.NO_AGENT) {
        print(side, run(side), plain);
      }
    }
  }

  private static void print(Side side, Map<String, Result> results, Map<String, Result> plain) {
    double logs = 0;
    System.out.printf("%-14s", side);
    for (Map.Entry<String, Result> each : results.entrySet()) {
      Result base = requireNonNull(plain.get(each.getKey()));
      if (base.checksum != each.getValue().checksum) {
        throw new IllegalStateException(each.getKey() + " gave another answer as " + side);
      }
      double ratio = each.getValue().nanos / base.nanos;
      logs += Math.log(ratio);
      System.out.printf("%8.2f", ratio);
    }
    System.out.printf("%8.2f%n", Math.exp(logs / results.size()));
  }

  private static Map<String, Result> run(Side side) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-XX:+UseSerialGC", "-Xms512m", "-Xmx1g"));
    if (side != Side.NO_AGENT) {
      command.add(AgentJar.option());
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(ComputeBenchmark.class.getName(), side.name()));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(side + " failed: " + output);
    }
    Map<String, Result> results = new TreeMap<>();
    for (String line : output.lines().filter(each -> each.startsWith(RESULT)).toList()) {
      List<String> words = Splitter.on(' ').splitToList(line);
      results.put(
          words.get(1), new Result(Long.parseLong(words.get(2)), Double.parseDouble(words.get(3))));
    }
    return results;
  }

  private void measure() {
    Computations computations;
    try (Scope task = side == Side.LABELLED_DATA ? task() : null;
        Scope loading = side == Side.LABELLED_DATA ? enter() : null) {
      computations = new Computations();
    }
    List<String> lines = new ArrayList<>();
    try (Scope task = enforcer == null ? null : task()) {
      computations.all().forEach((name, work) -> lines.add(RESULT + name + " " + measure(work)));
    }
    lines.forEach(System.out::println);
  }

  /** What it gains in no zone ends with it, so that the thread may print. */
  private static Scope task() {
    return Custody.NONE.resume(Custody.Tenure.CALLBACK);
  }

  private String measure(IntToLongFunction work) {
    long checksum = request(work, 1) + request(work, 2);
    double best = Double.MAX_VALUE;
    for (int round = 0; round < ROUNDS; round++) {
      long start = spent();
      int requests = 0;
      do {
        for (int i = 0; i < 20; i++) {
          request(work, requests++);
        }
      } while (spent() - start < ROUND_NANOS);
      best = Math.min(best, (double) (spent() - start) / requests);
    }
    return checksum + " " + best;
  }

  private static long spent() {
    long paused = 0;
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      paused += collector.getCollectionTime();
    }
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() + 1_000_000 * paused;
  }

  private long request(IntToLongFunction work, int number) {
    try (Scope request = enter()) {
      return work.applyAsLong(number);
    }
  }

  private @Nullable Scope enter() {
    if (enforcer == null) {
      return null;
    }
    return side == Side.CONSENT
        ? enforcer.enter("rank", enforcer.consent().of(members++))
        : enforcer.enter(side == Side.PUBLIC ? "home" : "rank");
  }
}
