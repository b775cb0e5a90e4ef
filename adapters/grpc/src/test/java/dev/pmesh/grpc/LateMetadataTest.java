package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import io.grpc.Attributes;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Headers that credentials and tracers add after the call has been checked. */
class LateMetadataTest extends MeshFixture {
  private static final Metadata.Key<String> NOTE =
      Metadata.Key.of("note", Metadata.ASCII_STRING_MARSHALLER);

  private final List<Map.Entry<String, Label>> arrived = new CopyOnWriteArrayList<>();

  @Test
  void credentialsAndTracersAreCheckedAndLabelled() throws IOException {
    List<Function<Consumer<Metadata>, CallOptions>> writers =
        List.of(
            write -> credentials(write, false),
            write -> credentials(write, true),
            write -> tracer(write, headers -> {}),
            write -> tracer(headers -> {}, write));
    for (var writer : writers) {
      Channel toAds = recording(ads);
      Channel toMatchmaking = recording(matchmaking);
      // The first call waits for its connection, and the second finds one.
      for (int call = 0; call < 2; call++) {
        arrived.clear();
        assertThat(MeshGrpc.outcome(call(toAds, writer, this::readFaith)))
            .containsInstanceOf(BlockedException.class);
        assertThat(call(toAds, writer, () -> "weather")).isNull();
        assertThat(call(toMatchmaking, writer, this::readFaith)).isNull();
        assertThat(arrived)
            .containsExactly(
                Map.entry("weather", Label.PUBLIC), Map.entry("pastafarian", religion));
      }
    }
  }

  private Throwable call(
      Channel channel, Function<Consumer<Metadata>, CallOptions> writer, Supplier<String> note) {
    try (Scope scope = profiles.enter("entry")) {
      // gRPC may call a tracer on a thread of its own.
      Zone request = scope.zone();
      CallOptions options =
          writer.apply(headers -> request.wrap(() -> headers.put(NOTE, note.get())).run());
      return catchThrowable(() -> ClientCalls.blockingUnaryCall(channel, Rig.UNARY, options, ""));
    }
  }

  private Channel recording(Enforcer server) throws IOException {
    ServerInterceptor record =
        new ServerInterceptor() {
          @Override
          public <Q, R> ServerCall.Listener<Q> interceptCall(
              ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
            if (headers.containsKey(NOTE)) {
              arrived.add(Map.entry(headers.get(NOTE), Zone.current().label()));
            }
            return next.startCall(call, headers);
          }
        };
    return rig.connect(
        profiles, server, ServerInterceptors.intercept(Rig.answering(request -> request), record));
  }

  private static CallOptions credentials(Consumer<Metadata> write, boolean onExecutor) {
    return CallOptions.DEFAULT.withCallCredentials(
        new CallCredentials() {
          @Override
          public void applyRequestMetadata(
              RequestInfo info, Executor executor, MetadataApplier applier) {
            Executor where = onExecutor ? executor : Runnable::run;
            where.execute(
                () -> {
                  Metadata headers = new Metadata();
                  write.accept(headers);
                  applier.apply(headers);
                });
          }
        });
  }

  private static CallOptions tracer(Consumer<Metadata> early, Consumer<Metadata> late) {
    return CallOptions.DEFAULT.withStreamTracerFactory(
        new ClientStreamTracer.Factory() {
          @Override
          public ClientStreamTracer newClientStreamTracer(
              ClientStreamTracer.StreamInfo info, Metadata headers) {
            early.accept(headers);
            return new ClientStreamTracer() {
              @Override
              public void streamCreated(Attributes transport, Metadata sent) {
                late.accept(sent);
              }
            };
          }
        });
  }
}
