package dev.pmesh.control.root;

import com.google.protobuf.Empty;
import dev.pmesh.control.raft.Replica;
import dev.pmesh.control.rpc.Access;
import dev.pmesh.control.rpc.Replies;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.internal.lease.FormatsRead;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Chunk;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.ConsensusGrpc;
import dev.pmesh.protocol.wire.Farewell;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.ProbeRequest;
import dev.pmesh.protocol.wire.RaftCall;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.Seat;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What a root answers to other control nodes. */
final class ConsensusService extends ConsensusGrpc.ConsensusImplBase {
  /** Well within a {@link FenceWatch}'s spell, which fails if it has heard from no majority. */
  private static final Duration LONG_POLL = Duration.ofMillis(500);

  private final Supplier<Incarnation> current;
  private final Granting granting;
  private final Consumer<Member> onWaitingRoot;
  private final RootList roots;

  ConsensusService(
      Supplier<Incarnation> current,
      Granting granting,
      Consumer<Member> onWaitingRoot,
      RootList roots) {
    this.onWaitingRoot = onWaitingRoot;
    this.current = current;
    this.granting = granting;
    this.roots = roots;
  }

  @Override
  public void probe(ProbeRequest request, StreamObserver<RootReport> out) {
    if (request.getWaiting() && callerIsRoot()) {
      onWaitingRoot.accept(new Member(Access.caller().name(), request.getAddress()));
    }
    granting.awaitClear(request.getClear(), LONG_POLL);
    Replies.one(out, () -> current.get().report());
  }

  @Override
  public void raft(RaftCall call, StreamObserver<Chunk> out) {
    Replies.one(
        out,
        () -> {
          require(callerIsRoot());
          return Chunk.newBuilder().setData(replica().deliver(call)).build();
        });
  }

  @Override
  public void seed(Founding founding, StreamObserver<Chunk> out) {
    Replies.buffers(
        out,
        () -> {
          require(callerIsRoot());
          return current.get().seed(founding);
        });
  }

  @Override
  public void leave(Farewell farewell, StreamObserver<Empty> out) {
    Replies.none(
        out,
        () -> {
          require(callerIsRoot() && Access.caller().name().equals(farewell.getSeat().getName()));
          current.get().inherit(farewell);
        });
  }

  @Override
  public void admit(Seat newcomer, StreamObserver<Empty> out) {
    Replies.none(
        out,
        () -> {
          require(callerIsRoot() && Access.caller().name().equals(newcomer.getName()));
          replica().admit(newcomer);
        });
  }

  @Override
  public void submit(Command command, StreamObserver<Outcome> out) {
    Replies.one(
        out,
        () -> {
          // All that a warden may commit is what it knows of cells, revocations and its position.
          require(
              callerIsRoot()
                  || command.hasCell()
                  || command.hasRecalled()
                  || command.getShowing().getWarden().equals(Access.caller().name()));
          // A root stops at an entry that it cannot read, so none may come of a warden's memory.
          Optional<String> unreadable =
              FormatsRead.THIS_BUILD.refusal(Role.CONTROL, command.getRecalled().getFormats());
          if (unreadable.isPresent()) {
            throw Status.FAILED_PRECONDITION
                .withDescription("at the leading root, " + unreadable.get())
                .asRuntimeException();
          }
          return replica().submit(command);
        });
  }

  private boolean callerIsRoot() {
    return roots.has(Access.caller().name());
  }

  private static void require(boolean allowed) {
    if (!allowed) {
      throw Status.PERMISSION_DENIED
          .withDescription(Access.caller() + " is not the root that may ask this")
          .asRuntimeException();
    }
  }

  private Replica replica() throws IOException {
    return current.get().replica().orElseThrow(Consensus::notMember);
  }
}
