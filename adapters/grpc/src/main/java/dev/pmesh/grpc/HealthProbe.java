package dev.pmesh.grpc;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A plain peer's call of the standard health check. It needs neither a lease nor an entry in the
 * policy, since all that gets out is one of the protocol's four states, or that it failed.
 */
final class HealthProbe<Q, R> extends ServerCall<Q, R> {
  private static final String METHOD = "grpc.health.v1.Health/Check";
  private static final byte STATUS_FIELD = 0x08;
  private static final int LAST_STATE = 3;

  private final ServerCall<Incoming, Outgoing> wire;
  private final MethodDescriptor<Q, R> method;

  private HealthProbe(ServerCall<Incoming, Outgoing> wire, MethodDescriptor<Q, R> method) {
    this.wire = wire;
    this.method = method;
  }

  /** The guarded method, but that a probe passes its guard and interceptors by. */
  static <Q, R> ServerMethodDefinition<Incoming, Outgoing> before(
      ServerMethodDefinition<Q, R> given,
      ServerMethodDefinition<Incoming, Outgoing> guarded,
      Function<Attributes, @Nullable Link> callers) {
    if (!given.getMethodDescriptor().getFullMethodName().equals(METHOD)) {
      return guarded;
    }
    return guarded.withServerCallHandler(
        (call, headers) -> {
          Link caller = callers.apply(call.getAttributes());
          return caller != null && caller.plain() && !headers.containsKey(LabelHeader.CLIENT)
              ? start(call, given.getMethodDescriptor(), given.getServerCallHandler(), caller)
              : guarded.getServerCallHandler().startCall(call, headers);
        });
  }

  /** The handler hears of no header, and runs in a zone of its own once the request is whole. */
  private static <Q, R> Listener<Incoming> start(
      ServerCall<Incoming, Outgoing> wire,
      MethodDescriptor<Q, R> method,
      ServerCallHandler<Q, R> handler,
      Link caller) {
    wire.request(1);
    return new Listener<>() {
      private boolean asked;

      @Override
      public void onMessage(Incoming request) {
        asked = true;
        try (request;
            Scope own = caller.boundary().open(Label.PUBLIC, "a probe").bind()) {
          Listener<Q> listener = handler.startCall(new HealthProbe<>(wire, method), new Metadata());
          listener.onMessage(method.parseRequest(request.message(caller)));
          listener.onHalfClose();
        }
      }

      @Override
      public void onHalfClose() {
        if (!asked) {
          wire.close(Status.INVALID_ARGUMENT.withDescription("no request came"), new Metadata());
        }
      }
    };
  }

  @Override
  public void sendMessage(R reply) {
    byte[] bytes;
    try (InputStream in = method.streamResponse(reply)) {
      bytes = in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    boolean known =
        bytes.length == 2 && bytes[0] == STATUS_FIELD && bytes[1] > 0 && bytes[1] <= LAST_STATE;
    byte[] state = known ? bytes : new byte[0];
    wire.sendMessage(
        new Outgoing() {
          @Override
          InputStream open() {
            return new ByteArrayInputStream(state);
          }
        });
  }

  @Override
  public void sendHeaders(Metadata withheld) {
    wire.sendHeaders(new Metadata());
  }

  @Override
  public void close(Status status, Metadata withheld) {
    Status failure = status.getCode() == Status.Code.NOT_FOUND ? Status.NOT_FOUND : Status.UNKNOWN;
    wire.close(status.isOk() ? Status.OK : failure, new Metadata());
  }

  @Override
  public void request(int messages) {
    // It has its one already.
  }

  @Override
  public boolean isCancelled() {
    return wire.isCancelled();
  }

  @Override
  public Attributes getAttributes() {
    return wire.getAttributes();
  }

  @Override
  public MethodDescriptor<Q, R> getMethodDescriptor() {
    return method;
  }
}
