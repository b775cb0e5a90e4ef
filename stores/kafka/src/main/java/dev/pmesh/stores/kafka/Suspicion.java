package dev.pmesh.stores.kafka;

import static java.util.stream.Collectors.toSet;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * One node's view of which peers are down. A mistake costs a needless failover and never a record,
 * since Kafka may fence a broker or hold an election at any time.
 *
 * <p>A peer that was never heard is not suspected: it is still starting, and Kafka's own timeouts
 * cover it.
 */
final class Suspicion {
  static final int PULSE_MILLIS = 50;
  static final int LEAST_PATIENCE_MILLIS = 300;

  /** A longer silence was a fault, and says nothing of how a healthy peer behaves. */
  private static final int LONGEST_HICCUP_MILLIS = 1000;

  private static final int HICCUP_MEMORY_MILLIS = 30_000;

  private final int size;
  private final int self;
  private final Map<Integer, Peer> peers = new HashMap<>();

  private static final class Peer {
    Pulse last = new Pulse(Set.of(), 0);
    boolean connected;
    boolean sick;
    long silence;

    /** The longest recent silence that ended by itself. A busy machine has them often. */
    double hiccup;

    boolean isSuspect() {
      return !connected || sick || silence > Math.max(LEAST_PATIENCE_MILLIS, 2 * hiccup);
    }
  }

  Suspicion(int size, int self) {
    this.size = size;
    this.self = self;
  }

  synchronized void heard(int id, Pulse pulse) {
    Peer peer = peers.computeIfAbsent(id, first -> new Peer());
    if (peer.connected && peer.silence <= LONGEST_HICCUP_MILLIS) {
      peer.hiccup = Math.max(peer.hiccup, (double) peer.silence);
    }
    peer.last = pulse;
    peer.sick = pulse.suspects().contains(id);
    peer.connected = true;
    peer.silence = 0;
  }

  synchronized void disconnected(int id) {
    Peer peer = peers.get(id);
    if (peer != null) {
      peer.connected = false;
    }
  }

  /** A long step means that this node stood still itself, which is not held against its peers. */
  synchronized void passed(long millis) {
    long awake = Math.min(millis, 2 * PULSE_MILLIS);
    for (Peer peer : peers.values()) {
      peer.silence += awake;
      peer.hiccup -= peer.hiccup * (double) awake / HICCUP_MEMORY_MILLIS;
    }
  }

  synchronized Set<Integer> suspects() {
    return peers.entrySet().stream()
        .filter(peer -> peer.getValue().isSuspect())
        .map(Map.Entry::getKey)
        .collect(toSet());
  }

  /** Whether a majority, with this node in it, has stopped hearing one of the {@link #suspects}. */
  synchronized boolean isAgreed(int suspect) {
    long others = audible().filter(p -> p.getValue().last.suspects().contains(suspect)).count();
    return 1 + others > size / 2;
  }

  /** Whether this node is the one to stand for election. Two candidates could split the vote. */
  synchronized boolean succeeds(long logEnd) {
    return audible()
        .allMatch(
            peer -> {
              long theirs = peer.getValue().last.logEnd();
              return logEnd > theirs || (logEnd == theirs && self < peer.getKey());
            });
  }

  private Stream<Map.Entry<Integer, Peer>> audible() {
    return peers.entrySet().stream().filter(peer -> !peer.getValue().isSuspect());
  }
}
