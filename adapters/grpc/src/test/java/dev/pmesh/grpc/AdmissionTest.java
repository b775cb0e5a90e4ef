package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.traffic.Admission;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(110)
class AdmissionTest extends MeshFixture {
  private final Semaphore arrived = new Semaphore(0);
  private final Semaphore held = new Semaphore(0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneTooManyIsRefusedAndACancelledCallFreesItsPlace(boolean byTheCaller) throws IOException {
    Channel channel =
        rig.open(
            MeshGrpc.channelBuilder(ads, "profiles", serveOneAtATime())
                .intercept(new Admission(byTheCaller ? List.of(Rig.UNARY) : List.of(), 1)));
    try (Scope scope = ads.enter("entry")) {
      ClientCall<String, String> first = channel.newCall(Rig.UNARY, CallOptions.DEFAULT);
      ClientCalls.asyncUnaryCall(first, "hold", new Rig.Inbox());
      held.acquireUninterruptibly();

      assertThatThrownBy(() -> Rig.call(channel, "")).hasMessageContaining("RESOURCE_EXHAUSTED");
      assertThat(arrived.availablePermits()).isEqualTo(byTheCaller ? 1 : 2);

      first.cancel("given up", null);
      await()
          .pollInSameThread()
          .atMost(PATIENCE)
          .ignoreExceptionsInstanceOf(StatusRuntimeException.class)
          .untilAsserted(() -> assertThat(Rig.call(channel, "next")).isEqualTo("next"));
    }
  }

  @Test
  void aStreamCannotBeLimited() {
    assertThatThrownBy(() -> new Admission(List.of(Rig.BIDI), 1)).hasMessageContaining("not unary");
  }

  private List<String> serveOneAtATime() throws IOException {
    ServerCalls.UnaryMethod<String, String> echoOrHold =
        (request, reply) -> {
          if (request.equals("hold")) {
            held.release();
          } else {
            reply.onNext(request);
            reply.onCompleted();
          }
        };
    return rig.start(
        MeshGrpc.server(profiles, Rig.LOOPBACK)
            .intercept(new Admission(List.of(Rig.UNARY), 1))
            .addService(Rig.service(Rig.UNARY, ServerCalls.asyncUnaryCall(echoOrHold)))
            .addStreamTracerFactory(
                new ServerStreamTracer.Factory() {
                  @Override
                  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                    arrived.release();
                    return new ServerStreamTracer() {};
                  }
                }));
  }
}
