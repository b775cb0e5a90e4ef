package dev.pmesh.local.health;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Whether a node should leave its work to its peers. It does so only while all of them say that
 * they are well, so trouble that they share moves nothing. A mistake costs a failover, and never
 * data. See journal/slow-nodes.md.
 */
public final class Health {
  /** Between two questions to a peer. */
  public static final int ASK_MILLIS = 50;

  private static final int SICK_DISK_MILLIS = 700;
  private static final int SLOW_ANSWERS = 5;
  private static final int UNASKED_ANSWERS = 20;
  private static final int RECENT_MILLIS = 1000;

  /** A slow answer takes this much more than twice the usual time. */
  private static final int SLOW_MARGIN_MILLIS = 40;

  /** So that a link which stays slow becomes the usual one, by a millisecond in ten seconds. */
  private static final double CREEP = 1e-4;

  private final int peers;
  private final LongSupplier clockMillis;
  private final Map<Integer, Link> links = new HashMap<>();
  private long diskWaitMillis;
  private long diskWellAt;

  private static final class Link {
    double usualMillis = Double.POSITIVE_INFINITY;
    long answeredAt;
    long slowAnswers;
    long unaskedAnswers;
    boolean well;
  }

  public Health(int peers, LongSupplier clockMillis) {
    this.peers = peers;
    this.clockMillis = clockMillis;
    this.diskWellAt = clockMillis.getAsLong();
  }

  /** A sync has taken this much longer. */
  synchronized void waitedForDisk(long millis) {
    diskWaitMillis += millis;
    diskWellAt = clockMillis.getAsLong() + RECENT_MILLIS;
  }

  synchronized void syncedQuickly() {
    diskWaitMillis = 0;
  }

  /** Notes a peer's question, and says whether this node is well. */
  public synchronized boolean askedBy(int peer) {
    Link link = links.get(peer);
    if (link != null) {
      link.unaskedAnswers = 0;
    }
    return clockMillis.getAsLong() >= diskWellAt && ailment().isEmpty();
  }

  public synchronized void answeredBy(int peer, long tookMillis, boolean well) {
    long now = clockMillis.getAsLong();
    Link link = links.computeIfAbsent(peer, first -> new Link());
    link.usualMillis =
        Math.min((double) tookMillis, link.usualMillis + CREEP * (now - link.answeredAt));
    boolean slow = tookMillis > 2 * link.usualMillis + SLOW_MARGIN_MILLIS;
    link.slowAnswers = slow ? link.slowAnswers + 1 : 0;
    link.unaskedAnswers++;
    link.answeredAt = now;
    link.well = well;
  }

  /** Why this node should stand aside, if it should. */
  public synchronized Optional<String> reasonToYield() {
    long now = clockMillis.getAsLong();
    return all(link -> link.well && now - link.answeredAt < RECENT_MILLIS)
        ? ailment()
        : Optional.empty();
  }

  private Optional<String> ailment() {
    if (diskWaitMillis >= SICK_DISK_MILLIS) {
      return Optional.of("its disk is slow");
    }
    if (all(link -> link.slowAnswers >= SLOW_ANSWERS)) {
      return Optional.of("its links are slow");
    }
    return all(link -> link.unaskedAnswers >= UNASKED_ANSWERS)
        ? Optional.of("no peer can connect to it")
        : Optional.empty();
  }

  private boolean all(Predicate<Link> holds) {
    return peers > 0 && links.size() == peers && links.values().stream().allMatch(holds);
  }
}
