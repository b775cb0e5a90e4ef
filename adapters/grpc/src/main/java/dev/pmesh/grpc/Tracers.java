package dev.pmesh.grpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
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
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
      ClientStreamTracer.Factory factory, Supplier<@Nullable Zone> caller) {
    return new OfCall(factory, caller);
  }

  /** gRPC can add a factory to options, but not replace one. So this changes a private copy. */
  static CallOptions guard(CallOptions options, Supplier<@Nullable Zone> caller) {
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

  /** The methods by which gRPC 1.86 tells of a call that waits. Earlier ones never call these. */
  private record Delays(Class<?> declarer) {
    static final Delays OF_A_CALL = new Delays(ClientStreamTracer.Factory.class);
    static final Delays OF_AN_ATTEMPT = new Delays(ClientStreamTracer.class);

    void start(Object tracer, String type, String reason) {
      call(tracer, "recordDelayStart", type, reason);
    }

    void change(Object tracer, String type, String reason) {
      call(tracer, "recordDelayReasonChanged", type, reason);
    }

    void end(Object tracer, String type) {
      call(tracer, "recordDelayEnd", type);
    }

    private void call(Object tracer, String name, Object... texts) {
      Class<?>[] types = new Class<?>[texts.length];
      Arrays.fill(types, String.class);
      try {
        declarer.getMethod(name, types).invoke(tracer, texts);
      } catch (InvocationTargetException e) {
        Throwable thrown = requireNonNull(e.getCause());
        Throwables.throwIfUnchecked(thrown);
        throw new UndeclaredThrowableException(thrown);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError(e.getMessage(), e);
      }
    }
  }

  @SuppressWarnings({"UnusedMethod", "EffectivelyPrivate"}) // See Delays.
  private static final class OfCall extends ClientStreamTracer.Factory {
    private final ClientStreamTracer.Factory own;
    private final Supplier<@Nullable Zone> caller;

    OfCall(ClientStreamTracer.Factory own, Supplier<@Nullable Zone> caller) {
      this.own = own;
      this.caller = caller;
    }

    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      try (Scope scope = requireNonNull(caller.get()).bind()) {
        return new OfClient(own.newClientStreamTracer(info, headers), scope.zone());
      }
    }

    /** A call may begin to wait before it is started, when it has no zone yet. */
    private @Nullable Scope bindCaller() {
      Zone zone = caller.get();
      return zone == null ? null : zone.bind();
    }

    public void recordDelayStart(String type, String reason) {
      try (Scope scope = bindCaller()) {
        Delays.OF_A_CALL.start(own, type, reason);
      }
    }

    public void recordDelayReasonChanged(String type, String reason) {
      try (Scope scope = bindCaller()) {
        Delays.OF_A_CALL.change(own, type, reason);
      }
    }

    public void recordDelayEnd(String type) {
      try (Scope scope = bindCaller()) {
        Delays.OF_A_CALL.end(own, type);
      }
    }
  }

  @SuppressWarnings({"UnusedMethod", "EffectivelyPrivate"}) // See Delays.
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

    // From gRPC 1.86 on, these override the methods that replace the three above.

    public void recordDelayStart(String type, String reason) {
      asCaller(() -> Delays.OF_AN_ATTEMPT.start(own, type, reason));
    }

    public void recordDelayReasonChanged(String type, String reason) {
      asCaller(() -> Delays.OF_AN_ATTEMPT.change(own, type, reason));
    }

    public void recordDelayEnd(String type) {
      asCaller(() -> Delays.OF_AN_ATTEMPT.end(own, type));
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
