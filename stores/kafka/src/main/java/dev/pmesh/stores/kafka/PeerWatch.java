package dev.pmesh.stores.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Sets;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails over from a lost node without waiting for Kafka's timeouts, which take seconds in a row.
 * Nodes send each other a {@link Pulse}. A dead process closes those connections at once, and a
 * frozen or cut-off one falls silent. See journal/broker-failover.md.
 */
final class PeerWatch {
  private static final Logger LOG = LoggerFactory.getLogger(PeerWatch.class);
  private static final int HURRIED_MILLIS = 5;
  private static final int RECONNECT_MILLIS = 100;

  private final int self;
  private final Suspicion suspicion;
  private final LocalController controller;
  private final Semaphore news = new Semaphore(0);

  /** Suspects that have been fenced. One that then unfences itself is left to Kafka's timeouts. */
  private final Set<Integer> settled = new HashSet<>();

  private volatile Set<Integer> announced = Set.of();

  private volatile boolean sick;

  private PeerWatch(int self, Suspicion suspicion, LocalController controller) {
    this.self = self;
    this.suspicion = suspicion;
    this.controller = controller;
  }

  static PeerWatch start(
      KafkaCluster cluster, int self, StatusPort status, LocalController controller) {
    PeerWatch watch =
        new PeerWatch(self, new Suspicion(cluster.brokers().size(), self), controller);
    status.sendPulses(watch::pulse);
    for (int id : cluster.ids()) {
      if (id != self) {
        Routine.repeat("pulses-of-" + id, RECONNECT_MILLIS, () -> watch.listen(status, id));
      }
    }
    Routine.repeat("peer-watch", 0, watch::look);
    return watch;
  }

  /** Has the others treat this node as lost. */
  synchronized void suspectSelf(boolean now) {
    sick = now;
    notifyAll();
  }

  boolean hearsAll() {
    return announced.isEmpty();
  }

  private void pulse(DataOutputStream out) throws IOException, InterruptedException {
    while (true) {
      Set<Integer> suspects = announced;
      new Pulse(sick ? Sets.union(suspects, Set.of(self)) : suspects, controller.logEnd())
          .write(out);
      out.flush();
      awaitChange(suspects);
    }
  }

  @SuppressWarnings("WaitNotInLoop") // Waking early only sends a pulse early.
  private synchronized void awaitChange(Set<Integer> sent) throws InterruptedException {
    if (announced.equals(sent)) {
      wait(Suspicion.PULSE_MILLIS);
    }
  }

  private synchronized void announce(Set<Integer> suspects) {
    if (!suspects.equals(announced)) {
      LOG.info("Nodes that this one no longer hears: {}", suspects);
      announced = suspects;
      notifyAll();
    }
  }

  private void listen(StatusPort status, int id) {
    status.receivePulses(id, pulse -> suspicion.heard(id, pulse));
    suspicion.disconnected(id);
    news.release();
  }

  private void look() throws InterruptedException {
    long before = System.nanoTime();
    boolean calm = settled.containsAll(announced);
    var unused = news.tryAcquire(calm ? Suspicion.PULSE_MILLIS : HURRIED_MILLIS, MILLISECONDS);
    suspicion.passed(NANOSECONDS.toMillis(System.nanoTime() - before));

    Set<Integer> suspects = suspicion.suspects();
    settled.retainAll(suspects);
    // Before the announcement, on which a peer may ask for this node's vote.
    suspects.forEach(controller::doubtAsLeader);
    announce(suspects);
    for (int suspect : suspects) {
      if (controller.isFenced(suspect)) {
        settled.add(suspect);
      } else if (!settled.contains(suspect) && suspicion.isAgreed(suspect)) {
        if (suspicion.succeeds(controller.logEnd())) {
          controller.succeedAsLeader(suspect);
        }
        controller.fence(suspect);
      }
    }
  }
}
