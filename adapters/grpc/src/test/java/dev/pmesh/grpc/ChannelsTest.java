package dev.pmesh.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.ProxyDetector;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Whom a channel talks to, and how attempts, deadlines and threads are treated. */
class ChannelsTest extends MeshFixture {
  private final AtomicInteger calls = new AtomicInteger();

  private ServerServiceDefinition silent() {
    return Rig.service(
        Rig.UNARY, ServerCalls.asyncUnaryCall((request, replies) -> calls.incrementAndGet()));
  }

  private static Rig.Inbox callAsync(Channel channel, CallOptions options) {
    Rig.Inbox inbox = new Rig.Inbox();
    ClientCalls.asyncUnaryCall(channel.newCall(Rig.UNARY, options), "request", inbox);
    return inbox;
  }

  @Test
  void anAddressThatAnotherServiceHasTakenGetsNothing() throws IOException {
    Channel channel =
        rig.open(MeshGrpc.channelBuilder(profiles, "matchmaking", rig.serve(ads, silent())));
    try (Scope scope = profiles.enter("entry", religion)) {
      assertThatThrownBy(() -> Rig.call(channel, "faith"))
          .hasMessageStartingWith("UNAVAILABLE")
          .hasStackTraceContaining("service:ads");
    }
    assertThat(calls).hasValue(0);
  }

  @Test
  void aFallbackCanBeCalledFromTheCallbackOfABlock() throws IOException {
    Channel forbidden =
        rig.open(MeshGrpc.channelBuilder(profiles, "ads", rig.serve(ads, silent())));
    List<String> spare = rig.serve(matchmaking, Rig.answering(request -> "instead"));
    Channel allowed = rig.open(MeshGrpc.channelBuilder(profiles, "matchmaking", spare));
    Rig.Inbox fallback = new Rig.Inbox();
    Rig.Inbox first =
        new Rig.Inbox() {
          @Override
          public void onError(Throwable failure) {
            ClientCalls.asyncUnaryCall(
                allowed.newCall(Rig.UNARY, CallOptions.DEFAULT), "again", fallback);
          }
        };
    try (Scope scope = profiles.enter("entry", religion)) {
      ClientCalls.asyncUnaryCall(forbidden.newCall(Rig.UNARY, CallOptions.DEFAULT), "faith", first);
      fallback.join();
    }
    assertThat(fallback.messages).containsExactly("instead");
    assertThat(calls).hasValue(0);
  }

  @Test
  void aCertificateOfAnotherRoleMayNotCall() throws IOException {
    Credentials admin = mesh.credentials(Role.ADMIN, "matchmaking");
    Channel channel =
        rig.open(Fleet.channelBuilder(admin, "profiles", rig.serve(profiles, silent())));
    assertThatThrownBy(() -> Rig.call(channel, "")).hasMessageStartingWith("UNAUTHENTICATED");
    assertThat(calls).hasValue(0);
  }

  @Test
  void aRevocationEndsItsHoldersOpenConnectionAndNoOthers() throws IOException {
    List<String> server =
        rig.serve(profiles, Rig.answering(request -> "" + calls.incrementAndGet()));
    Credentials stolen = mesh.credentials(Role.PLAIN, "legacy");
    Channel thief = rig.open(Fleet.channelBuilder(stolen, "profiles", server));
    Channel honest = rig.open(MeshGrpc.channelBuilder(matchmaking, "profiles", server));
    assertThat(Rig.call(thief, "")).isEqualTo("1");

    Revoked.obey(RevocationLists.of(stolen.certificate()));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> Rig.call(thief, "")).isInstanceOf(StatusRuntimeException.class);
    }
    try (Scope scope = matchmaking.enter("entry")) {
      assertThat(Rig.call(honest, "")).isEqualTo("2");
    }
  }

  @Test
  void aHedgeAfterATighteningIsBlockedAtTheSender() throws IOException {
    Channel channel = hedging(profiles, matchmaking, silent());
    AtomicBoolean first = new AtomicBoolean(true);
    CallCredentials tighteningBeforeTheHedge =
        new CallCredentials() {
          @Override
          public void applyRequestMetadata(RequestInfo info, Executor pool, MetadataApplier next) {
            boolean hedge = !first.getAndSet(false);
            pool.execute(
                () -> {
                  if (hedge) {
                    await().atMost(PATIENCE).until(() -> calls.get() == 1);
                    forbidReligion();
                  }
                  next.apply(new Metadata());
                });
          }
        };
    try (Scope scope = profiles.enter("entry", religion)) {
      Rig.Inbox inbox =
          callAsync(channel, CallOptions.DEFAULT.withCallCredentials(tighteningBeforeTheHedge));
      assertThatThrownBy(inbox::join).isInstanceOf(BlockedException.class);
      assertThat(mesh.audit()).singleElement().returns(scope.zone().id(), AuditEvent::reference);
    }
    assertThat(calls).hasValue(1);
  }

  private Channel hedging(Enforcer from, Enforcer to, ServerServiceDefinition service)
      throws IOException {
    return rig.open(
        MeshGrpc.channelBuilder(from, to.service(), rig.serve(to, service))
            .defaultServiceConfig(
                Rig.config("hedgingPolicy", Map.of("maxAttempts", 2.0, "hedgingDelay", "0.1s"))));
  }

  @Test
  void aHedgeThatIsAllowedWins() throws IOException {
    ServerServiceDefinition slowAtFirst =
        Rig.service(
            Rig.UNARY,
            ServerCalls.asyncUnaryCall(
                (request, replies) -> {
                  if (calls.incrementAndGet() > 1) {
                    replies.onNext(readFaith());
                    replies.onCompleted();
                  }
                }));
    Channel channel = hedging(matchmaking, profiles, slowAtFirst);
    try (Scope scope = matchmaking.enter("entry")) {
      assertThat(Rig.call(channel, "")).isEqualTo("pastafarian");
      assertThat(scope.zone().label()).isEqualTo(religion);
    }
  }

  @Test
  void aBlockedReplyIsNotRetried() throws IOException {
    ServerServiceDefinition service =
        Rig.answering(request -> calls.incrementAndGet() + readFaith());
    Channel channel =
        rig.open(
            MeshGrpc.channelBuilder(ads, "profiles", rig.serve(profiles, service))
                .defaultServiceConfig(Rig.retries()));
    try (Scope scope = ads.enter("entry")) {
      assertThatThrownBy(() -> Rig.call(channel, "")).isInstanceOf(BlockedException.class);
    }
    assertThat(calls).hasValue(1);
  }

  @Test
  void aDeadlineEndsTheCall() throws IOException {
    Channel channel = rig.connect(ads, profiles, silent());
    try (Scope scope = ads.enter("entry")) {
      Rig.Inbox inbox =
          callAsync(channel, CallOptions.DEFAULT.withDeadlineAfter(200, TimeUnit.MILLISECONDS));
      assertThatThrownBy(inbox::join).hasMessageStartingWith("DEADLINE_EXCEEDED");
    }
  }

  @Test
  void aCallCancelledBeforeItsRequestCloses() throws IOException {
    try (Scope scope = ads.enter("entry")) {
      Rig.Inbox inbox = new Rig.Inbox();
      ClientCall<String, String> call =
          rig.connect(ads, profiles, silent()).newCall(Rig.UNARY, CallOptions.DEFAULT);
      ClientCalls.asyncClientStreamingCall(call, inbox).onError(new IOException());
      assertThatThrownBy(inbox::join).hasMessageStartingWith("CANCELLED");
    }
  }

  @Test
  void aBlockThatWaitsForTheAuditHoldsUpNoEventLoop() throws IOException {
    AtomicBoolean tainted = new AtomicBoolean(true);
    ServerServiceDefinition service =
        Rig.answering(request -> tainted.getAndSet(false) ? readFaith() : "public");
    List<String> address =
        rig.start(MeshGrpc.server(profiles, Rig.LOOPBACK).directExecutor().addService(service));
    Channel channel = rig.open(MeshGrpc.channelBuilder(ads, "profiles", address).directExecutor());
    mesh.stallAudit();
    try (Scope scope = ads.enter("entry")) {
      Rig.Inbox blocked = callAsync(channel, CallOptions.DEFAULT);
      await().atMost(PATIENCE).untilFalse(tainted);
      assertThat(Rig.call(channel, "")).isEqualTo("public");
      assertThat(blocked.ended()).isFalse();
      mesh.restoreAudit();
      assertThatThrownBy(blocked::join).isInstanceOf(BlockedException.class);
    }
  }

  @Test
  void theZoneFollowsGrpcsContextToAnotherThread() throws Exception {
    Channel channel = rig.connect(profiles, ads, Rig.answering(request -> "ad"));
    try (Scope scope = profiles.enter("entry", religion)) {
      Executor following = Context.currentContextExecutor(task -> new Thread(task).start());
      assertThatThrownBy(
              CompletableFuture.supplyAsync(() -> Rig.call(channel, ""), following)::join)
          .hasCauseInstanceOf(BlockedException.class);
    }
  }

  @Test
  void aChannelUsesAFewInstancesAndReplacesThoseThatDie() throws IOException {
    List<String> addresses = new ArrayList<>();
    for (int i = 0; i < Fleet.MAX_CONNECTIONS + 4; i++) {
      String index = Integer.toString(i);
      addresses.addAll(rig.serve(profiles, Rig.answering(request -> index)));
    }
    Channel channel = rig.open(MeshGrpc.channelBuilder(ads, "profiles", addresses));
    Set<String> first = instancesReached(channel, Fleet.MAX_CONNECTIONS);
    first.forEach(index -> rig.servers().get(Integer.parseInt(index)).shutdownNow());
    assertThat(instancesReached(channel, 4)).doesNotContainAnyElementsOf(first);
  }

  /** With gRPC's own pauses, twelve tries would take five minutes. */
  @Test
  void anInstanceThatIsLongAwayIsStillTriedOftenAndUsedOnItsReturn() throws IOException {
    InetSocketAddress address;
    ManagedChannel channel;
    try (ServerSocket away = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) away.getLocalSocketAddress();
      channel =
          rig.open(
              MeshGrpc.channelBuilder(ads, "profiles", List.of("127.0.0.1:" + address.getPort())));
      channel.getState(true);
      away.setSoTimeout(45_000);
      for (int tries = 0; tries < 12; tries++) {
        away.accept().close();
      }
    }
    rig.start(MeshGrpc.server(profiles, address).addService(Rig.answering(request -> "back")));
    assertThat(instancesReached(channel, 1)).containsExactly("back");
  }

  /** To two instances, which answer calls with their numbers and leave streams open. */
  private Channel toTwoInstances(List<String> watched) throws IOException {
    List<String> addresses = new ArrayList<>();
    for (String index : List.of("0", "1")) {
      ServerServiceDefinition service =
          ServerServiceDefinition.builder("test")
              .addMethod(Rig.answering(request -> index).getMethods().iterator().next())
              .addMethod(
                  Rig.DOWNLOAD,
                  ServerCalls.asyncServerStreamingCall((request, replies) -> watched.add(index)))
              .build();
      addresses.addAll(rig.serve(profiles, service));
    }
    Channel channel = rig.open(MeshGrpc.channelBuilder(ads, "profiles", addresses));
    instancesReached(channel, 2);
    return channel;
  }

  /** Each instance answers some of many calls, also after a time in which neither has. */
  private void assertBothKeepTheirTurns(Channel channel) {
    await().pollDelay(Duration.ofMillis(300)).until(() -> true);
    assertThat(instancesReached(channel, 2)).hasSize(2);
  }

  @Test
  void callsThatEndWhileTheyWaitForCredentialsCostNoInstanceItsTurns() throws Exception {
    Channel channel = toTwoInstances(new ArrayList<>());
    try (Scope scope = ads.enter("entry")) {
      for (int i = 0; i < 20; i++) {
        Rig.callWithLateCredentials(channel);
      }
    }
    assertBothKeepTheirTurns(channel);
  }

  @Test
  void openStreamsCostNoInstanceItsTurns() throws Exception {
    List<String> watched = new CopyOnWriteArrayList<>();
    Channel channel = toTwoInstances(watched);
    try (Scope scope = ads.enter("entry")) {
      for (int i = 0; i < 20; i++) {
        download(channel);
      }
    }
    await().atMost(PATIENCE).until(() -> watched.size() == 20);
    assertBothKeepTheirTurns(channel);
  }

  private Set<String> instancesReached(Channel channel, int expected) {
    Set<String> reached = new HashSet<>();
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(5))
        .during(Duration.ofMillis(300))
        .ignoreExceptionsInstanceOf(StatusRuntimeException.class)
        .until(
            () -> {
              try (Scope scope = ads.enter("entry")) {
                reached.add(Rig.call(channel, ""));
              }
              return reached.size() == expected;
            });
    return reached;
  }

  @Test
  void aListOfAddressesIsReachedThroughTheChannelsProxy() throws IOException {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      proxy.setSoTimeout((int) PATIENCE.toMillis());
      List<String> addresses = rig.serve(matchmaking, Rig.answering(request -> request));
      ProxyDetector detector =
          target ->
              HttpConnectProxiedSocketAddress.newBuilder()
                  .setTargetAddress((InetSocketAddress) target)
                  .setProxyAddress(proxy.getLocalSocketAddress())
                  .build();
      rig.open(MeshGrpc.channelBuilder(profiles, "matchmaking", addresses).proxyDetector(detector))
          .getState(true);
      try (Socket caller = proxy.accept()) {
        assertThat(
                new BufferedReader(new InputStreamReader(caller.getInputStream(), UTF_8))
                    .readLine())
            .startsWith("CONNECT " + addresses.get(0));
      }
    }
  }
}
