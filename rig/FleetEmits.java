package dev.pmesh.benchmarks.kafka;

import dev.pmesh.kafka.*;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.local.kafka.LocalKafka;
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
      for (int t = 0; t < 12; t++) for (int c = 0; c < 3; c++) {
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
      for (int i = 0; i < 120; i++) {
        var s = KafkaSettings.producer(op, k.bootstrap());
        s.put("home.broker", i); s.put("batch.size", 128 << 10); s.put("metrics.sample.window.ms", 5000); s.putAll(extra);
        ps.add(SilentBrokers.leftBy(new KafkaProducer<>(s, new ByteArraySerializer(), new ByteArraySerializer())));
      }
      ps.parallelStream().forEach(p -> { for (String n : names) p.partitionsFor(n); });
      Recorder waits = new Recorder(2); LongAdder failed = new LongAdder();
      byte[][] values = IntStream.range(150, 550).mapToObj(byte[]::new).toArray(byte[][]::new);
      for (int t = 0; t < 4; t++) { int th = t; bg(() -> {
        var r = new SplittableRandom(th);
        for (long next = System.nanoTime(); ; ) {
          if (next - System.nanoTime() > 0) { LockSupport.parkNanos(500_000); continue; }
          long due = Math.max(next, System.nanoTime() - 200_000_000L);
          boolean gateway = r.nextInt(3) > 0;
          next = due + (long) (r.nextExponential() * 1e9 * 6 * 4 / (rate * scale));
          var p = ps.get(4 * (gateway ? r.nextInt(16) : 16 + r.nextInt(14)) + th);
          int kind = r.nextInt(3);
          for (int i = 0; i < (gateway ? 8 : 2); i++)
            p.send(new ProducerRecord<>(names[gateway ? kind + 3 * (i / 4) : 6 + kind], values[r.nextInt(400)]), (m, e) -> { if (e == null) waits.recordValue((System.nanoTime() - due) / 1000); else failed.increment(); });
        }
      }); }
      for (int s = 0; s < warm; s++) { scale = Math.min(1, 0.05 + 1.4 * s / warm); Thread.sleep(1000); }
      Path phases = dir.resolve("phases");
      for (String phase : Files.exists(phases) ? Files.readAllLines(phases) : List.of("")) {
      Files.writeString(dir.resolve("x"), phase.replace(' ', '\n')); 
      for (String w : phase.split(" ")) if (w.startsWith("f=")) for (String v : List.of("2", w.substring(2))) { b.admin().incrementalAlterConfigs(Map.of(new org.apache.kafka.common.config.ConfigResource(org.apache.kafka.common.config.ConfigResource.Type.BROKER, ""), List.of(new org.apache.kafka.clients.admin.AlterConfigOp(new org.apache.kafka.clients.admin.ConfigEntry("num.replica.fetchers", v), org.apache.kafka.clients.admin.AlterConfigOp.OpType.SET)))).all().get(); Thread.sleep(600); }
      Thread.sleep(500);
      waits.reset();
      double bc = -IntStream.range(0, 3).mapToDouble(i -> cpu(k.broker(i).handle())).sum(), cc = -cpu(ProcessHandle.current());
      long pk = -packets();
      Thread.sleep(1000L * secs);
      Histogram h = waits.getIntervalHistogram();
      bc += IntStream.range(0, 3).mapToDouble(i -> cpu(k.broker(i).handle())).sum(); cc += cpu(ProcessHandle.current());
      System.out.printf("%s: %dk/s fail %d, p50 %.1f p90 %.1f p99 %.1f, cores: brokers %.2f clients %.2f, %dk pkt/s%n", phase, h.getTotalCount() / secs / 1000, failed.sum(), h.getValueAtPercentile(50) / 1e3, h.getValueAtPercentile(90) / 1e3, h.getValueAtPercentile(99) / 1e3, bc / secs, cc / secs, (pk + packets()) / secs / 1000);
      }
      for (String m : List.of("record-queue-time-avg", "request-latency-avg"))
        System.out.printf("%s %.1f ", m, ps.stream().flatMap(p -> p.metrics().entrySet().stream()).filter(e -> e.getKey().name().equals(m) && e.getKey().group().equals("producer-metrics")).mapToDouble(e -> (Double) e.getValue().metricValue()).average().orElse(0));
      System.out.println();
    }
    System.exit(0);
  }
}
