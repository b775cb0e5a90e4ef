package dev.pmesh.control.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.wire.ConsensusGrpc;
import dev.pmesh.protocol.wire.RaftCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Carries Ratis's messages over the node's own port. They get its TLS and role checks, and a check
 * that Ratis's transports lack: that the peer at an address is the one that was meant.
 */
public final class RaftTransport implements RaftServerRpc {
  private static final String PARAMETER = "pmesh.transport";
  private static final int BYTES_A_MILLISECOND = 1_000;
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration AFTER_A_FAILED_SNAPSHOT = Duration.ofMillis(100);

  /** Ratis makes its transport from a class name. */
  public static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return new ServerFactory() {
        @Override
        public RaftServerRpc newRaftServerRpc(RaftServer server) {
          return parameters.getNonNull(PARAMETER, RaftTransport.class);
        }

        @Override
        public LogAppender newLogAppender(
            RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
          RaftTransport transport = parameters.getNonNull(PARAMETER, RaftTransport.class);
          transport.newcomers.sendingTo(leader, follower);
          LogAppender appender = ServerFactory.super.newLogAppender(server, leader, follower);
          transport.heartbeats.accompany(appender);
          return appender;
        }

        @Override
        public RpcType getRpcType() {
          return Type.this;
        }
      };
    }
  }

  private final Channels channels;
  private final InetSocketAddress self;
  private final Newcomers newcomers;
  private final Channels forHeartbeats;
  private final Heartbeats heartbeats = new Heartbeats(this::heartbeat);
  private final Map<RaftPeerId, String> addresses = new ConcurrentHashMap<>();
  private volatile Supplier<Duration> patience = () -> PATIENCE;

  RaftTransport(Channels channels, InetSocketAddress self, Newcomers newcomers) {
    this.channels = channels;
    this.self = self;
    this.newcomers = newcomers;
    // Behind megabytes of entries on one connection, a heartbeat would be just as late.
    this.forHeartbeats = channels.separate();
  }

  Heartbeats heartbeats() {
    return heartbeats;
  }

  void follow(Tempo tempo) {
    patience = () -> tempo.stretch(PATIENCE);
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(PARAMETER, this, RaftTransport.class);
    return parameters;
  }

  static ByteString deliver(RaftCall call, RaftServer server) throws IOException {
    var bytes = call.getMessage().asReadOnlyByteBuffer();
    MessageLite reply =
        switch (call.getKind()) {
          case APPEND_ENTRIES -> server.appendEntries(AppendEntriesRequestProto.parseFrom(bytes));
          case REQUEST_VOTE -> server.requestVote(RequestVoteRequestProto.parseFrom(bytes));
          case INSTALL_SNAPSHOT ->
              server.installSnapshot(InstallSnapshotRequestProto.parseFrom(bytes));
          case START_ELECTION ->
              server.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(bytes));
          case UNRECOGNIZED -> throw new IOException("unknown kind of Raft message");
        };
    return ByteString.copyFrom(reply.toByteArray());
  }

  /** Who sent entries or asks for a vote. Null for other calls. */
  static @Nullable RaftPeerId sender(RaftCall call) throws IOException {
    var bytes = call.getMessage().asReadOnlyByteBuffer();
    RaftRpcRequestProto header =
        switch (call.getKind()) {
          case APPEND_ENTRIES -> AppendEntriesRequestProto.parseFrom(bytes).getServerRequest();
          case REQUEST_VOTE -> RequestVoteRequestProto.parseFrom(bytes).getServerRequest();
          default -> null;
        };
    return header == null ? null : RaftPeerId.valueOf(header.getRequestorId());
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return AppendEntriesReplyProto.parseFrom(
        send(RaftCall.Kind.APPEND_ENTRIES, request.getServerRequest(), request));
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    return RequestVoteReplyProto.parseFrom(
        send(RaftCall.Kind.REQUEST_VOTE, request.getServerRequest(), request));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      return InstallSnapshotReplyProto.parseFrom(
          send(RaftCall.Kind.INSTALL_SNAPSHOT, request.getServerRequest(), request));
    } catch (IOException e) {
      // Ratis pauses after a failed append, but would retry this, and log it, with no pause.
      Uninterruptibles.sleepUninterruptibly(AFTER_A_FAILED_SNAPSHOT);
      throw e;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        send(RaftCall.Kind.START_ELECTION, request.getServerRequest(), request));
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {
    peers.forEach(peer -> addresses.put(peer.getId(), peer.getAddress()));
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return self;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {
    // send has dealt with the connection.
    newcomers.callFailed(peer);
  }

  @Override
  public void start() {
    // The node owns the server and the channels, which outlive an incarnation.
  }

  @Override
  public void close() {
    heartbeats.close();
    forHeartbeats.close();
  }

  private AppendEntriesReplyProto heartbeat(AppendEntriesRequestProto request) throws IOException {
    return AppendEntriesReplyProto.parseFrom(
        send(forHeartbeats, RaftCall.Kind.APPEND_ENTRIES, request.getServerRequest(), request));
  }

  private byte[] send(RaftCall.Kind kind, RaftRpcRequestProto header, MessageLite message)
      throws IOException {
    return send(channels, kind, header, message);
  }

  private byte[] send(
      Channels over, RaftCall.Kind kind, RaftRpcRequestProto header, MessageLite message)
      throws IOException {
    RaftPeerId to = RaftPeerId.valueOf(header.getReplyId());
    String address = addresses.get(to);
    if (address == null) {
      throw new IOException("no address is known for " + to);
    }
    ByteString bytes = ByteString.copyFrom(message.toByteArray());
    RaftCall call =
        RaftCall.newBuilder().setTo(to.toString()).setKind(kind).setMessage(bytes).build();
    try {
      return ConsensusGrpc.newBlockingStub(over.to(address))
          .withDeadlineAfter(patience.get().plusMillis(bytes.size() / BYTES_A_MILLISECOND))
          .raft(call)
          .getData()
          .toByteArray();
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.CANCELLED && Thread.interrupted()) {
        throw new InterruptedIOException("stopped while calling " + to);
      }
      over.failed(address, e);
      throw new IOException(to + ": " + e.getMessage());
    }
  }
}
