package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.GrpcTls;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies, errors and metadata carry a label and are checked, like requests. */
class GuardedServerCallTest extends MeshFixture {
  private static final Metadata.Key<String> NOTE =
      Metadata.Key.of("note", Metadata.ASCII_STRING_MARSHALLER);

  /** Asserts that ads is blocked with nothing but an id, and gives what matchmaking got. */
  private Throwable blockedOnlyForAds(ServerServiceDefinition service, ClientInterceptor... extra)
      throws IOException {
    try (Scope scope = ads.enter("entry")) {
      Channel channel = ClientInterceptors.intercept(rig.connect(ads, profiles, service), extra);
      StatusRuntimeException error =
          (StatusRuntimeException)
              catchThrowable(
                  () -> ClientCalls.blockingUnaryCall(channel, Rig.UNARY, CallOptions.DEFAULT, ""));
      assertThat(error).hasMessage("PERMISSION_DENIED: blocked by policy");
      assertThat(error.getTrailers().toString()).doesNotContain("pastafarian");
      BlockedException blocked = (BlockedException) MeshGrpc.outcome(error).orElseThrow();
      assertThat(mesh.audit(blocked.auditId()).orElseThrow().destination()).isEqualTo("ads");
      assertThat(scope.zone().label()).isEqualTo(Label.PUBLIC);
    }
    try (Scope scope = matchmaking.enter("entry")) {
      Channel channel = rig.connect(matchmaking, profiles, service);
      Throwable error = catchThrowable(() -> Rig.call(channel, ""));
      assertThat(scope.zone().label()).isEqualTo(religion);
      return error;
    }
  }

  @Test
  void aReplyIsLabelledWithWhatTheHandlerRead() throws IOException {
    assertThat(blockedOnlyForAds(Rig.answering(request -> readFaith()))).isNull();
  }

  @Test
  void anErrorBeforeAnyHeadersIsChecked() throws IOException {
    ServerServiceDefinition failing =
        Rig.service(
            Rig.UNARY,
            ServerCalls.asyncUnaryCall(
                (request, replies) ->
                    replies.onError(Status.NOT_FOUND.withDescription(readFaith()).asException())));
    assertThat(blockedOnlyForAds(failing)).hasMessage("NOT_FOUND: pastafarian");
  }

  @Test
  void aHandlerThatThrowsIsCheckedAndSaysNoMore() throws IOException {
    ServerServiceDefinition throwing =
        Rig.answering(
            request -> {
              throw new IllegalStateException(readFaith());
            });
    assertThat(blockedOnlyForAds(throwing)).hasMessage("UNKNOWN: Application error processing RPC");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void metadataIsChecked(boolean inTrailers) throws IOException {
    ServerCallHandler<String, String> handler =
        (call, headers) -> {
          call.request(1);
          call.sendHeaders(inTrailers ? new Metadata() : note(readFaith()));
          call.sendMessage("public");
          call.close(Status.OK, inTrailers ? note(readFaith()) : new Metadata());
          return new ServerCall.Listener<String>() {};
        };
    AtomicReference<Metadata> headers = new AtomicReference<>();
    ClientInterceptor capture =
        MetadataUtils.newCaptureMetadataInterceptor(headers, new AtomicReference<>());
    assertThat(blockedOnlyForAds(Rig.service(Rig.UNARY, handler), capture)).isNull();
    assertThat(String.valueOf(headers.get())).doesNotContain("pastafarian");
  }

  private static Metadata note(String text) {
    Metadata metadata = new Metadata();
    metadata.put(NOTE, text);
    return metadata;
  }

  @Test
  void aServersInterceptorRunsInsideTheGuard() throws IOException {
    ServerInterceptor rejecting =
        new ServerInterceptor() {
          @Override
          public <Q, R> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            call.close(Status.ABORTED.withDescription(readFaith()), new Metadata());
            return new ServerCall.Listener<Q>() {};
          }
        };
    List<String> address =
        rig.start(
            MeshGrpc.server(profiles, Rig.LOOPBACK)
                .addService(Rig.answering(request -> "public"))
                .intercept(rejecting));
    try (Scope scope = ads.enter("entry")) {
      Channel channel = rig.open(MeshGrpc.channelBuilder(ads, "profiles", address));
      assertThatThrownBy(() -> Rig.call(channel, "")).isInstanceOf(BlockedException.class);
    }
  }

  @Test
  void aHandlerThatAsksForItsRequestLateStillGetsIt() throws IOException {
    ServerCallHandler<String, String> late =
        (call, headers) -> {
          CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS)
              .execute(() -> call.request(1));
          return new ServerCall.Listener<String>() {
            @Override
            public void onMessage(String request) {
              call.sendHeaders(new Metadata());
              call.sendMessage(readFaith());
              call.close(Status.OK, new Metadata());
            }
          };
        };
    assertThat(blockedOnlyForAds(Rig.service(Rig.UNARY, late))).isNull();
  }

  @Test
  void aReplyFromAnotherRequestsThreadKeepsItsOwnLabel() throws IOException {
    ServerServiceDefinition service =
        Rig.service(
            Rig.UNARY,
            ServerCalls.asyncUnaryCall(
                (request, replies) -> {
                  String faith = readFaith();
                  Runnable other =
                      () -> {
                        try (Scope scope = profiles.enter("entry")) {
                          replies.onNext(faith);
                          replies.onCompleted();
                        }
                      };
                  new Thread(other).start();
                }));
    assertThat(blockedOnlyForAds(service)).isNull();
  }

  @Test
  void aDeclassifiedReplyCarriesTheLoweredLabel() throws IOException {
    ServerServiceDefinition service =
        Rig.service(
            Rig.UNARY,
            ServerCalls.asyncUnaryCall(
                (request, replies) -> {
                  String segment = "segment " + readFaith().length() % 2;
                  profiles
                      .declassify(
                          "coarsen",
                          () -> {
                            replies.onNext(segment);
                            return null;
                          })
                      .open();
                  replies.onCompleted();
                }));
    try (Scope scope = ads.enter("entry")) {
      assertThat(Rig.call(rig.connect(ads, profiles, service), "")).isEqualTo("segment 1");
      assertThat(scope.zone().label()).isEqualTo(mesh.label("segment"));
    }
  }

  @Test
  void aBlockFurtherDownIsPassedUpWithItsId() throws IOException {
    Channel toAds = rig.connect(profiles, ads, Rig.answering(request -> "ad"));
    ServerServiceDefinition relay =
        Rig.answering(
            request ->
                ClientCalls.blockingUnaryCall(toAds, Rig.UNARY, CallOptions.DEFAULT, readFaith()));
    try (Scope scope = matchmaking.enter("entry")) {
      Channel channel = rig.connect(matchmaking, profiles, relay);
      assertThatThrownBy(() -> Rig.call(channel, ""))
          .isInstanceOfSatisfying(
              BlockedException.class, e -> assertThat(mesh.audit(e.auditId())).isPresent());
    }
    assertThat(mesh.audit()).singleElement().returns("ads", AuditEvent::destination);
  }

  @Test
  void aReplyFromAServerWithoutTheGuardIsBlocked() throws IOException {
    ServerServiceDefinition unguarded =
        Rig.service(
            Rig.UNARY,
            ServerCalls.asyncUnaryCall(
                (request, replies) -> {
                  if (request.contains("reply")) {
                    replies.onNext("pastafarian");
                    replies.onCompleted();
                  } else {
                    Status.Code code =
                        request.contains("own") ? Status.Code.NOT_FOUND : Status.Code.INTERNAL;
                    replies.onError(code.toStatus().withDescription("pastafarian").asException());
                  }
                }));
    List<String> address =
        rig.start(GrpcTls.server(Rig.LOOPBACK, profiles.credentials()).addService(unguarded));
    Channel channel = rig.open(MeshGrpc.channelBuilder(ads, "profiles", address));
    try (Scope scope = ads.enter("entry")) {
      assertThatThrownBy(() -> Rig.call(channel, "reply")).isInstanceOf(BlockedException.class);
      assertThatThrownBy(() -> Rig.call(channel, "own")).isInstanceOf(BlockedException.class);
      assertThatThrownBy(() -> Rig.call(channel, "runtime")).hasMessage("INTERNAL");
    }
  }
}
