package dev.pmesh.control.raft;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;

/**
 * Has a leader notice a newcomer that has fallen silent, since it admits one at a time.
 *
 * <p>Ratis applies its staging timeout only when the newcomer answers, or after a second without a
 * commit. A busy leader would thus wait for a dead one for ever. The check is asked for on a sign
 * of trouble and not on a timer, which would also drop a sound newcomer in a long install.
 */
final class Newcomers {
  private record Link(LeaderState leader, FollowerInfo follower) {
    /**
     * For a peer without a vote, this only queues Ratis's check. That goes by the peer's real
     * answers, so it never counts as progress.
     */
    void check() {
      if (leader.isFollowerBootstrapping(follower)) {
        leader.onFollowerSuccessAppendEntries(follower);
      }
    }
  }

  /** The latest for each root's name. */
  private final Map<String, Link> links = new ConcurrentHashMap<>();

  void sendingTo(LeaderState leader, FollowerInfo follower) {
    links.put(Replica.seat(follower.getPeer()).getName(), new Link(leader, follower));
  }

  void callFailed(RaftPeerId peer) {
    links.values().stream().filter(link -> link.follower.getId().equals(peer)).forEach(Link::check);
  }

  /**
   * A call to a frozen predecessor takes seconds to fail, which its successor need not wait for.
   */
  void asks(String name, RaftPeerId newcomer) {
    Link link = links.get(name);
    if (link != null && !link.follower.getId().equals(newcomer)) {
      link.check();
    }
  }
}
