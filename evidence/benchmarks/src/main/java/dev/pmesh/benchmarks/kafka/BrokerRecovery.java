package dev.pmesh.benchmarks.kafka;

import static dev.pmesh.kafka.admin.Calls.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.kafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Kills three brokers, and times their start until every partition has taken its next record. */
@Command(name = "BrokerRecovery", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class BrokerRecovery implements Callable<Integer> {
  private static final Duration LONG = Duration.ofMinutes(10);
  private static final String TOPIC = "wide";

  @Option(names = "--partitions")
  int partitions = 5000;

  @Option(names = "--rounds")
  int rounds = 3;

  @Option(names = "--keep", description = "Leave the brokers' folders, with their logs.")
  boolean keep;

  public static void main(String[] args) {
    System.exit(new CommandLine(new BrokerRecovery()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    Path dir = Files.createTempDirectory("pmesh-recovery");
    Authority authority = Authority.open(dir.resolve("ca"));
    Credentials operator =
        authority.issue(new Identity(Role.OPERATOR, "bench"), dir.resolve("operator"));
    try (LocalKafka kafka =
            LocalKafka.start(dir, 3, store -> authority.issue(store, dir.resolve("store")));
        Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      brokers.awaitReady(3, LONG);
      brokers.createTopics(Map.of(TOPIC, partitions));
      Map<String, Object> settings = KafkaSettings.producer(operator, kafka.bootstrap());
      settings.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, (int) LONG.toMillis());
      settings.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, LONG.toMillis());
      StringSerializer text = new StringSerializer();
      try (var producer = new KafkaProducer<>(settings, text, text)) {
        writeAll(producer, 0);
        for (int round = 1; round <= rounds; round++) {
          crash(IntStream.range(0, 3).mapToObj(kafka::broker).toList(), producer, round);
        }
      }
    } finally {
      if (!keep) {
        MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
    return 0;
  }

  private void crash(List<Child> nodes, Producer<String, String> producer, int round) {
    nodes.forEach(node -> node.handle().destroyForcibly());
    nodes.forEach(Child::kill);
    long start = System.nanoTime();
    nodes.forEach(Child::start);
    writeAll(producer, round);
    System.out.printf(
        "%d partitions took records again after %.1f s, and %.1f s of the brokers' CPU%n",
        partitions,
        (System.nanoTime() - start) / 1e9,
        nodes.stream()
                .mapToLong(node -> node.handle().info().totalCpuDuration().orElseThrow().toMillis())
                .sum()
            / 1e3);
  }

  private void writeAll(Producer<String, String> producer, int offset) {
    var sends =
        IntStream.range(0, partitions)
            .mapToObj(p -> producer.send(new ProducerRecord<>(TOPIC, p, "key", "value")))
            .toList();
    if (!sends.stream().allMatch(send -> await(send).offset() == offset)) {
      throw new IllegalStateException("a partition lost or doubled a record");
    }
  }
}
