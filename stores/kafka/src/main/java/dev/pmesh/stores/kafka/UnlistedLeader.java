package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;

import java.util.Optional;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.raft.FollowerState;
import org.apache.kafka.raft.QuorumState;

/**
 * Lets a broker reach an active controller that was {@linkplain Membership added} since its start.
 * Kafka looks for that address only in the node's list, though its own controller has it from the
 * election. Public for the code that it puts into Kafka.
 */
public final class UnlistedLeader {
  private UnlistedLeader() {}

  static void install() {
    KafkaClasses kafka = new KafkaClasses();
    kafka.define(
        FollowerState.class,
        kafka
            .edit("org.apache.kafka.raft.KafkaRaftClient")
            .visit(hook(VoterNode.class, named("voterNode"))));
  }

  /** For the hook. Empty unless this node follows that one. */
  public static Optional<Node> find(QuorumState quorum, int id, ListenerName listener) {
    try {
      FollowerState state = quorum.followerStateOrThrow();
      return state.leaderId() == id ? Optional.of(state.leaderNode(listener)) : Optional.empty();
    } catch (IllegalStateException followsNobody) {
      return Optional.empty();
    }
  }

  @SuppressWarnings("UnusedVariable") // Byte Buddy turns the assignment into the method's result.
  private static final class VoterNode {
    @Advice.OnMethodExit
    static void exit(
        @Advice.FieldValue("quorum") QuorumState quorum,
        @Advice.Argument(0) int id,
        @Advice.Argument(1) ListenerName listener,
        @Advice.Return(readOnly = false) Optional<Node> node) {
      node = node.isPresent() ? node : find(quorum, id, listener);
    }
  }
}
