package dev.pmesh.benchmarks.kafka;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import dev.pmesh.benchmarks.kafka.Consumers.Client;
import dev.pmesh.benchmarks.kafka.Meter.Result;
import dev.pmesh.benchmarks.kafka.Producers.Kind;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Guarded against plain Kafka clients, flat out, on three flushing brokers with mutual TLS. The
 * variants take turns in one process, and plain runs twice to show the noise. Arguments: the number
 * of producers' rounds, that of consumers' rounds, and the sizes of values. Consumers read all that
 * was written. Give it five cores or more: with fewer, slow brokers hide the clients' cost.
 */
public final class KafkaThroughput {
  private static final int CATEGORIES = 60;
  private static final int BYTES_A_RUN = 50_000_000;
  private static final int MAX_RECORDS = 400_000;

  private final Enforcer enforcer;
  private final Brokers brokers;
  private final String bootstrap;
  private final List<Label> labels;

  private KafkaThroughput(TestMesh mesh, Brokers brokers, String bootstrap) {
    this.enforcer = mesh.enforcer("ranker");
    this.brokers = brokers;
    this.bootstrap = bootstrap;
    SplittableRandom random = new SplittableRandom(1);
    this.labels =
        Stream.generate(
                () -> random.ints(3, 0, CATEGORIES).mapToObj(i -> "c" + i).toArray(String[]::new))
            .limit(1000)
            .map(mesh::label)
            .toList();
  }

  public static void main(String[] args) throws IOException {
    Preconditions.checkArgument(args.length >= 3, "usage: WRITE-ROUNDS READ-ROUNDS BYTES...");
    int[] numbers = Stream.of(args).mapToInt(Integer::parseInt).toArray();
    Path dir = Files.createTempDirectory("pmesh-kafka-bench");
    try (TestMesh mesh = TestMesh.start(policy());
        LocalKafka kafka = LocalKafka.start(dir, 3, mesh::credentials);
        Brokers brokers =
            Brokers.connect(mesh.credentials(Role.OPERATOR, "bench"), kafka.bootstrap())) {
      brokers.awaitReady(3, Duration.ofMinutes(3));
      brokers.admitUnguarded(mesh.policy());
      KafkaThroughput bench = new KafkaThroughput(mesh, brokers, kafka.bootstrap());
      IntStream.of(numbers).skip(2).forEach(bytes -> bench.run(bytes, numbers[0], numbers[1]));
    } finally {
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private void run(int bytes, int writeRounds, int readRounds) {
    int records = Math.min(MAX_RECORDS, BYTES_A_RUN / bytes);
    String plain = "bench-" + bytes;
    String again = plain + "-again";
    String padded = plain + "-padded";
    String guarded = plain + "-guarded";
    List<String> topics = List.of(plain, again, padded, guarded);
    brokers.createTopics(Maps.toMap(topics, topic -> 6));

    var write = new Producers(enforcer, bootstrap, labels, Event.values(1024, bytes), records);
    inTurn(
        bytes + " B produce",
        writeRounds,
        ImmutableMap.of(
            "plain", round -> write.produce(Kind.PLAIN, plain, (long) round * records),
            "plain again", round -> write.produce(Kind.PLAIN, again, (long) round * records),
            "padded", round -> write.produce(Kind.PADDED, padded, (long) round * records),
            "guarded", round -> write.produce(Kind.GUARDED, guarded, (long) round * records)));

    Consumers read = new Consumers(enforcer, bootstrap, (writeRounds + 1) * records);
    inTurn(
        bytes + " B empty",
        readRounds,
        ImmutableMap.of(
            "plain", round -> read.empty(Client.PLAIN, plain),
            "plain again", round -> read.empty(Client.PLAIN, again),
            "header unread", round -> read.empty(Client.PLAIN, guarded),
            "by batch", round -> read.empty(Client.BY_BATCH, guarded),
            "by record", round -> read.empty(Client.BY_RECORD, guarded)));
    inTurn(
        bytes + " B JSON",
        readRounds,
        ImmutableMap.of(
            "plain", round -> read.json(Client.PLAIN, plain),
            "by batch", round -> read.json(Client.BY_BATCH, guarded),
            "by record", round -> read.json(Client.BY_RECORD, guarded)));
    Calls.await(brokers.admin().deleteTopics(topics).all());
  }

  /** Runs round 0, which warms up, and then so many more. Compares each variant with the first. */
  private static void inTurn(String work, int rounds, Map<String, IntFunction<Result>> variants) {
    ListMultimap<String, Result> results = MultimapBuilder.hashKeys().arrayListValues().build();
    var order = new ArrayList<>(variants.entrySet());
    String first = order.get(0).getKey();
    for (int round = 0; round <= rounds; round++) {
      Collections.rotate(order, 1);
      for (var variant : order) {
        results.put(variant.getKey(), variant.getValue().apply(round));
      }
    }
    for (String variant : variants.keySet()) {
      report(work + ", " + variant, results.get(variant), results.get(first));
    }
  }

  private static void report(String name, List<Result> all, List<Result> allPlain) {
    List<Result> runs = all.subList(1, all.size());
    List<Result> plain = allPlain.subList(1, allPlain.size());
    List<Double> ratios =
        IntStream.range(0, runs.size())
            .mapToObj(i -> runs.get(i).recordsPerSecond() / plain.get(i).recordsPerSecond())
            .toList();
    System.out.printf(
        "%-32s %,10.0f/s  %.2f of plain (%.2f to %.2f)  %,7.0f ns of client CPU%n",
        name,
        Quantiles.median().compute(runs.stream().map(Result::recordsPerSecond).toList()),
        Quantiles.median().compute(ratios),
        Collections.min(ratios),
        Collections.max(ratios),
        Quantiles.median().compute(runs.stream().map(Result::cpuNanosPerRecord).toList()));
  }

  static String policy() {
    return """
        purposes: [ranking]
        destinations:
          ranker: {kind: service, purposes: [ranking]}
          "bench-*": {kind: topic, carrier: true}
        sources: {entry: []}
        categories:
        """
        + IntStream.range(0, CATEGORIES)
            .mapToObj(i -> "  c" + i + ": {owner: bench, allow: [ranking]}\n")
            .collect(Collectors.joining());
  }
}
