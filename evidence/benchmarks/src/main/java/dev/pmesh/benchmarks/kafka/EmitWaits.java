package dev.pmesh.benchmarks.kafka;

import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Runs an {@link EmitLoad} on three brokers of its own, and prints an event's wait and CPU.
 * Arguments: {@code PARTITIONS PRODUCERS EVENTS-A-SECOND WARM-UP-SECONDS SECONDS
 * [PRODUCER-SETTING=VALUE...]}.
 */
public final class EmitWaits {
  private static final int BROKERS = 3;

  private EmitWaits() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Preconditions.checkArgument(args.length >= 5, "see the class's comment for the arguments");
    int[] numbers = Stream.of(args).limit(5).mapToInt(Integer::parseInt).toArray();
    Path dir = Files.createTempDirectory("pmesh-emits");
    try (TestMesh mesh = TestMesh.start(KafkaThroughput.policy());
        LocalKafka kafka = LocalKafka.start(dir, BROKERS, mesh::credentials)) {
      var load =
          new EmitLoad(
              kafka.bootstrap(),
              mesh.credentials(Role.OPERATOR, "bench"),
              "events",
              new Ledger(dir.resolve("ledger")));
      load.start(numbers[0], numbers[1], numbers[2], EmitLoad.settings(Stream.of(args).skip(5)));
      Thread.sleep(1000L * numbers[3]);
      load.waits.reset();
      double brokers = -brokerMicros(kafka);
      double clients = -cpuMicros(ProcessHandle.current());
      Thread.sleep(1000L * numbers[4]);
      Histogram waits = load.waits.getIntervalHistogram();
      System.out.printf(
          "%d failed, median %.1f ms, p90 %.1f ms, p99 %.1f ms, CPU an event: brokers %.1f us, clients %.1f us%n",
          load.failed.sum(),
          waits.getValueAtPercentile(50) / 1e3,
          waits.getValueAtPercentile(90) / 1e3,
          waits.getValueAtPercentile(99) / 1e3,
          (brokers + brokerMicros(kafka)) / waits.getTotalCount(),
          (clients + cpuMicros(ProcessHandle.current())) / waits.getTotalCount());
    } finally {
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static double brokerMicros(LocalKafka kafka) {
    return IntStream.range(0, BROKERS).mapToDouble(i -> cpuMicros(kafka.broker(i).handle())).sum();
  }

  private static double cpuMicros(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos() / 1e3;
  }
}
