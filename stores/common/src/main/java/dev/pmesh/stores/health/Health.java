package dev.pmesh.stores.health;

import com.google.common.primitives.Ints;
import dev.pmesh.stores.health.LinkProbe.Outcome;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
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

  /** How long a {@link Strain} is remembered, and how long syncs must be slow under one. */
  private static final int STRAIN_MILLIS = 5000;

  private static final int UNASKED_ANSWERS = 20;
  private static final int RECENT_MILLIS = 1000;

  /** A slow round trip takes this much more than twice the usual time. */
  private static final int SLOW_MARGIN_MILLIS = 20;

  /** A link is slow once nothing has crossed it in time for so long, in at least so many probes. */
  private static final int SLOW_LINK_MILLIS = 1500;

  private static final int SLOW_PROBES = 5;

  /**
   * A probe that lost a packet adds a point, and any other takes two. A link with so many is lossy,
   * until it has none.
   */
  private static final int LOSSY_POINTS = 16;

  /**
   * Under load all answers are slow, so a link that was found sound is left alone for this long.
   */
  private static final int UNPROBED_MILLIS = 300;

  /** A node that has stood aside comes back sick only if a peer has not been well for this long. */
  private static final int NEEDED_MILLIS = 5000;

  /** So that a link which stays slow becomes the usual one, by a millisecond in ten seconds. */
  private static final double CREEP = 1e-4;

  private final int peers;
  private final LongSupplier clockMillis;
  private final Map<Integer, Link> links = new HashMap<>();
  private long diskWaitMillis;
  private long diskWellAt;
  private long strainedUntil;
  private boolean sickDisk;

  private static final class Link {
    double usualMillis = Double.POSITIVE_INFINITY;
    long answeredAt;
    long wellAt;
    long probeAt;
    boolean suspect;
    int lateProbes;
    long lateSince;
    boolean slow;
    int points;
    boolean lossy;
    long unaskedAnswers;
    boolean well;

    Link(long now) {
      probeAt = now;
    }

    /** A queue empties now and then, and a slow link is never quick. */
    void crossedInTime() {
      lateProbes = 0;
      slow = false;
    }

    boolean hasSymptoms() {
      return lateProbes > 0 || points > 0;
    }

    long slowMillis() {
      return Math.round(2 * usualMillis) + SLOW_MARGIN_MILLIS;
    }
  }

  public Health(int peers, LongSupplier clockMillis) {
    this.peers = peers;
    this.clockMillis = clockMillis;
    this.diskWellAt = clockMillis.getAsLong();
    this.strainedUntil = diskWellAt;
  }

  /** Its own load may explain what is slow, and a peer would fare no better with that. */
  synchronized void strained() {
    strainedUntil = clockMillis.getAsLong() + STRAIN_MILLIS;
  }

  public synchronized boolean isStrained() {
    return clockMillis.getAsLong() < strainedUntil;
  }

  /** A sync has taken this much longer. */
  synchronized void waitedForDisk(long millis) {
    diskWaitMillis += millis;
    sickDisk |= diskWaitMillis >= (isStrained() ? STRAIN_MILLIS : SICK_DISK_MILLIS);
    diskWellAt = clockMillis.getAsLong() + RECENT_MILLIS;
  }

  synchronized void syncedQuickly() {
    diskWaitMillis = 0;
    sickDisk = false;
  }

  /** Notes a peer's question, and says whether this node is well. */
  public synchronized boolean askedBy(int peer) {
    Link link = links.get(peer);
    if (link != null) {
      link.unaskedAnswers = 0;
    }
    // Nodes whose links all slow down together would otherwise all yield at the same moment.
    return clockMillis.getAsLong() >= diskWellAt && !all(Link::hasSymptoms) && ailment().isEmpty();
  }

  public synchronized void answeredBy(int peer, long tookMillis, boolean well) {
    long now = clockMillis.getAsLong();
    Link link = links.computeIfAbsent(peer, first -> new Link(now));
    link.usualMillis =
        Math.min((double) tookMillis, link.usualMillis + CREEP * (now - link.answeredAt));
    if (tookMillis > link.slowMillis()) {
      link.suspect = true;
    } else {
      link.crossedInTime();
    }
    link.unaskedAnswers++;
    link.answeredAt = now;
    link.well = well;
    link.wellAt = well ? now : link.wellAt;
  }

  /** How long a handshake with a peer may take, if that link is to be probed now. */
  synchronized OptionalLong probeMillis(int peer) {
    Link link = links.get(peer);
    // All links must be sick, so trouble on one is a reason to look at each.
    boolean due =
        link != null
            && clockMillis.getAsLong() >= link.probeAt
            && (link.hasSymptoms() || !isStrained())
            && links.values().stream()
                .anyMatch(any -> isRecent(any) && (any.suspect || any.hasSymptoms()));
    return due ? OptionalLong.of(Objects.requireNonNull(link).slowMillis()) : OptionalLong.empty();
  }

  synchronized void probed(int peer, Outcome outcome) {
    long now = clockMillis.getAsLong();
    Link link = Objects.requireNonNull(links.get(peer));
    link.suspect = false;
    boolean counts = link.slow || link.lossy || !isStrained();
    if (counts && outcome == Outcome.ALL_LATE) {
      link.lateSince = link.lateProbes == 0 ? now : link.lateSince;
      link.lateProbes++;
      link.slow = link.lateProbes >= SLOW_PROBES && now - link.lateSince >= SLOW_LINK_MILLIS;
    } else {
      link.crossedInTime();
    }
    int change = counts && outcome == Outcome.SOME_LOST ? 1 : -2;
    link.points = Ints.constrainToRange(link.points + change, 0, LOSSY_POINTS);
    link.lossy = link.points >= (link.lossy ? 1 : LOSSY_POINTS);
    link.probeAt = now + (link.hasSymptoms() ? 0 : UNPROBED_MILLIS);
  }

  /** Why this node should stand aside, if it should. */
  public synchronized Optional<String> reasonToYield() {
    return peersAreWell() ? ailment() : Optional.empty();
  }

  public synchronized boolean peersAreWell() {
    return all(link -> link.well && isRecent(link));
  }

  /**
   * Why it should stay aside. Its peers now have its work too, and may well falter for a moment.
   */
  public synchronized Optional<String> reasonToStayAside() {
    return peersCope() ? ailment() : Optional.empty();
  }

  public synchronized boolean peersCope() {
    long now = clockMillis.getAsLong();
    return all(link -> now - link.wellAt < NEEDED_MILLIS);
  }

  /** Whether it has the first signs of an ailment. */
  public synchronized boolean mayYieldSoon() {
    return !isStrained()
        && all(link -> link.well)
        && (diskWaitMillis > SICK_DISK_MILLIS / 3 || all(Link::hasSymptoms));
  }

  /** That peer refuses connections, so it cannot do this node's work. */
  public synchronized void lost(int peer) {
    Link link = links.get(peer);
    if (link != null) {
      link.well = false;
      link.wellAt = clockMillis.getAsLong() - NEEDED_MILLIS;
    }
  }

  private boolean isRecent(Link link) {
    return clockMillis.getAsLong() - link.answeredAt < RECENT_MILLIS;
  }

  private Optional<String> ailment() {
    if (sickDisk) {
      return Optional.of("its disk is slow");
    }
    if (all(link -> link.slow || link.lossy)) {
      return Optional.of(all(link -> link.slow) ? "its links are slow" : "its links lose packets");
    }
    int unasked = isStrained() ? STRAIN_MILLIS / ASK_MILLIS : UNASKED_ANSWERS;
    return all(link -> link.unaskedAnswers >= unasked)
        ? Optional.of("no peer can connect to it")
        : Optional.empty();
  }

  private boolean all(Predicate<Link> holds) {
    return peers > 0 && links.size() == peers && links.values().stream().allMatch(holds);
  }
}
