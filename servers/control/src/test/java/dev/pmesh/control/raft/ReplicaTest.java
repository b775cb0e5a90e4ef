package dev.pmesh.control.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.ledger.Seeds;
import dev.pmesh.control.rpc.Replies;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Chunk;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.ConsensusGrpc;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.RaftCall;
import dev.pmesh.protocol.wire.RaftGroupName;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Seat;
import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReplicaTest {
  private static final Duration LONG = Duration.ofSeconds(90);

  @TempDir Path dir;

  @Test
  void aPlaceInALaterGroupsLogSaysNothingAboutThisOne() throws IOException {
    try (Channels channels = new Channels(credentials());
        Replica overslept = found(1, channels);
        Replica later = found(2, channels)) {
      overslept.awaitApplied(overslept.submit(Ledger.command().build()), LONG);
      Outcome read = later.submit(Ledger.command().build());

      later.awaitApplied(read, LONG);
      assertThatThrownBy(() -> overslept.awaitApplied(read, LONG))
          .hasMessageContaining("started anew");
    }
  }

  @Test
  void aFollowerThatStandsTakesOverWithAllThatWasCommitted() throws IOException {
    withPair(
        call -> {},
        (a, b) -> {
          await().atMost(LONG).until(() -> a.isLeader() || b.isLeader());
          Replica follower = a.isLeader() ? b : a;
          Outcome committed = (a.isLeader() ? a : b).submit(Ledger.command().setSettled(1).build());
          follower.awaitApplied(committed, LONG);

          await()
              .atMost(LONG)
              .pollInterval(Duration.ofMillis(500))
              .until(
                  () -> {
                    follower.standForElection();
                    return follower.isLeader();
                  });
          assertThat(follower.submit(Ledger.command().build()).getIndex())
              .isEqualTo(committed.getIndex());
        });
  }

  /** A root answers a vote or an entry only once it is on its disk. */
  @Test
  void rootsWhoseEveryAnswerOutlastsAnElectionStillCommit() throws IOException {
    Consumer<RaftCall> slowDisk =
        call ->
            Uninterruptibles.sleepUninterruptibly(
                Duration.ofMillis(writesNothing(call) ? 0 : 1_200));
    withPair(
        slowDisk,
        (a, b) ->
            await()
                .atMost(LONG.multipliedBy(2))
                .ignoreException(IOException.class)
                .until(
                    () -> (a.isLeader() ? a : b).submit(Ledger.command().setSettled(1).build()),
                    outcome -> outcome.getIndex() > 1));
  }

  /** As a large entry on a thin link does. */
  @Test
  void anEntryThatTravelsForLongerThanAnElectionTimeoutCostsNoElection() throws IOException {
    AtomicInteger votesAsked = new AtomicInteger();
    AtomicBoolean thin = new AtomicBoolean();
    Predicate<RaftCall> link =
        call -> {
          if (thin.get() && call.getKind() == RaftCall.Kind.REQUEST_VOTE && !writesNothing(call)) {
            votesAsked.incrementAndGet();
          } else if (thin.get() && call.getMessage().size() > 1 << 20) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2_500));
          }
          return true;
        };
    withPair(
        link,
        call -> {},
        (a, b) -> {
          Replica leader = settledLeader(a, b);
          thin.set(true);
          var large = Ledger.command().setSealKey(ByteString.copyFrom(new byte[2 << 20]));
          assertThat(leader.submit(large.setSettled(2).build()).getCode()).isZero();
          assertThat(leader.isLeader()).isTrue();
          assertThat(votesAsked).hasValue(0);
        });
  }

  @Test
  void aReadAppendsNothingAndALeaderThatIsCutOffAnswersNone() throws IOException {
    AtomicBoolean connected = new AtomicBoolean(true);
    Command read = Ledger.command().setRead(true).build();
    withPair(
        call -> connected.get(),
        call -> {},
        (a, b) -> {
          Replica leader = settledLeader(a, b);
          Replica follower = leader.equals(a) ? b : a;
          Outcome written = leader.submit(Ledger.command().setSettled(2).build());
          for (int i = 0; i < 100; i++) {
            Outcome seen = leader.submit(read);
            assertThat(seen.getIndex()).isEqualTo(written.getIndex());
            follower.awaitApplied(seen, LONG);
          }
          assertThat(leader.applied()).isEqualTo(written.getIndex());
          assertThatThrownBy(() -> follower.submit(read)).isInstanceOf(IOException.class);

          // It takes itself for the leader for a second more, and its commit index stands still.
          connected.set(false);
          assertThatThrownBy(() -> leader.submit(read)).isInstanceOf(IOException.class);
        });
  }

  /** The answers were true when they were given, and arrive after the next read has begun. */
  @Test
  void lateAnswersToAnEarlierReadLetNoDeposedLeaderAnswerALaterOne() throws Exception {
    Command read = Ledger.command().setRead(true).build();
    Map<String, Replica> replicas = new ConcurrentHashMap<>();
    Set<String> slow = ConcurrentHashMap.newKeySet();
    Set<String> cutOff = ConcurrentHashMap.newKeySet();
    CountDownLatch inTransit = new CountDownLatch(2);
    CountDownLatch arrive = new CountDownLatch(1);
    Consumer<RaftCall> delay =
        call -> {
          if (slow.contains(sender(call))) {
            inTransit.countDown();
            Uninterruptibles.awaitUninterruptibly(arrive);
          }
        };
    Predicate<RaftCall> link =
        call -> !cutOff.contains(call.getTo()) && !cutOff.contains(sender(call));
    Credentials credentials = credentials();
    Server server = serve(credentials, postTo(replicas, link, delay));
    List<Seat> seats = Stream.of("a", "b", "c").map(n -> seat(n, server.getPort(), 1)).toList();
    StoredState seed = seed(1, seats);
    ExecutorService readers = Executors.newCachedThreadPool();
    try (Channels channels = new Channels(credentials);
        Replica a =
            new Replica(seats.get(0), group(1), seed, dir.resolve("a"), channels, () -> {});
        Replica b =
            new Replica(seats.get(1), group(1), seed, dir.resolve("b"), channels, () -> {});
        Replica c =
            new Replica(seats.get(2), group(1), seed, dir.resolve("c"), channels, () -> {})) {
      replicas.putAll(Map.of("1_a", a, "1_b", b, "1_c", c));
      Replica deposed = settledLeader(a, b, c);
      Set<String> itsId = Maps.filterValues(replicas, deposed::equals).keySet();
      List<Replica> others = Stream.of(a, b, c).filter(one -> !one.equals(deposed)).toList();

      slow.addAll(itsId);
      var unused = readers.submit(() -> deposed.submit(read));
      assertThat(inTransit.await(LONG.toSeconds(), TimeUnit.SECONDS)).isTrue();
      cutOff.addAll(itsId);
      others.get(0).standForElection();
      Outcome written = onLeader(others, Ledger.command().setSettled(2).build());
      Future<Outcome> stale = readers.submit(() -> deposed.submit(read));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
      arrive.countDown();

      assertThatThrownBy(stale::get).hasCauseInstanceOf(IOException.class);
      assertThat(onLeader(others, read).getIndex()).isEqualTo(written.getIndex());
    } finally {
      arrive.countDown();
      readers.shutdownNow();
      server.shutdownNow();
    }
  }

  @Test
  void aLeaderWhoseOwnDiskStallsHasAnotherTakeOver() throws Exception {
    Map<String, Replica> replicas = new ConcurrentHashMap<>();
    Credentials credentials = credentials();
    Server server = serve(credentials, postTo(replicas, call -> true));
    List<Seat> seats = Stream.of("a", "b", "c").map(n -> seat(n, server.getPort(), 1)).toList();
    CountDownLatch recovered = new CountDownLatch(1);
    try (Channels channels = new Channels(credentials)) {
      for (Seat seat : seats) {
        Path store = dir.resolve(seat.getName());
        replicas.put(
            "1_" + seat.getName(),
            new Replica(seat, group(1), seed(1, seats), store, channels, () -> {}));
      }
      Replica stalled = settledLeader(replicas.values().toArray(Replica[]::new));
      List<Replica> others = replicas.values().stream().filter(r -> !r.equals(stalled)).toList();

      // Ratis runs this on the thread that writes its log, after each flush.
      Object log = ((RaftServer.Division) field(stalled, "division").get(stalled)).getRaftLog();
      Object writer = field(log, "fileLogWorker").get(log);
      Runnable stall = () -> Uninterruptibles.awaitUninterruptibly(recovered);
      field(writer, "submitUpdateCommitEvent").set(writer, stall);
      Command write = Ledger.command().setSettled(2).build();
      await()
          .atMost(LONG)
          .ignoreException(IOException.class)
          .until(
              () -> others.stream().anyMatch(Replica::isLeader) || stalled.submit(write) == null);

      assertThat(onLeader(others, write).getIndex()).isPositive();
    } finally {
      recovered.countDown();
      for (Replica replica : replicas.values()) {
        replica.close();
      }
      server.shutdownNow();
    }
  }

  private static Field field(Object of, String name) throws NoSuchFieldException {
    Field field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static Outcome onLeader(List<Replica> roots, Command command) {
    return await()
        .atMost(LONG)
        .pollInterval(Duration.ofMillis(5))
        .ignoreException(IOException.class)
        .until(() -> leaderOrFirst(roots).submit(command), outcome -> true);
  }

  private static Replica leaderOrFirst(List<Replica> roots) {
    return roots.stream().filter(Replica::isLeader).findAny().orElse(roots.get(0));
  }

  private static String sender(RaftCall call) {
    try {
      return String.valueOf(RaftTransport.sender(call));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Replica settledLeader(Replica... roots) {
    return await()
        .atMost(LONG)
        .ignoreException(IOException.class)
        .during(Duration.ofSeconds(2))
        .until(
            () -> {
              Replica leader = leaderOrFirst(List.of(roots));
              leader.submit(Ledger.command().setSettled(1).build());
              return leader;
            },
            Replica::isLeader);
  }

  private interface PairTrial {
    void run(Replica a, Replica b) throws IOException;
  }

  private void withPair(Consumer<RaftCall> beforeAnswer, PairTrial trial) throws IOException {
    withPair(call -> true, beforeAnswer, trial);
  }

  private void withPair(
      Predicate<RaftCall> arrives, Consumer<RaftCall> beforeAnswer, PairTrial trial)
      throws IOException {
    Credentials credentials = credentials();
    Map<String, Replica> replicas = new ConcurrentHashMap<>();
    Server server = serve(credentials, postTo(replicas, arrives, beforeAnswer));
    List<Seat> seats = Stream.of("a", "b").map(name -> seat(name, server.getPort(), 1)).toList();
    StoredState seed = seed(1, seats);
    try (Channels channels = new Channels(credentials);
        Replica a =
            new Replica(seats.get(0), group(1), seed, dir.resolve("a"), channels, () -> {});
        Replica b =
            new Replica(seats.get(1), group(1), seed, dir.resolve("b"), channels, () -> {})) {
      replicas.putAll(Map.of("1_a", a, "1_b", b));
      trial.run(a, b);
    } finally {
      server.shutdownNow();
    }
  }

  private static boolean writesNothing(RaftCall call) {
    try {
      var bytes = call.getMessage().asReadOnlyByteBuffer();
      return switch (call.getKind()) {
        case REQUEST_VOTE -> RequestVoteRequestProto.parseFrom(bytes).getPreVote();
        case APPEND_ENTRIES -> AppendEntriesRequestProto.parseFrom(bytes).getEntriesCount() == 0;
        default -> false;
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aSnapshotThatFailsIsRememberedUnlessItWasForAnother() throws IOException {
    try (Channels channels = new Channels(credentials());
        Replica newcomer =
            new Replica(
                seat("c0", 1, 2), group(1), null, dir.resolve("store"), channels, () -> {})) {
      var damaged =
          RaftCall.newBuilder()
              .setKind(RaftCall.Kind.INSTALL_SNAPSHOT)
              .setMessage(ByteString.copyFromUtf8("damaged"));
      assertThatThrownBy(() -> newcomer.deliver(damaged.setTo("1_c0").build()))
          .hasMessageContaining("no longer here");
      assertThat(newcomer.hasFailedASnapshot()).isFalse();
      assertThatThrownBy(() -> newcomer.deliver(damaged.setTo("2_c0").build()))
          .isInstanceOf(IOException.class);
      assertThat(newcomer.hasFailedASnapshot()).isTrue();
    }
  }

  /** A newcomer is sent a snapshot, then the log, then the configurations that give it a vote. */
  @ParameterizedTest
  @EnumSource(names = {"DEAD", "FROZEN"})
  void aNewcomerLostAtAnyStepMakesWayForItsSuccessor(Fault fault) throws Exception {
    try (BusyGroup roots = new BusyGroup()) {
      for (int answers = 0; answers <= 3; answers++) {
        Seat lost = roots.start("c", fault, answers);
        var unused = roots.threads.submit(() -> roots.admitted(lost, roots.struck::isDone));
        roots.struck.get(LONG.toSeconds(), TimeUnit.SECONDS);

        roots.assertJoins(roots.start("c", Fault.NONE, 0));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DEAD", "FROZEN"})
  void aLostNewcomerWithNoSuccessorMakesWayForAnotherRoot(Fault fault) throws Exception {
    try (BusyGroup roots = new BusyGroup()) {
      Seat lost = roots.start("c", fault, 0);
      var unused = roots.threads.submit(() -> roots.admitted(lost, roots.struck::isDone));
      roots.struck.get(LONG.toSeconds(), TimeUnit.SECONDS);

      roots.assertJoins(roots.start("d", Fault.NONE, 0));
    }
  }

  @Test
  void aProcessThatHadTheSeatIsAdmittedOnlyIfNoOtherHasTakenIt() throws Exception {
    try (BusyGroup roots = new BusyGroup()) {
      Seat seated = roots.start("c", Fault.NONE, 0);
      roots.assertJoins(seated);
      Seat returning = seated.toBuilder().setIncarnation(99).setReturning(true).build();
      Seat replaced =
          returning.toBuilder().setAddress("127.0.0.2" + seated.getAddress().substring(9)).build();

      await()
          .atMost(LONG)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> roots.leader().admit(replaced))
                      .hasMessageContaining("taken the seat"));
      Seat next = roots.start("c", Fault.NONE, 0);
      long end = System.nanoTime() + LONG.toNanos();
      assertThat(
              roots.admitted(
                  next.toBuilder().setReturning(true).build(), () -> System.nanoTime() - end > 0))
          .isTrue();
    }
  }

  @Test
  void aSlowNewcomerIsWaitedFor() throws Exception {
    try (BusyGroup roots = new BusyGroup()) {
      roots.assertJoins(roots.start("c", Fault.SLOW_SNAPSHOTS, 0));
    }
  }

  enum Fault {
    NONE,
    DEAD,
    FROZEN,
    SLOW_SNAPSHOTS
  }

  /** Five seats, of which c and d are down. The leader commits all the time, as in service. */
  private final class BusyGroup implements AutoCloseable {
    final ExecutorService threads = Executors.newCachedThreadPool();
    volatile CompletableFuture<Void> struck = new CompletableFuture<>();
    private final Map<String, Replica> replicas = new ConcurrentHashMap<>();
    private final Map<String, Predicate<RaftCall>> faults = new ConcurrentHashMap<>();
    private final Channels channels;
    private final Server server;
    private long incarnation = 1;

    BusyGroup() throws IOException {
      Credentials credentials = credentials();
      channels = new Channels(credentials);
      server =
          serve(
              credentials,
              postTo(replicas, call -> faults.getOrDefault(call.getTo(), any -> true).test(call)));
      var seats =
          Stream.of("a", "b", "e", "c", "d").map(n -> seat(n, server.getPort(), 1)).toList();
      for (Seat founder : seats.subList(0, 3)) {
        start(founder, seed(1, seats));
      }
      var unused =
          threads.submit(
              () -> {
                while (true) {
                  try {
                    leader().submit(Ledger.command().build());
                  } catch (IOException e) {
                    // An election is under way.
                  }
                  Thread.sleep(20);
                }
              });
    }

    /** Starts a new incarnation, which meets its fault once it has answered so many calls. */
    Seat start(String name, Fault fault, int answers) throws IOException {
      Seat seat = seat(name, server.getPort(), ++incarnation);
      var left = new AtomicInteger(answers);
      var met = new CompletableFuture<Void>();
      struck = met;
      faults.put(
          id(seat),
          call -> {
            if (fault == Fault.NONE || left.getAndDecrement() > 0) {
              return true;
            }
            met.complete(null);
            if (fault == Fault.DEAD) {
              throw Status.UNAVAILABLE.asRuntimeException();
            }
            if (fault == Fault.SLOW_SNAPSHOTS && call.getKind() == RaftCall.Kind.INSTALL_SNAPSHOT) {
              Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
            }
            return fault != Fault.FROZEN;
          });
      start(seat, null);
      return seat;
    }

    /** Asks as a root does, until it is admitted or has stopped. */
    boolean admitted(Seat newcomer, BooleanSupplier stopped) throws InterruptedException {
      while (!stopped.getAsBoolean()) {
        try {
          leader().admit(newcomer);
          return true;
        } catch (IOException e) {
          Thread.sleep(50);
        }
      }
      return false;
    }

    void assertJoins(Seat newcomer) throws InterruptedException {
      long end = System.nanoTime() + LONG.toNanos();
      assertThat(admitted(newcomer, () -> System.nanoTime() - end > 0)).as("admitted").isTrue();
      Replica replica = Objects.requireNonNull(replicas.get(id(newcomer)));
      assertThat(replica.ledger()).as("the state, which comes before a vote").isPresent();
      await()
          .atMost(LONG)
          .until(
              () -> replica.ledger().orElseThrow().view().directory().getRoster().getSeatsList(),
              seats -> seats.size() == 5 && seats.contains(newcomer));
    }

    @Override
    public void close() throws IOException {
      threads.shutdownNow();
      for (Replica replica : replicas.values()) {
        replica.close();
      }
      server.shutdownNow();
      channels.close();
    }

    private void start(Seat seat, @Nullable StoredState seed) throws IOException {
      replicas.put(
          id(seat), new Replica(seat, group(1), seed, dir.resolve(id(seat)), channels, () -> {}));
    }

    private Replica leader() throws IOException {
      return replicas.values().stream()
          .filter(Replica::isLeader)
          .findAny()
          .orElseThrow(() -> new IOException("no leader"));
    }

    private static String id(Seat seat) {
      return Long.toHexString(seat.getIncarnation()) + "_" + seat.getName();
    }
  }

  private static Server serve(Credentials credentials, BindableService service) throws IOException {
    return GrpcTls.server(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), credentials)
        .addService(service)
        .build()
        .start();
  }

  /** A call that does not arrive is never answered. */
  private static BindableService postTo(
      Map<String, Replica> replicas, Predicate<RaftCall> arrives) {
    return postTo(replicas, arrives, call -> {});
  }

  private static BindableService postTo(
      Map<String, Replica> replicas, Predicate<RaftCall> arrives, Consumer<RaftCall> beforeAnswer) {
    return new ConsensusGrpc.ConsensusImplBase() {
      @Override
      public void raft(RaftCall call, StreamObserver<Chunk> out) {
        try {
          if (!arrives.test(call)) {
            return;
          }
        } catch (StatusRuntimeException e) {
          out.onError(e);
          return;
        }
        Replies.one(
            out,
            () -> {
              Replica to = replicas.get(call.getTo());
              if (to == null) {
                throw new IOException("not started");
              }
              Chunk answer = Chunk.newBuilder().setData(to.deliver(call)).build();
              beforeAnswer.accept(call);
              return answer;
            });
      }
    };
  }

  private Credentials credentials() {
    return Authority.open(dir.resolve("ca"))
        .issue(new Identity(Role.CONTROL, "c0"), dir.resolve("c0"));
  }

  private Replica found(long epoch, Channels channels) throws IOException {
    Seat seat = seat("c0", 1, epoch);
    var replica =
        new Replica(
            seat,
            group(epoch),
            seed(epoch, List.of(seat)),
            dir.resolve("store" + epoch),
            channels,
            () -> {});
    await().atMost(LONG).until(replica::isLeader);
    return replica;
  }

  private static Seat seat(String name, int port, long incarnation) {
    return Seat.newBuilder()
        .setName(name)
        .setAddress("127.0.0.1:" + port)
        .setIncarnation(incarnation)
        .build();
  }

  private static RaftGroupName group(long epoch) {
    return RaftGroupName.newBuilder().setEpoch(epoch).setId(epoch).build();
  }

  private static StoredState seed(long epoch, List<Seat> seats) {
    Founding founding =
        Founding.newBuilder()
            .setGroup(group(epoch))
            .addAllSeats(seats)
            .setLossy(true)
            .setTermMillis(5_000)
            .build();
    return StoredState.of(Seeds.of(RootState.getDefaultInstance(), founding, Duration.ZERO));
  }
}
