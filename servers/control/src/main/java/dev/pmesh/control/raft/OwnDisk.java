package dev.pmesh.control.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a leader whose disk stalls ask a follower to take over. Ratis commits nothing that the leader
 * itself has not stored, even if all others have, and its heartbeats keep it in place.
 */
final class OwnDisk {
  private static final Logger LOG = LoggerFactory.getLogger(OwnDisk.class);

  static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

  /** How long after a majority of the others it may store an entry. */
  private static final Duration LATE = Duration.ofSeconds(1);

  /** So that roots whose disks are all uneven do not pass the lead round. */
  private static final Duration BETWEEN_HAND_OVERS = Duration.ofSeconds(30);

  private final RaftServer.Division division;
  private final RaftTransport transport;
  private long owed;
  private long owedIn;
  private long owedSince;
  private long notBefore = System.nanoTime();

  OwnDisk(RaftServer.Division division, RaftTransport transport) {
    this.division = division;
    this.transport = transport;
  }

  /** Call it now and then while a commit waits. */
  void look() {
    successor().ifPresent(this::handOver);
  }

  private synchronized Optional<FollowerInfo> successor() {
    RaftConfiguration voters = division.getRaftConf();
    List<FollowerInfo> followers =
        transport.heartbeats().followers().stream()
            .filter(follower -> voters.getPeer(follower.getId()) != null)
            .toList();
    int lastOfMajority = voters.getCurrentPeers().size() / 2;
    if (!division.getInfo().isLeader()
        || !voters.getPreviousPeers().isEmpty()
        || followers.size() <= lastOfMajority) {
      return Optional.empty();
    }
    long now = System.nanoTime();
    long term = division.getInfo().getCurrentTerm();
    if (term != owedIn || division.getRaftLog().getFlushIndex() >= owed) {
      owed = followers.get(lastOfMajority).getMatchIndex();
      owedIn = term;
      owedSince = now;
    }
    if (now - owedSince < LATE.toNanos() || now - notBefore < 0) {
      return Optional.empty();
    }
    notBefore = now + BETWEEN_HAND_OVERS.toNanos();
    return Optional.of(followers.get(0));
  }

  private void handOver(FollowerInfo successor) {
    LOG.warn("This root's disk holds up all commits, so it asks {} to lead", successor.getId());
    TermIndex last = division.getRaftLog().getTermIndex(successor.getMatchIndex());
    try {
      if (last != null) {
        transport.startLeaderElection(
            Replica.takeOver(
                division.getMemberId().getGroupId(), division.getId(), successor.getId(), last));
      }
    } catch (IOException e) {
      LOG.warn("{} does not take over: {}", successor.getId(), e.getMessage());
    }
  }
}
