package dev.pmesh.stores.kafka;

import dev.pmesh.stores.kafka.StatusPort.Stage;
import dev.pmesh.stores.kafka.StatusPort.Status;
import java.util.Comparator;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a starting node's peers allow it to do. KRaft trusts a voter's disk, so a node back with an
 * old or empty one could help a stale peer to erase committed metadata.
 *
 * <p>Each method takes the peers that answered just now, by node id.
 */
final class QuorumGate {
  private final int size;
  private final int majority;
  private final int self;
  private final Status own;

  /** A position that covers everything committed before this node started. */
  private @Nullable LogEnd committed;

  QuorumGate(int size, int self, Status own) {
    this.size = size;
    this.majority = size / 2 + 1;
    this.self = self;
    this.own = own;
  }

  /**
   * A vote is harmless once a majority without this node holds all that was committed. Short of
   * that, all nodes must be present, and the majority with the newest logs goes first.
   */
  boolean mayVote(Map<Integer, Status> peers) {
    long ahead = peers.entrySet().stream().filter(p -> isAhead(p.getKey(), p.getValue())).count();
    boolean newest = peers.values().stream().noneMatch(peer -> peer.end().isAfter(own.end()));
    return othersHoldAll(peers) || (allAnswered(peers) && (newest || ahead < majority));
  }

  Election election(Map<Integer, Status> peers) {
    return Election.resume(
        self,
        Stream.concat(Stream.of(own), peers.values().stream()).map(Status::election).toList());
  }

  /**
   * Sound disks can each lack some record that was never acknowledged. If that keeps every broker
   * waiting for another, the one with the newest disk copies what it lacks and goes first.
   */
  boolean mustServeFirst(Map<Integer, Status> peers) {
    return allAnswered(peers)
        && peers.values().stream()
            .allMatch(peer -> peer.stage() == Stage.BEHIND && !peer.age().isAfter(own.age()));
  }

  static boolean anyServing(Map<Integer, Status> peers) {
    return peers.values().stream().anyMatch(peer -> peer.stage() == Stage.SERVING);
  }

  static boolean allServing(Map<Integer, Status> peers, int size) {
    return peers.values().stream().filter(peer -> peer.stage() == Stage.SERVING).count()
        == Math.max(1, size - 1);
  }

  private boolean othersHoldAll(Map<Integer, Status> peers) {
    if (peers.size() < majority) {
      return false;
    }
    if (committed == null) {
      committed =
          peers.values().stream().map(Status::end).max(Comparator.naturalOrder()).orElseThrow();
    }
    LogEnd needed = committed;
    return peers.values().stream().filter(peer -> !needed.isAfter(peer.end())).count() >= majority;
  }

  /** Ties are broken, or two equally stale nodes would both start and could elect each other. */
  private boolean isAhead(int id, Status peer) {
    return peer.stage() != Stage.WAITING
        || peer.end().isAfter(own.end())
        || (peer.end().equals(own.end()) && id < self);
  }

  private boolean allAnswered(Map<Integer, Status> peers) {
    return peers.size() == size - 1;
  }
}
