package dev.pmesh.stores.kafka.commit;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static net.bytebuddy.matcher.ElementMatchers.named;

import dev.pmesh.stores.kafka.KafkaClasses;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Locale;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.network.Request;
import org.apache.kafka.network.Session;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs what a busy broker's records wait for. Kafka's own metrics round each part to a whole
 * millisecond, and know nothing of the journal. Public for the code that it puts into Kafka.
 */
public final class Waits {
  private static final Logger LOG = LoggerFactory.getLogger(Waits.class);
  private static final long PERIOD_NANOS = SECONDS.toNanos(20);
  private static final int BUSY_WRITES_A_PERIOD = 2000;
  private static final String[] PARTS = {"queued", "handled", "held", "answered"};

  private static final Tally WRITES = new Tally("writes", PARTS);
  private static final Tally FOLLOWERS = new Tally("followers' fetches", PARTS);
  private static final Tally CONSUMERS = new Tally("consumers' fetches", PARTS);
  private static final Tally OTHERS = new Tally("other requests", PARTS);
  static final Tally ROUNDS = new Tally("own rounds", "appending", "syncing", "fetching");
  static final Tally SYNCS = new Tally("syncs", "disk");

  private long sinceNanos = System.nanoTime();
  private long collectedMillis;

  Waits() {}

  static void install(KafkaClasses kafka) {
    kafka.define(
        Session.class,
        kafka
            .edit("org.apache.kafka.network.Request")
            .visit(hook(Answered.class, named("updateRequestMetrics"))));
  }

  /** For the hook. It takes an object so that no reflection loads Kafka's class too early. */
  public static void answered(Object answered, long ready) {
    Request request = (Request) answered;
    Tally tally =
        switch (request.header().apiKey()) {
          case PRODUCE -> WRITES;
          case FETCH -> request.body(FetchRequest.class).isFromFollower() ? FOLLOWERS : CONSUMERS;
          default -> OTHERS;
        };
    long handled = request.apiLocalCompleteTimeNanos();
    if (request.requestDequeueTimeNanos() != -1 && handled != -1 && ready != -1) {
      tally.add(
          request.startTimeNanos(),
          request.requestDequeueTimeNanos(),
          Math.min(handled, ready),
          ready,
          System.nanoTime());
    }
  }

  /** For one thread. */
  void logIfDue(long nowNanos) {
    if (nowNanos - sinceNanos < PERIOD_NANOS) {
      return;
    }
    double seconds = (nowNanos - sinceNanos) / 1e9;
    sinceNanos = nowNanos;
    long before = collectedMillis;
    collectedMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    boolean busy = WRITES.count() >= BUSY_WRITES_A_PERIOD;
    String all =
        List.of(WRITES, FOLLOWERS, ROUNDS, SYNCS, CONSUMERS, OTHERS).stream()
            .map(tally -> tally.takeReport(seconds))
            .collect(joining("; "));
    if (busy) {
      double collecting = (double) (collectedMillis - before) / seconds;
      LOG.info(
          "Mean waits in ms: {}; collecting garbage {} a second",
          all,
          String.format(Locale.ROOT, "%.0f", collecting));
    }
  }

  private static final class Answered {
    @Advice.OnMethodEnter
    static void enter(
        @Advice.This Object request, @Advice.FieldValue("responseCompleteTimeNanos") long ready) {
      answered(request, ready);
    }
  }
}
