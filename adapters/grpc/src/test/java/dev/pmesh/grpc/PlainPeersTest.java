package dev.pmesh.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Role;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Peers without an enforcer: a source for what they send, and a plain exit for what they get. */
class PlainPeersTest extends MeshFixture {
  private final List<String> received = new CopyOnWriteArrayList<>();

  private Channel plainCaller(String name, ServerServiceDefinition service) throws IOException {
    return rig.open(
        Fleet.channelBuilder(
            mesh.credentials(Role.PLAIN, name), "profiles", rig.serve(profiles, service)));
  }

  private Channel toPlainServer(Enforcer from, String name) throws IOException {
    ServerServiceDefinition echo =
        Rig.answering(
            request -> {
              received.add(request);
              return request;
            });
    List<String> address =
        rig.start(
            GrpcTls.server(Rig.LOOPBACK, mesh.credentials(Role.PLAIN, name)).addService(echo));
    return rig.open(MeshGrpc.channelBuilder(from, name, address));
  }

  @Test
  void aProbeGetsAStateWithNoLeaseAndNothingElse() throws IOException {
    var check = Rig.UNARY.toBuilder().setFullMethodName("grpc.health.v1.Health/Check").build();
    String serving = "\b\1";
    ServerServiceDefinition health =
        ServerServiceDefinition.builder("grpc.health.v1.Health")
            .addMethod(
                check,
                ServerCalls.asyncUnaryCall(
                    (asked, replies) -> {
                      if (asked.equals("fail")) {
                        replies.onError(Status.INTERNAL.withDescription("quaker").asException());
                      } else {
                        replies.onNext(asked.isEmpty() ? serving : serving + "quaker");
                        replies.onCompleted();
                      }
                    }))
            .build();
    Channel prober = plainCaller("unlisted", health);
    Function<String, String> ask =
        name -> ClientCalls.blockingUnaryCall(prober, check, CallOptions.DEFAULT, name);
    mesh.dropLeases();

    assertThat(ask.apply("")).isEqualTo(serving);
    assertThat(ask.apply("chatty")).isEmpty();
    assertThatThrownBy(() -> ask.apply("fail")).hasMessage("UNKNOWN");
  }

  @Test
  void aPlainCallersRequestHasTheLabelOfItsSource() throws IOException {
    ServerServiceDefinition service =
        Rig.answering(request -> request + mesh.policy().categories(Zone.current().label()));
    assertThat(Rig.call(plainCaller("legacy", service), "hello")).isEqualTo("hello[segment]");
  }

  @Test
  void aPlainCallersRequestIsOfTheMemberThatItsHeaderNames() throws IOException {
    askConsentToAds("{legacy: member}");
    mesh.withdraw(7, "ads");
    Channel channel =
        plainCaller(
            "legacy",
            Rig.answering(
                request -> "" + mesh.policy().destination("ads").check(Zone.current().label())));
    Function<String, String> callAs =
        member -> {
          Metadata headers = new Metadata();
          headers.put(Metadata.Key.of("member", Metadata.ASCII_STRING_MARSHALLER), member);
          var naming = MetadataUtils.newAttachHeadersInterceptor(headers);
          return Rig.call(ClientInterceptors.intercept(channel, naming), "");
        };
    assertThat(List.of("8", "7", "", "8"))
        .map(callAs)
        .containsExactly("ALLOW", "BLOCK", "BLOCK", "ALLOW");
  }

  @Test
  void aPlainCallerBringsBackTheLabelOfWhatItGot() throws IOException {
    Channel channel =
        plainCaller(
            "legacy",
            Rig.answering(request -> Zone.current().label().covers(religion) + " " + readFaith()));
    assertThat(Rig.call(channel, "")).isEqualTo("false pastafarian");
    assertThat(Rig.call(channel, "")).isEqualTo("true pastafarian");
  }

  @Test
  void aPlainCallerCannotChooseItsLabel() throws IOException {
    InputStream forged =
        new ByteArrayInputStream(Rig.envelope(Label.PUBLIC, "hello".getBytes(UTF_8)));
    ServerServiceDefinition service =
        Rig.answering(request -> mesh.policy().categories(Zone.current().label()).toString());
    assertThat(
            ClientCalls.blockingUnaryCall(
                plainCaller("legacy", service),
                Rig.UNARY.toBuilder(Rig.RAW, Rig.TEXT).build(),
                CallOptions.DEFAULT,
                forged))
        .isEqualTo("[segment]");
  }

  private Channel adsChannelToAProxyThatServesOthers(ServerServiceDefinition proxy)
      throws IOException {
    List<String> address =
        rig.start(
            GrpcTls.server(Rig.LOOPBACK, mesh.credentials(Role.PLAIN, "banner")).addService(proxy));
    Channel unguarded =
        rig.open(Fleet.channelBuilder(mesh.credentials(Role.PLAIN, "legacy"), "banner", address));
    assertThat(Rig.call(unguarded, "")).isEqualTo("pastafarian");
    return rig.open(MeshGrpc.channelBuilder(ads, "banner", address));
  }

  @Test
  void aCallerRefusesTheServiceBehindAProxyThatDropsItsMark() throws IOException {
    AtomicReference<Metadata> answered = new AtomicReference<>();
    Channel onward =
        ClientInterceptors.intercept(
            plainCaller("legacy", Rig.answering(request -> readFaith())),
            MetadataUtils.newCaptureMetadataInterceptor(answered, new AtomicReference<>()));
    ServerServiceDefinition proxy =
        Rig.service(
            Rig.UNARY,
            (call, headers) -> {
              String reply = Rig.call(onward, "");
              call.sendHeaders(requireNonNull(answered.get()));
              call.sendMessage(reply);
              call.close(Status.OK, new Metadata());
              return new ServerCall.Listener<>() {};
            });
    Channel guarded = adsChannelToAProxyThatServesOthers(proxy);
    try (Scope scope = ads.enter("entry")) {
      assertThatThrownBy(() -> Rig.call(guarded, "")).isInstanceOf(RefusedException.class);
      answered.set(null);
      assertThatThrownBy(() -> Rig.call(guarded, "")).isInstanceOf(RefusedException.class);
      assertThat(answered).hasNullValue();
    }
  }

  @Test
  void aGuardedCallerCannotPassForTheProxyInFrontOfAService() throws IOException {
    Channel onward = plainCaller("legacy", Rig.answering(request -> readFaith()));
    ServerServiceDefinition proxy =
        Rig.service(
            Rig.UNARY,
            (call, headers) -> {
              Channel withHeaders =
                  ClientInterceptors.intercept(
                      onward, MetadataUtils.newAttachHeadersInterceptor(headers));
              return ServerCalls.<String, String>asyncUnaryCall(
                      (request, replies) -> {
                        try {
                          replies.onNext(Rig.call(withHeaders, request));
                        } catch (RefusedException refused) {
                          replies.onNext(refused.reason().name());
                        }
                        replies.onCompleted();
                      })
                  .startCall(call, headers);
            });
    Channel guarded = adsChannelToAProxyThatServesOthers(proxy);
    try (Scope scope = ads.enter("entry")) {
      assertThat(Rig.call(guarded, "")).isEqualTo("UNTRACEABLE");
    }
  }

  @Test
  void aPlainCallerWithNoSourceIsBlocked() throws IOException {
    Channel channel = plainCaller("stranger", Rig.answering(request -> "" + received.add(request)));
    assertThatThrownBy(() -> Rig.call(channel, "hello")).isInstanceOf(BlockedException.class);
    assertThat(received).isEmpty();
  }

  @Test
  void aServiceThatLosesItsLabelDoesNotFallBackToASourceOfItsName() throws IOException {
    List<String> address =
        rig.serve(profiles, Rig.answering(request -> "" + received.add(request)));
    Channel channel =
        rig.open(
            Fleet.channelBuilder(mesh.credentials(Role.SERVICE, "legacy"), "profiles", address));
    assertThatThrownBy(() -> Rig.call(channel, "hello")).isInstanceOf(BlockedException.class);
    assertThat(received).isEmpty();
  }

  @Test
  void aReplyToAPlainCallerIsATransferToItsSink() throws IOException {
    ServerServiceDefinition service = Rig.answering(request -> readFaith());
    assertThat(Rig.call(plainCaller("legacy", service), "")).isEqualTo("pastafarian");
    Channel banner = plainCaller("banner", service);
    assertThatThrownBy(() -> Rig.call(banner, "")).isInstanceOf(BlockedException.class);
    assertThat(mesh.audit()).singleElement().returns("banner", AuditEvent::destination);
  }

  @Test
  void aStreamToAPlainCallerIsCheckedMessageByMessage() throws IOException {
    Rig.Inbox allowed = download(plainCaller("legacy", feed()));
    allowed.join();
    assertThat(allowed.messages).hasSize(100);
    Rig.Inbox blocked = download(plainCaller("banner", feed()));
    assertThatThrownBy(blocked::join).isInstanceOf(BlockedException.class);
    assertThat(blocked.messages).hasSize(49);
  }

  @Test
  void aTighteningDropsWhatIsQueuedForAPlainCallerThatDoesNotRead() throws Exception {
    int messages = 200;
    CountDownLatch queued = new CountDownLatch(1);
    ServerServiceDefinition flood =
        Rig.service(
            Rig.DOWNLOAD,
            ServerCalls.asyncServerStreamingCall(
                (request, replies) -> {
                  String large = readFaith().repeat(20_000);
                  IntStream.range(0, messages).forEach(i -> replies.onNext(large));
                  replies.onCompleted();
                  queued.countDown();
                }));
    Rig.Paced stalled = paced(plainCaller("legacy", flood));
    queued.await();
    forbidReligion();
    stalled.request(messages);
    assertThatThrownBy(stalled::join).hasMessageStartingWith("UNAVAILABLE");
    assertThat(stalled.messages.size()).isLessThan(messages / 2);
    await().atMost(PATIENCE).until(() -> mesh.audit().size() == 1);
  }

  @Test
  void aPlainServerGetsBareMessagesAndItsRepliesHaveItsSource() throws IOException {
    Channel channel = toPlainServer(profiles, "legacy");
    try (Scope scope = profiles.enter("entry", religion)) {
      assertThat(Rig.call(channel, "while connecting")).isEqualTo("while connecting");
      assertThat(Rig.call(channel, "connected")).isEqualTo("connected");
      assertThat(scope.zone().label()).isEqualTo(mesh.label("religion", "segment"));
    }
    forbidReligion();
    assertThat(mesh.audit()).isEmpty();
  }

  @Test
  void aCallThatEndsBeforeItsCredentialsComeLeavesNoHandOverOpen() throws Exception {
    Channel channel = toPlainServer(profiles, "legacy");
    try (Scope scope = profiles.enter("entry", religion)) {
      assertThat(Rig.call(channel, "connected")).isEqualTo("connected");
      Rig.callWithLateCredentials(channel);
    }
    // This would cut the connection, and record a block, for a hand-over that is still open.
    forbidReligion();
    try (Scope scope = profiles.enter("entry")) {
      assertThat(Rig.call(channel, "public")).isEqualTo("public");
    }
    assertThat(mesh.audit()).isEmpty();
  }

  @Test
  void aPlainServerIsAnExitAndSoNeverACarrier() throws IOException {
    Channel banner = toPlainServer(profiles, "banner");
    try (Scope scope = profiles.enter("entry", religion)) {
      assertThatThrownBy(() -> Rig.call(banner, "faith")).isInstanceOf(BlockedException.class);
    }
    Channel carrier = toPlainServer(matchmaking, "profiles");
    try (Scope scope = matchmaking.enter("entry", religion)) {
      assertThatThrownBy(() -> Rig.call(carrier, "faith")).isInstanceOf(BlockedException.class);
    }
    assertThat(received).isEmpty();
  }
}
