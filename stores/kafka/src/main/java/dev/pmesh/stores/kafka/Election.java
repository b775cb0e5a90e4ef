package dev.pmesh.stores.kafka;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.server.common.KRaftVersion;

/**
 * The last KRaft election that a node knows of. An old disk has forgotten some: it could vote twice
 * in one epoch, and Kafka halts when a peer tells it that it is the leader.
 *
 * @param leader a node id, or {@link #NOBODY}
 */
record Election(int epoch, int leader) {
  static final int NOBODY = -1;

  static Election read(Path metadata) {
    return store(metadata)
        .readElectionState()
        .map(state -> new Election(state.epoch(), state.leaderIdOrSentinel()))
        .orElse(new Election(0, NOBODY));
  }

  /**
   * Where a starting node takes up elections: as a follower if another node won the newest one, and
   * otherwise in an epoch in which it cannot have voted or led.
   */
  static Election resume(int self, Collection<Election> known) {
    int newest = known.stream().mapToInt(Election::epoch).max().orElseThrow();
    return known.stream()
        .filter(e -> e.epoch == newest && e.leader != self && e.leader != NOBODY)
        .findAny()
        .orElse(new Election(newest + 1, NOBODY));
  }

  void write(Path metadata, Set<Integer> voters) throws IOException {
    Files.createDirectories(metadata);
    store(metadata)
        .writeElectionState(
            leader == NOBODY
                ? ElectionState.withUnknownLeader(epoch, voters)
                : ElectionState.withElectedLeader(epoch, leader, Optional.empty(), voters),
            KRaftVersion.KRAFT_VERSION_0);
  }

  private static FileQuorumStateStore store(Path metadata) {
    return new FileQuorumStateStore(
        metadata.resolve(FileQuorumStateStore.DEFAULT_FILE_NAME).toFile());
  }
}
