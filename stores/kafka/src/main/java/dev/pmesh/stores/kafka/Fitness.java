package dev.pmesh.stores.kafka;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a broker should serve. Kafka's own goes on leading with a disk that hangs, and goes on
 * answering readers when it is cut off from its peers and others have long taken its partitions.
 */
final class Fitness {
  static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Logger LOG = LoggerFactory.getLogger(Fitness.class);

  private final LongSupplier committed;
  private final Supplier<Duration> diskWait;
  private final Consumer<Boolean> serve;
  private long lastCommitted = -1;
  private long movedNanos;
  private boolean fit = true;

  /**
   * @param committed the end of the metadata that this node knows to be committed. The controllers
   *     add to it twice a second, also when nothing happens.
   */
  Fitness(LongSupplier committed, Supplier<Duration> diskWait, Consumer<Boolean> serve, long now) {
    this.committed = committed;
    this.diskWait = diskWait;
    this.serve = serve;
    this.movedNanos = now;
  }

  static void watch(KafkaNode node, LocalController controller) {
    Fitness fitness =
        new Fitness(
            controller::committed,
            node.commit()::diskWait,
            fit -> Withdrawal.set(node.broker(), !fit),
            System.nanoTime());
    Routine.repeat("fitness", 50, () -> fitness.look(System.nanoTime()));
  }

  void look(long nanos) {
    long end = committed.getAsLong();
    if (end > lastCommitted) {
      lastCommitted = end;
      movedNanos = nanos;
    }
    boolean hangs = diskWait.get().compareTo(PATIENCE) > 0;
    boolean cutOff = nanos - movedNanos > PATIENCE.toNanos();
    if (fit == (hangs || cutOff)) {
      fit = !fit;
      serve.accept(fit);
      if (fit) {
        LOG.warn("This broker serves again");
      } else {
        LOG.error(
            "This broker turns clients away and gives up its partitions, as {} for {} s",
            hangs ? "its journal's disk has hung" : "it has had no news from the controllers",
            PATIENCE.toSeconds());
      }
    }
  }
}
