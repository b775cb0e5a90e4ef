package dev.pmesh.control.root;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.control.raft.Replica;
import dev.pmesh.control.rpc.Access;
import dev.pmesh.control.rpc.SharedRead;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.wire.Age;
import dev.pmesh.protocol.wire.Ages;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.ConsensusGrpc;
import dev.pmesh.protocol.wire.ConsentsGrpc;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import io.grpc.Context;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** Linearizable writes and reads of the ledger, from any member. */
final class Consensus {
  /** Longer than an election, and shorter than the time that callers allow one root. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final Duration PAUSE = Duration.ofMillis(25);
  private static final Duration BETWEEN_REGISTRY_READS = Duration.ofMillis(25);
  private static final Duration FORWARD = Duration.ofSeconds(1);
  private static final int BYTES_A_MILLISECOND = 500;

  private final Supplier<Incarnation> current;
  private final Channels channels;
  private final SharedRead<Ledger> registryReads =
      new SharedRead<>(this::read, BETWEEN_REGISTRY_READS);

  Consensus(Supplier<Incarnation> current, Channels channels) {
    this.current = current;
    this.channels = channels;
  }

  /** What this root has applied, which may be behind. Absent unless it is a member. */
  Optional<Ledger> local() {
    return current.get().ledger();
  }

  /** The ledger with all that was committed before this call. */
  Ledger read() throws IOException {
    Incarnation self = member();
    Replica replica = self.replica().orElseThrow(Consensus::notMember);
    replica.awaitApplied(
        submit(replica, Ledger.command().setRead(true).build()), replica.tempo().stretch(PATIENCE));
    Ledger ledger = self.ledger().orElseThrow(Consensus::notMember);
    ledger.requireNotRevoked(Access.certificate());
    return ledger;
  }

  /** A ledger that has an edition if any has, without asking the leader if this root's has. */
  Ledger having(long edition) throws IOException {
    Ledger ledger = local().orElseThrow(Consensus::notMember);
    return ledger.inForce().edition() < edition ? read() : ledger;
  }

  /**
   * The newest editions of at least an age. Any root's answer is true, but only the leader is sure
   * to have applied an edition before it was acknowledged.
   */
  Ages olderThan(Age age, boolean askLeader) throws IOException {
    Replica replica = member().replica().orElseThrow(Consensus::notMember);
    String leader = replica.leaderAddress().orElse(null);
    if (!askLeader || leader == null || replica.isLeader()) {
      return local().orElseThrow(Consensus::notMember).olderThan(age.getNanos());
    }
    return ConsentsGrpc.newBlockingStub(channels.to(leader))
        .withDeadlineAfter(replica.tempo().stretch(FORWARD))
        .before(age);
  }

  /** Commits a command that is safe to apply twice, and throws if the ledger rejects it. */
  Outcome write(Command.Builder command) throws IOException {
    command.setCaller(Access.certificate());
    return accepted(submit(member().replica().orElseThrow(Consensus::notMember), command.build()));
  }

  RegistryReply registry(RegistryRequest request) throws IOException {
    // This root may not have applied a resume yet that the leader has confirmed.
    if (local().orElseThrow(Consensus::notMember).view().suspended() && read().view().suspended()) {
      throw Seeds.suspended();
    }
    Command.Builder command = Ledger.command();
    return switch (request.getOperationCase()) {
      case RAISE, SWAP -> write(command.setId(request.getId()).setRegistry(request)).getRegistry();
      case FILING -> write(command.setFiling(request.getFiling())).getRegistry();
      case ANNOUNCE -> write(command.setAnnounce(request.getAnnounce())).getRegistry();
      default -> registryReads.get().read(request);
    };
  }

  static Outcome accepted(Outcome outcome) {
    if (outcome.getCode() != Status.Code.OK.value()) {
      throw Status.fromCodeValue(outcome.getCode())
          .withDescription(outcome.getMessage())
          .asRuntimeException();
    }
    return outcome;
  }

  static IOException notMember() {
    return new IOException(
        "this root has not been admitted since it started; that takes a running majority of the"
            + " other roots, or all roots together, and on empty folders 'pmesh control found'");
  }

  private Incarnation member() throws IOException {
    Incarnation self = current.get();
    if (self.ledger().isEmpty()) {
      throw notMember();
    }
    return self;
  }

  private Outcome submit(Replica replica, Command command) throws IOException {
    long end = System.nanoTime() + replica.tempo().stretch(PATIENCE).toNanos();
    while (true) {
      try {
        return replica.isLeader() ? replica.submit(command) : forward(replica, command);
      } catch (IOException e) {
        // After a cold start it is a later incarnation that can answer, so the caller should retry.
        if (!replica.isAlive() || System.nanoTime() - end > 0 || Context.current().isCancelled()) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }

  private Outcome forward(Replica replica, Command command) throws IOException {
    String leader =
        replica.leaderAddress().orElseThrow(() -> new IOException("the roots have no leader"));
    Future<Outcome> outcome =
        ConsensusGrpc.newFutureStub(channels.to(leader))
            .withDeadlineAfter(
                replica
                    .tempo()
                    .stretch(FORWARD)
                    .plusMillis(command.getSerializedSize() / BYTES_A_MILLISECOND))
            .submit(command);
    while (true) {
      try {
        return Objects.requireNonNull(Uninterruptibles.getUninterruptibly(outcome, PAUSE));
      } catch (ExecutionException e) {
        throw new IOException("the leader at " + leader + " did not commit: " + e.getMessage(), e);
      } catch (TimeoutException e) {
        // A frozen leader is waited for only until there is another.
        if (replica.leaderAddress().filter(now -> !now.equals(leader)).isPresent()) {
          outcome.cancel(false);
          throw new IOException("the root at " + leader + " no longer leads", e);
        }
      }
    }
  }
}
