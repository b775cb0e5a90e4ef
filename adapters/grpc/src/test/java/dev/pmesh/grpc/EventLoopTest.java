package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.expected.ExpectedFailure;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ServerServiceDefinition;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every server and channel of each test shares one thread, so any wait on it would stop all. */
class EventLoopTest extends MeshFixture {
  private static final EventLoop LOOP = new EventLoop();

  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
  private final AtomicInteger answered = new AtomicInteger();

  @AfterAll
  static void closeLoop() {
    LOOP.close();
  }

  private Channel connect(Enforcer from, Enforcer to, ServerServiceDefinition service)
      throws IOException {
    List<String> address =
        rig.start(MeshGrpc.server(to, Rig.LOOPBACK).transport(LOOP::serve).addService(service));
    return rig.open(LOOP.carry(MeshGrpc.channelBuilder(from, to.service(), address)));
  }

  /** From ads, through a relay in matchmaking, to profiles. */
  private Channel relayed() throws IOException {
    Channel onward =
        connect(
            matchmaking,
            profiles,
            Rig.answering(
                request -> {
                  threads.add(Thread.currentThread());
                  answered.incrementAndGet();
                  return request.equals("faith") ? readFaith() : "public";
                }));
    return connect(
        ads,
        matchmaking,
        Rig.service(
            Rig.UNARY,
            ServerCalls.asyncUnaryCall(
                (request, replies) -> {
                  threads.add(Thread.currentThread());
                  ClientCalls.asyncUnaryCall(
                      onward.newCall(Rig.UNARY, CallOptions.DEFAULT), request, replies);
                })));
  }

  private Rig.Inbox ask(Channel channel, String request) {
    Rig.Inbox inbox = new Rig.Inbox();
    try (Scope scope = ads.enter("entry")) {
      ClientCalls.asyncUnaryCall(channel.newCall(Rig.UNARY, CallOptions.DEFAULT), request, inbox);
    }
    return inbox;
  }

  @Test
  void requestsOnOneThreadKeepTheirOwnLabelsWhileABlockWaitsForTheAudit() throws IOException {
    Channel channel = relayed();
    mesh.stallAudit();
    Rig.Inbox blocked = ask(channel, "faith");
    await().atMost(PATIENCE).until(() -> answered.get() == 1);
    Rig.Inbox allowed = ask(channel, "weather");
    allowed.join();
    assertThat(allowed.messages).containsExactly("public");
    assertThat(blocked.ended()).isFalse();
    mesh.restoreAudit();
    assertThatThrownBy(blocked::join).isInstanceOf(BlockedException.class);
    assertThat(blocked.messages).isEmpty();
    assertThat(threads).singleElement().matches(one -> one.getName().startsWith("event-loop"));
  }

  @Test
  void aCallThatIsBlockedBeforeItIsSentEndsOnTheLoop() throws IOException {
    Channel channel = connect(profiles, ads, Rig.answering(request -> request));
    Rig.Inbox blocked =
        new Rig.Inbox() {
          @Override
          public void onError(Throwable failure) {
            answered.set(LOOP.currentThread() + 1);
            super.onError(failure);
          }
        };
    try (Scope scope = profiles.enter("entry", religion)) {
      ClientCalls.asyncUnaryCall(channel.newCall(Rig.UNARY, CallOptions.DEFAULT), "faith", blocked);
      assertThatThrownBy(blocked::join).isInstanceOf(BlockedException.class);
    }
    assertThat(answered).hasValue(1);
  }

  @Test
  void withoutALeaseTheLoopRefusesAndGoesOn() throws IOException {
    Channel channel = relayed();
    Rig.Inbox refused = new Rig.Inbox();
    try (Scope scope = ads.enter("entry")) {
      mesh.dropLeases();
      Runnable call =
          () ->
              ClientCalls.asyncUnaryCall(
                  channel.newCall(Rig.UNARY, CallOptions.DEFAULT), "weather", refused);
      LOOP.executor().execute(scope.zone().wrap(call));
      assertThatThrownBy(refused::join).isInstanceOf(RefusedException.class);
    }
    mesh.restoreLeases();
    ask(channel, "weather").join();
    assertThat(answered).hasValue(1);
  }

  @Test
  void aPlainExitThatIsBlockedOnTheLoopIsRefusedAtOnceAndAuditedLater(@TempDir Path dir)
      throws Exception {
    Path file = Files.createFile(dir.resolve("out"));
    mesh.stallAudit();
    try (Exits guarded = Exits.guard(profiles.gate())) {
      Future<Path> written;
      try (Scope scope = profiles.enter("entry", religion)) {
        written = LOOP.executor().submit(scope.zone().wrap(() -> Files.writeString(file, "faith")));
      }
      assertThatThrownBy(written::get).hasStackTraceContaining("an event loop does not wait");
    }
    mesh.restoreAudit();
    await().atMost(PATIENCE).until(() -> !mesh.audit().isEmpty());
    assertThat(file).isEmptyFile();
  }

  @Test
  void aServerWithSeveralThreadsDealsOutItsConnections() throws IOException {
    try (EventLoop two = new EventLoop(2);
        Rig own = new Rig();
        Scope scope = ads.enter("entry")) {
      List<String> address =
          own.start(
              MeshGrpc.server(profiles, Rig.LOOPBACK)
                  .transport(two::serve)
                  .addService(Rig.answering(request -> "thread " + two.currentThread())));
      Stream<String> answers =
          Stream.of(0, 1)
              .map(thread -> two.carry(MeshGrpc.channelBuilder(ads, "profiles", address), thread))
              .map(builder -> Rig.call(own.open(builder), ""));
      assertThat(answers).containsExactlyInAnyOrder("thread 0", "thread 1");
      assertThat(two.currentThread()).isEqualTo(-1);
    }
  }

  @Test
  void anotherThreadGivesItsComputingToThePool() {
    CompletableFuture<Runnable> given = new CompletableFuture<>();
    Executor computing = LOOP.orWhenBusy(given::complete);
    computing.execute(answered::incrementAndGet);
    assertThat(answered).hasValue(0);
    assertThat(given).isDone();
  }

  @Test
  void anObservedFlowsFirstSendHoldsTheLoopUntilItGivesUp() throws Exception {
    mesh.apply(
        """
        purposes: [matchmaking, ads]
        categories:
          religion: {owner: privacy, allow: [matchmaking]}
          segment: {owner: privacy, allow: ["*"]}
        destinations:
          profiles: {kind: service, carrier: true}
          ads: {kind: service, purposes: [ads], observe: true}
          legacy: {kind: sink, purposes: [matchmaking]}
          banner: {kind: sink, purposes: [ads]}
        sources: {entry: [], "route:/": [], legacy: [segment], banner: []}
        """);
    Channel channel = connect(profiles, ads, Rig.answering(request -> "got"));
    Rig.Inbox inbox = new Rig.Inbox();
    mesh.stallAudit();
    try (Scope scope = profiles.enter("entry", religion)) {
      LOOP.executor()
          .submit(
              () ->
                  ClientCalls.asyncUnaryCall(
                      channel.newCall(Rig.UNARY, CallOptions.DEFAULT), "faith", inbox))
          .get();
    }
    mesh.restoreAudit();
    await().atMost(PATIENCE).until(inbox::ended);
    ExpectedFailure.of(
        "first-send-blocks-loop", () -> assertThat(inbox.messages).containsExactly("got"));
  }
}
