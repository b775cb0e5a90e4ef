package dev.pmesh.grpc;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.lang.reflect.Field;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * gRPC calls stream tracers on its own threads, in no zone and before any check. So they are shown
 * codes and the ids of a trace, and no text of a call's.
 */
final class Tracers {
  private static final Set<Metadata.Key<?>> OF_A_TRACE =
      Stream.<Metadata.Key<?>>concat(
              Stream.of(
                      "traceparent",
                      "b3",
                      "x-b3-traceid",
                      "x-b3-spanid",
                      "x-b3-parentspanid",
                      "x-b3-sampled",
                      "uber-trace-id")
                  .map(name -> Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER)),
              Stream.of(Metadata.Key.of("grpc-trace-bin", Metadata.BINARY_BYTE_MARSHALLER)))
          .collect(Collectors.toUnmodifiableSet());

  private static final Field FACTORIES = factories();

  private Tracers() {}

  /** What code may see of headers that have not been checked. */
  static Metadata withoutData(Metadata headers) {
    Metadata shown = new Metadata();
    shown.merge(headers, OF_A_TRACE);
    return shown;
  }

  static ServerStreamTracer.Factory guard(ServerStreamTracer.Factory factory) {
    return new ServerStreamTracer.Factory() {
      @Override
      public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        return new OfServer(factory.newServerStreamTracer(method, withoutData(headers)));
      }
    };
  }

  /** A client's tracer may read and add to the headers that go out, and does so as their caller. */
  static ClientStreamTracer.Factory guard(
      ClientStreamTracer.Factory factory, Supplier<Zone> caller) {
    return new ClientStreamTracer.Factory() {
      @Override
      public ClientStreamTracer newClientStreamTracer(
          ClientStreamTracer.StreamInfo info, Metadata headers) {
        try (Scope scope = caller.get().bind()) {
          return new OfClient(factory.newClientStreamTracer(info, headers), scope.zone());
        }
      }
    };
  }

  /** gRPC can add a factory to options, but not replace one. So this changes a private copy. */
  static CallOptions guard(CallOptions options, Supplier<Zone> caller) {
    if (options.getStreamTracerFactories().isEmpty()) {
      return options;
    }
    CallOptions copy = options.withExecutor(options.getExecutor());
    try {
      FACTORIES.set(
          copy,
          options.getStreamTracerFactories().stream()
              .map(factory -> guard(factory, caller))
              .toList());
    } catch (IllegalAccessException e) {
      throw new LinkageError(e.getMessage(), e);
    }
    return copy;
  }

  private static Field factories() {
    try {
      Field field = CallOptions.class.getDeclaredField("streamTracerFactories");
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("the mesh cannot guard the tracers of this version of gRPC", e);
    }
  }

  private static final class OfClient extends ClientStreamTracer {
    private final ClientStreamTracer own;
    private final Zone caller;

    OfClient(ClientStreamTracer own, Zone caller) {
      this.own = own;
      this.caller = caller;
    }

    /** It may have kept the headers, and must leave their label on no thread of gRPC's. */
    private void asCaller(Runnable step) {
      try (Scope scope = caller.bind()) {
        step.run();
      }
    }

    @Override
    public void outboundMessage(int number) {
      asCaller(() -> own.outboundMessage(number));
    }

    @Override
    public void inboundMessage(int number) {
      asCaller(() -> own.inboundMessage(number));
    }

    @Override
    public void outboundMessageSent(int number, long onWire, long plain) {
      asCaller(() -> own.outboundMessageSent(number, onWire, plain));
    }

    @Override
    public void inboundMessageRead(int number, long onWire, long plain) {
      asCaller(() -> own.inboundMessageRead(number, onWire, plain));
    }

    @Override
    public void outboundWireSize(long bytes) {
      asCaller(() -> own.outboundWireSize(bytes));
    }

    @Override
    public void outboundUncompressedSize(long bytes) {
      asCaller(() -> own.outboundUncompressedSize(bytes));
    }

    @Override
    public void inboundWireSize(long bytes) {
      asCaller(() -> own.inboundWireSize(bytes));
    }

    @Override
    public void inboundUncompressedSize(long bytes) {
      asCaller(() -> own.inboundUncompressedSize(bytes));
    }

    @Override
    public void createPendingStream() {
      asCaller(() -> own.createPendingStream());
    }

    @Override
    public void outboundHeaders() {
      asCaller(() -> own.outboundHeaders());
    }

    @Override
    public void inboundHeaders() {
      asCaller(() -> own.inboundHeaders());
    }

    @Override
    public void addOptionalLabel(String key, String value) {
      asCaller(() -> own.addOptionalLabel(key, value));
    }

    @Override
    public void recordAttemptDelayStart(String type, String reason) {
      asCaller(() -> own.recordAttemptDelayStart(type, reason));
    }

    @Override
    public void recordAttemptDelayReasonChanged(String reason) {
      asCaller(() -> own.recordAttemptDelayReasonChanged(reason));
    }

    @Override
    public void recordAttemptDelayEnd() {
      asCaller(() -> own.recordAttemptDelayEnd());
    }

    @Override
    public void streamCreated(Attributes transport, Metadata headers) {
      asCaller(() -> own.streamCreated(transport, headers));
    }

    @Override
    public void inboundHeaders(Metadata headers) {
      asCaller(() -> own.inboundHeaders(withoutData(headers)));
    }

    @Override
    public void inboundTrailers(Metadata trailers) {
      asCaller(() -> own.inboundTrailers(withoutData(trailers)));
    }

    @Override
    public void streamClosed(Status status) {
      asCaller(() -> own.streamClosed(status.getCode().toStatus()));
    }
  }

  private static final class OfServer extends ServerStreamTracer {
    private final ServerStreamTracer own;

    OfServer(ServerStreamTracer own) {
      this.own = own;
    }

    @Override
    public void streamClosed(Status status) {
      own.streamClosed(status.getCode().toStatus());
    }

    @Override
    public Context filterContext(Context context) {
      return own.filterContext(context);
    }

    @Override
    public void serverCallStarted(ServerCallInfo<?, ?> call) {
      own.serverCallStarted(call);
    }

    @Override
    public void outboundMessage(int number) {
      own.outboundMessage(number);
    }

    @Override
    public void inboundMessage(int number) {
      own.inboundMessage(number);
    }

    @Override
    public void outboundMessageSent(int number, long onWire, long plain) {
      own.outboundMessageSent(number, onWire, plain);
    }

    @Override
    public void inboundMessageRead(int number, long onWire, long plain) {
      own.inboundMessageRead(number, onWire, plain);
    }

    @Override
    public void outboundWireSize(long bytes) {
      own.outboundWireSize(bytes);
    }

    @Override
    public void outboundUncompressedSize(long bytes) {
      own.outboundUncompressedSize(bytes);
    }

    @Override
    public void inboundWireSize(long bytes) {
      own.inboundWireSize(bytes);
    }

    @Override
    public void inboundUncompressedSize(long bytes) {
      own.inboundUncompressedSize(bytes);
    }
  }
}
