package dev.pmesh.tidewell.peer;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.opentelemetry.context.Scope;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Unary gRPC calls, with baggage in a call's headers and in its reply's trailers. */
final class Interceptors {
  private static final Metadata.Key<String> BAGGAGE =
      Metadata.Key.of(Label.HEADER, Metadata.ASCII_STRING_MARSHALLER);

  private Interceptors() {}

  /** Runs each handler in a new unit. The caller has checked the call. */
  record Serving(Function<Label, PeerUnit> units) implements ServerInterceptor {
    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
      PeerUnit unit = units.apply(Label.fromHeader(headers.get(BAGGAGE)));
      ServerCall<Q, A> labelling =
          new SimpleForwardingServerCall<>(call) {
            @Override
            public void close(Status status, Metadata trailers) {
              trailers.put(BAGGAGE, unit.held().headerText());
              super.close(status, trailers);
            }
          };
      return new SimpleForwardingServerCallListener<>(next.startCall(labelling, headers)) {
        @Override
        public void onHalfClose() {
          try (Scope scope = unit.makeCurrent()) {
            super.onHalfClose();
          }
        }
      };
    }
  }

  /** Checks each call against the callee, and its reply against this service. */
  record Calling(Checks checks, String callee) implements ClientInterceptor {
    @Override
    public <Q, A> ClientCall<Q, A> interceptCall(
        MethodDescriptor<Q, A> method, CallOptions options, Channel next) {
      PeerUnit unit = PeerUnit.current();
      Label label = unit.held();
      CompletableFuture<RuntimeException> block = checks.check(label, callee);
      if (block != null) {
        return new BlockedCall<>(block);
      }
      return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
        @Override
        public void start(Listener<A> listener, Metadata headers) {
          headers.put(BAGGAGE, label.headerText());
          super.start(new HeldReply<>(listener, unit), headers);
        }
      };
    }
  }

  /** Keeps a reply back until its trailers have given its label. */
  private static final class HeldReply<A> extends SimpleForwardingClientCallListener<A> {
    private final PeerUnit unit;
    private @Nullable A reply;

    HeldReply(ClientCall.Listener<A> listener, PeerUnit unit) {
      super(listener);
      this.unit = unit;
    }

    @Override
    public void onMessage(A message) {
      reply = message;
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      var block = unit.receive(Label.fromHeader(trailers.get(BAGGAGE)));
      if (block != null) {
        fail(delegate(), block);
        return;
      }
      if (reply != null) {
        super.onMessage(reply);
      }
      super.onClose(status, trailers);
    }
  }

  private static final class BlockedCall<Q, A> extends ClientCall<Q, A> {
    private final CompletableFuture<RuntimeException> block;

    BlockedCall(CompletableFuture<RuntimeException> block) {
      this.block = block;
    }

    @Override
    public void start(Listener<A> listener, Metadata headers) {
      fail(listener, block);
    }

    @Override
    public void request(int messages) {}

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {}

    @Override
    public void halfClose() {}

    @Override
    public void sendMessage(Q message) {}
  }

  private static void fail(
      ClientCall.Listener<?> caller, CompletableFuture<RuntimeException> block) {
    var unused =
        block.thenAccept(
            cause -> caller.onClose(Status.PERMISSION_DENIED.withCause(cause), new Metadata()));
  }
}
