package dev.pmesh.control.raft;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.protocol.internal.lease.Farewells;
import dev.pmesh.protocol.internal.link.Birthmark;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.RaftCall;
import dev.pmesh.protocol.wire.RaftGroupName;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.Seat;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.SizeInBytes;
import org.jspecify.annotations.Nullable;

/** One incarnation's Raft server. It always starts on a new, empty store. */
public final class Replica implements AutoCloseable {
  static final SizeInBytes MAX_ENTRY = SizeInBytes.valueOf("8MB");

  /** The largest command, leaving room for Ratis's own fields. */
  public static final int MAX_COMMAND_BYTES = MAX_ENTRY.getSizeInt() - 4096;

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration CONFIRMATION = Duration.ofSeconds(1);

  private record Grudge(RaftPeerId against, long untilNanos) {}

  private final ClientId client = ClientId.randomId();
  private final Newcomers newcomers = new Newcomers();
  private final Path store;
  private final @Nullable LogEnd logEnd;
  private final LedgerMachine machine;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Tempo tempo;
  private final RaftTransport transport;
  private final OwnDisk ownDisk;
  private final RaftGroupName group;
  private final RaftGroupId groupId;
  private volatile boolean failedASnapshot;
  private volatile @Nullable Grudge grudge;

  /**
   * Starts Raft.
   *
   * @param seed for a founder, the state whose roster is the first configuration; null to join
   * @param onApplied called on Raft's thread after each change of the ledger
   */
  public Replica(
      Seat self,
      RaftGroupName group,
      @Nullable StoredState seed,
      Path store,
      Channels channels,
      Runnable onApplied)
      throws IOException {
    this.store = store;
    this.group = group;
    groupId = RaftGroupId.valueOf(new UUID(group.getEpoch(), group.getId()));
    machine = new LedgerMachine(seed, onApplied);
    List<Seat> founders =
        seed == null ? List.of() : seed.state().getDirectory().getRoster().getSeatsList();
    logEnd = founders.size() == 1 ? new LogEnd(store) : null;
    HostAndPort address = HostAndPort.fromString(self.getAddress());
    transport =
        new RaftTransport(
            channels, new InetSocketAddress(address.getHost(), address.getPort()), newcomers);
    server =
        RaftServer.newBuilder()
            .setServerId(peer(self).getId())
            .setGroup(RaftGroup.valueOf(groupId, founders.stream().map(Replica::peer).toList()))
            .setStateMachine(machine)
            .setProperties(RaftSettings.of(store))
            .setParameters(transport.asParameters())
            .setOption(RaftStorage.StartupOption.FORMAT)
            .build();
    try {
      server.start();
      division = server.getDivision(groupId);
      Birthmark.put(store);
      RootDisk.sync(store);
      tempo = Tempo.govern(division);
      transport.follow(tempo);
      ownDisk = new OwnDisk(division, transport);
    } catch (IOException | RuntimeException e) {
      transport.close();
      server.close();
      throw e;
    }
  }

  public Tempo tempo() {
    return tempo;
  }

  public Optional<Ledger> ledger() {
    return Optional.ofNullable(machine.ledger());
  }

  /** False once Ratis has shut itself down, as after a long pause, or can write no more. */
  public boolean isAlive() {
    return division.getInfo().isAlive() && !machine.hasLogFailed();
  }

  public boolean isLeader() {
    return division.getInfo().isLeaderReady();
  }

  public Optional<String> leaderAddress() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .map(leader -> division.getRaftConf().getPeer(leader))
        .map(RaftPeer::getAddress);
  }

  /**
   * Whether Ratis threw while it installed one. Its state is then unknown, and retries may fail.
   */
  public boolean hasFailedASnapshot() {
    return failedASnapshot;
  }

  /** The index of the last entry that this root has applied, or a negative number. */
  public long applied() {
    return division.getInfo().getLastAppliedIndex();
  }

  /**
   * For a while, takes neither entries nor requests for votes from the present leader. If a
   * majority does that, it elects another.
   */
  public void shunLeader(Duration time) {
    RaftPeerId leader = division.getInfo().getLeaderId();
    if (leader != null && !leader.equals(server.getId())) {
      grudge = new Grudge(leader, System.nanoTime() + time.toNanos());
    }
  }

  /** Starts an election at once, as if the leader had asked this follower to take over. */
  public void standForElection() throws IOException {
    RaftPeerId leader = division.getInfo().getLeaderId();
    TermIndex last =
        Objects.requireNonNullElse(
            division.getRaftLog().getLastEntryTermIndex(), machine.getLastAppliedTermIndex());
    if (leader != null) {
      server.startLeaderElection(takeOver(groupId, leader, server.getId(), last));
    }
  }

  static StartLeaderElectionRequestProto takeOver(
      RaftGroupId group, RaftPeerId leader, RaftPeerId successor, TermIndex last) {
    return StartLeaderElectionRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(leader.toByteString())
                .setReplyId(successor.toByteString())
                .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(group.toByteString())))
        .setLeaderLastEntry(last.toProto())
        .build();
  }

  public com.google.protobuf.ByteString deliver(RaftCall call) throws IOException {
    if (!call.getTo().equals(server.getId().toString())) {
      throw new IOException(call.getTo() + " is no longer here");
    }
    Grudge held = grudge;
    if (held != null
        && System.nanoTime() - held.untilNanos < 0
        && held.against.equals(RaftTransport.sender(call))) {
      throw new IOException("this root could commit nothing through " + held.against);
    }
    if (call.getKind() != RaftCall.Kind.INSTALL_SNAPSHOT) {
      long began = System.nanoTime();
      var reply = RaftTransport.deliver(call, server);
      tempo.wroteIn(Duration.ofNanos(System.nanoTime() - began));
      return reply;
    }
    // One at a time: a leader that has given up on a slow install sends the next while it runs.
    synchronized (this) {
      try {
        var reply = RaftTransport.deliver(call, server);
        RootDisk.sync(store);
        return reply;
      } catch (IOException | RuntimeException e) {
        failedASnapshot = true;
        throw e;
      }
    }
  }

  /** As the leader: commits a command or answers a read. A failed one may still be committed. */
  public Outcome submit(Command command) throws IOException {
    Outcome outcome = command.getRead() && !Ledger.mayChange(command) ? read() : commit(command);
    if (!command.hasTick() && !command.hasRegistry()) {
      // Followers hear of a commit with the next entry, or else only with Ratis's next heartbeat.
      // That is soon enough for these two, as a read of the registry comes through here as well.
      transport.heartbeats().announce(outcome.getIndex());
    }
    if (logEnd != null) {
      logEnd.note(outcome.getIndex());
    }
    return outcome.toBuilder().setGroup(group).build();
  }

  private Outcome commit(Command command) throws IOException {
    long began = System.nanoTime();
    RaftClientReply reply = await(append(command));
    tempo.wroteIn(Duration.ofNanos(System.nanoTime() - began));
    return Outcome.parseFrom(reply.getMessage().getContent().toByteArray());
  }

  /** Raft's read index: what was committed before a majority confirmed this leader. */
  private Outcome read() throws IOException {
    long term = division.getInfo().getCurrentTerm();
    if (!isLeader()) {
      throw new IOException("this root does not lead");
    }
    long committed = division.getRaftLog().getLastCommittedIndex();
    transport.heartbeats().confirm(division, term, tempo.stretch(CONFIRMATION));
    awaitApplied(Outcome.newBuilder().setIndex(committed).build(), PATIENCE);
    return Outcome.newBuilder().setIndex(machine.changedAt()).build();
  }

  private CompletableFuture<RaftClientReply> append(Command command) throws IOException {
    return server.submitClientRequestAsync(
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setCallId(CallId.getAndIncrement())
            .setServerId(server.getId())
            .setGroupId(groupId)
            .setType(RaftClientRequest.writeRequestType())
            .setMessage(Message.valueOf(ByteString.copyFrom(command.toByteArray())))
            .build());
  }

  /** Waits until this root has the state that followed a command, which any root has committed. */
  public void awaitApplied(Outcome outcome, Duration patience) throws IOException {
    // A root that slept through a cold start still knows a leader's address, and indexes start
    // over.
    if (outcome.hasGroup() && !outcome.getGroup().equals(group)) {
      throw new IOException("the other roots have started anew without this one");
    }
    try {
      if (!machine.awaitApplied(outcome.getIndex(), patience.toNanos())) {
        throw new IOException("this root is behind the leader");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /**
   * As the leader: puts a newcomer in its predecessor's place. Raft's joint consensus needs a
   * majority of the old configuration, in which the newcomer has no vote.
   */
  public void admit(Seat newcomer) throws IOException {
    List<RaftPeer> peers = new ArrayList<>(division.getRaftConf().getCurrentPeers());
    if (newcomer.getReturning()
        && peers.stream()
            .map(Replica::seat)
            .anyMatch(
                seat ->
                    seat.getName().equals(newcomer.getName())
                        && !seat.getAddress().equals(newcomer.getAddress()))) {
      throw new IOException("another process has taken the seat of root " + newcomer.getName());
    }
    newcomers.asks(newcomer.getName(), peer(newcomer).getId());
    var change =
        SetConfigurationRequest.Arguments.newBuilder().setServersInCurrentConf(List.copyOf(peers));
    peers.removeIf(peer -> seat(peer).getName().equals(newcomer.getName()));
    peers.add(peer(newcomer));
    change.setServersInNewConf(peers).setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET);
    await(
        server.setConfigurationAsync(
            new SetConfigurationRequest(
                client, server.getId(), groupId, CallId.getAndIncrement(), change.build())));
    RaftConfiguration now = division.getRaftConf();
    if (!now.getPreviousPeers().isEmpty()
        || !Set.copyOf(now.getCurrentPeers()).equals(Set.copyOf(peers))) {
      throw new IOException("another root is being admitted");
    }
    Roster.Builder roster = Roster.newBuilder().setRevision(now.getLogEntryIndex());
    peers.forEach(peer -> roster.addSeats(seat(peer)));
    submit(Ledger.command().setRoster(roster).build());
  }

  /** Whether these incarnations have enough votes, by the configuration that this one knows. */
  public boolean canElect(Set<Long> incarnations) {
    RaftConfiguration known = division.getRaftConf();
    return Stream.of(known.getCurrentPeers(), known.getPreviousPeers())
        .filter(voters -> !voters.isEmpty())
        .allMatch(
            voters ->
                voters.stream().filter(v -> incarnations.contains(seat(v).getIncarnation())).count()
                    > voters.size() / 2);
  }

  /** Call after {@link #close}. */
  public Farewells.Ending ending() {
    RaftConfiguration last = division.getRaftConf();
    var voters = Stream.concat(last.getCurrentPeers().stream(), last.getPreviousPeers().stream());
    return new Farewells.Ending(
        voters.map(Replica::seat).toList(),
        Math.max(applied(), division.getRaftLog().getFlushIndex()));
  }

  @Override
  public void close() throws IOException {
    transport.close();
    server.close();
    machine.release();
  }

  private RaftClientReply watch(CompletableFuture<RaftClientReply> pending)
      throws ExecutionException, InterruptedException, TimeoutException {
    for (long looks = PATIENCE.dividedBy(OwnDisk.BETWEEN_LOOKS); ; looks--) {
      try {
        return pending.get(OwnDisk.BETWEEN_LOOKS.toMillis(), TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        if (looks <= 1) {
          throw e;
        }
        ownDisk.look();
      }
    }
  }

  private RaftClientReply await(CompletableFuture<RaftClientReply> pending) throws IOException {
    try {
      RaftClientReply reply = watch(pending);
      if (!reply.isSuccess()) {
        throw new IOException("Raft did not commit: " + reply.getException());
      }
      return reply;
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("Raft did not commit: " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private static RaftPeer peer(Seat seat) {
    String id = Long.toHexString(seat.getIncarnation()) + "_" + seat.getName();
    return RaftPeer.newBuilder()
        .setId(RaftPeerId.valueOf(id))
        .setAddress(seat.getAddress())
        .build();
  }

  static Seat seat(RaftPeer peer) {
    List<String> id = Splitter.on('_').limit(2).splitToList(peer.getId().toString());
    return Seat.newBuilder()
        .setIncarnation(Long.parseUnsignedLong(id.get(0), 16))
        .setName(id.get(1))
        .setAddress(peer.getAddress())
        .build();
  }
}
