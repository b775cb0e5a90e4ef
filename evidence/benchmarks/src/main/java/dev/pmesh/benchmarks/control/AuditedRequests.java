package dev.pmesh.benchmarks.control;

import static com.google.common.base.Verify.verify;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.link.WardenLink;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Credentials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** An open-loop load of allowed checks that each wait for an audit record, timed by the second. */
final class AuditedRequests implements AutoCloseable {
  private static final AuditEvent RECORD =
      new AuditEvent(
          AuditEvent.Kind.DECLASSIFY, Label.PUBLIC, "service", "city", "", 1, "", List.of(), 1);

  private record Sender(Enforcer enforcer, AuditClient audit) {}

  private final List<Sender> senders = new ArrayList<>();
  private final Map<Integer, Queue<Double>> waits = new ConcurrentHashMap<>();
  private final LongAdder refused = new LongAdder();
  private final int rate;
  private final long start;
  private final Thread thread = new Thread(this::run, "requests");
  private volatile boolean running = true;

  AuditedRequests(Credentials credentials, List<String> seeds, int enforcers, int rate)
      throws InterruptedException {
    this.rate = rate;
    for (int i = 0; i < enforcers; i++) {
      WardenLink link = new WardenLink(credentials, seeds);
      AuditClient audit = new AuditClient(credentials, link);
      senders.add(new Sender(Enforcer.start(credentials, link, audit), audit));
    }
    for (Sender sender : senders) {
      verify(sender.enforcer.awaitLease(Duration.ofMinutes(1)), "no lease");
    }
    start = System.nanoTime();
    thread.start();
  }

  void sleepUntil(int second) throws InterruptedException {
    NANOSECONDS.sleep(start + SECONDS.toNanos(second) - System.nanoTime());
  }

  /** In milliseconds, of the requests due in that second. One with no answer yet counts as 1 s. */
  double p99(int second) {
    List<Double> all = new ArrayList<>(waitsOf(second));
    while (all.size() < rate) {
      all.add(1_000.0);
    }
    return Figures.percentile(99, all);
  }

  List<Registry> registries() {
    return senders.stream().map(sender -> sender.enforcer.gate().registry()).toList();
  }

  long refused() {
    return refused.sum();
  }

  @Override
  public void close() {
    running = false;
    Uninterruptibles.joinUninterruptibly(thread);
    senders.parallelStream().forEach(sender -> sender.enforcer.close());
  }

  private void run() {
    var random = new SplittableRandom(1);
    for (long n = 0; running; n++) {
      long due = start + SECONDS.toNanos(n) / rate;
      while (due - System.nanoTime() > 0) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      send(senders.get(random.nextInt(senders.size())), due, waitsOf((int) (n / rate)));
    }
  }

  private void send(Sender sender, long due, Queue<Double> second) {
    Gate gate = sender.enforcer.gate();
    if (gate.tryCheck(Label.PUBLIC, gate.target("table_0"), "service", "request") != null) {
      refused.increment();
      return;
    }
    var unused =
        sender
            .audit
            .append(RECORD)
            .whenComplete(
                (id, failure) -> {
                  if (failure == null) {
                    second.add(Figures.millis(due, System.nanoTime()));
                  } else {
                    refused.increment();
                  }
                });
  }

  private Queue<Double> waitsOf(int second) {
    return waits.computeIfAbsent(second, key -> new ConcurrentLinkedQueue<>());
  }
}
