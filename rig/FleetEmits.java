package dev.pmesh.benchmarks.kafka;

import dev.pmesh.kafka.*;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.stores.kafka.LocalKafka;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;
import org.HdrHistogram.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** Scratch. DIR RATE WARM SECONDS [settings]. */
@SuppressWarnings("all")
public final class FleetEmits {
  static volatile double scale = 0.1;
  static void bg(Runnable r) { Thread t = new Thread(r); t.setDaemon(true); t.start(); }
  static double cpu(ProcessHandle p) { return p.info().totalCpuDuration().orElseThrow().toNanos() / 1e9; }
  static long packets() throws Exception { var l = Files.readAllLines(Path.of("/proc/net/snmp")).stream().filter(s -> s.startsWith("Tcp: 1")).findFirst().get().split(" "); return Long.parseLong(l[10]); }
  public static void main(String[] a) throws Exception {
    Path dir = Path.of(a[0]);
    int rate = Integer.parseInt(a[1]), warm = Integer.parseInt(a[2]), secs = Integer.parseInt(a[3]);
    var extra = EmitLoad.settings(Stream.of(a).skip(4));
    Authority ca = Authority.open(dir.resolve("ca"));
    Credentials op = ca.issue(new Identity(Role.OPERATOR, "b"), dir.resolve("op"));
    try (LocalKafka k = LocalKafka.start(dir, 3, s -> ca.issue(s, dir.resolve("store"))); Brokers b = Brokers.connect(op, k.bootstrap())) {
      b.awaitReady(3, Duration.ofMinutes(2));
      b.createTopics(IntStream.range(0, 9).boxed().collect(Collectors.toMap(t -> "t" + t, t -> 9)));
      for (int t = 0; t < 6; t++) for (int c = 0; c < 3; c++) {
        String topic = "t" + t % 9; int first = 3 * c;
        bg(() -> {
          var s = KafkaSettings.reader(op, k.bootstrap());
          s.putAll(FetchPacing.of(500, Duration.ofMillis(250)).settings());
          var con = new KafkaConsumer<>(s, new ByteBufferDeserializer(), new ByteBufferDeserializer());
          con.assign(IntStream.range(first, first + 3).mapToObj(p -> new TopicPartition(topic, p)).toList());
          while (true) con.poll(Duration.ofMillis(100));
        });
      }
      List<KafkaProducer<byte[], byte[]>> ps = new ArrayList<>();
      String[] names = IntStream.range(0, 9).mapToObj(t -> "t" + t).toArray(String[]::new);
      for (int i = 0; i < 36 * 5; i++) {
        var s = KafkaSettings.producer(op, k.bootstrap());
        s.put("home.broker", i % 36); if (i >= 36) s.put("linger.ms", 6); s.put("batch.size", 128 << 10); s.put("metrics.sample.window.ms", 5000); s.putAll(extra);
        ps.add(SilentBrokers.leftBy(new KafkaProducer<>(s, new ByteArraySerializer(), new ByteArraySerializer())));
      }
      ps.parallelStream().forEach(p -> { for (String n : names) p.partitionsFor(n); });
      String[] V = dev.pmesh.stores.kafka.X.ALL; Recorder[] waits = Stream.of(V).map(v -> new Recorder(2)).toArray(Recorder[]::new); LongAdder failed = new LongAdder();
      byte[][] values = IntStream.range(150, 550).mapToObj(byte[]::new).toArray(byte[][]::new);
      for (int t = 0; t < 4; t++) { int th = t; bg(() -> {
        var r = new SplittableRandom(th);
        for (long next = System.nanoTime(); ; ) {
          if (next - System.nanoTime() > 0) { LockSupport.parkNanos(500_000); continue; }
          long due = Math.max(next, System.nanoTime() - 200_000_000L);
          boolean gateway = r.nextInt(3) > 0;
          next = due + (long) (r.nextExponential() * 1e9 * 6 * 4 / (rate * scale));
          var p = ps.get(4 * (gateway ? r.nextInt(5) : 5 + r.nextInt(4)) + th + (dev.pmesh.stores.kafka.X.on("four") ? 36 * (1 + (int) (System.currentTimeMillis() / 6 % 4)) : 0));
          long ms = System.currentTimeMillis(); int v = ms % 400 < 100 || ms % 400 > 350 ? -1 : dev.pmesh.stores.kafka.X.at(ms);
          int kind = r.nextInt(3);
          for (int i = 0; i < (gateway ? 8 : 2); i++)
            p.send(new ProducerRecord<>(names[gateway ? kind + 3 * (i / 4) : 6 + kind], values[r.nextInt(400)]), (m, e) -> { if (e != null) failed.increment(); else if (v >= 0) waits[v].recordValue((System.nanoTime() - due) / 1000); });
        }
      }); }
      for (int s = 0; s < warm; s++) { scale = Math.min(1, 0.05 + 1.4 * s / warm); Thread.sleep(1000); }
      for (int part = 0; part < 3; part++) {
        for (var w : waits) w.reset();
        Thread.sleep(1000L * secs);
        for (int v = 0; v < V.length; v++) { Histogram h = waits[v].getIntervalHistogram();
          System.out.printf("%-20s fail %d, p50 %.1f p90 %.1f p99 %.1f%n", V[v], failed.sum(), h.getValueAtPercentile(50) / 1e3, h.getValueAtPercentile(90) / 1e3, h.getValueAtPercentile(99) / 1e3); }
        System.out.println();
      }
      for (String m : List.of("record-queue-time-avg", "request-latency-avg"))
        System.out.printf("%s %.1f ", m, ps.stream().flatMap(p -> p.metrics().entrySet().stream()).filter(e -> e.getKey().name().equals(m) && e.getKey().group().equals("producer-metrics")).mapToDouble(e -> (Double) e.getValue().metricValue()).average().orElse(0));
      System.out.println();
    }
    System.exit(0);
  }
}
