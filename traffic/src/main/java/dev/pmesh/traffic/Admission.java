package dev.pmesh.traffic;

import com.google.common.base.Preconditions;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the calls that a server has no time for, so that those which get in still meet their
 * deadlines. Give one to the {@code intercept} of a server's builder, guarded or not. The mesh's
 * channels then prefer other instances. Give another to a caller's channels, where refusals cost
 * least.
 *
 * <p>It keeps a service near its capacity under any overload. It is off by default, as a refusal
 * deep in a tree of calls wastes the work above it. Turn it on for the methods at which requests
 * enter. See journal/overload.md.
 */
public final class Admission implements ServerInterceptor, ClientInterceptor {
  static final Metadata.Key<String> FULL =
      Metadata.Key.of("pmesh-full", Metadata.ASCII_STRING_MARSHALLER);
  static final Status REFUSAL = Status.RESOURCE_EXHAUSTED.withDescription("too many requests");

  private static final long WITHOUT_DEADLINE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Room room;
  private final Map<String, Room.Kind> kinds = new HashMap<>();

  /**
   * @param methods the unary methods to limit
   * @param mostOpen how many calls of each may be under way, however quickly they are answered
   */
  public Admission(Collection<? extends MethodDescriptor<?, ?>> methods, int mostOpen) {
    Preconditions.checkArgument(mostOpen > 0, "at least 1 call must get in, not %s", mostOpen);
    this.room = new Room(mostOpen, System.nanoTime());
    for (MethodDescriptor<?, ?> method : methods) {
      String name = method.getFullMethodName();
      Preconditions.checkArgument(
          method.getType() == MethodDescriptor.MethodType.UNARY, "%s is not unary", name);
      kinds.put(name, room.newKind());
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    Room.Kind kind = kinds.get(call.getMethodDescriptor().getFullMethodName());
    if (kind == null) {
      return next.startCall(call, headers);
    }
    Room.Place place = tryEnter(kind, null);
    if (place == null) {
      Metadata trailers = new Metadata();
      trailers.put(FULL, "1");
      call.close(REFUSAL, trailers);
      return new ServerCall.Listener<>() {};
    }
    Admitted<Q, R> admitted = new Admitted<>(call);
    try {
      return holding(place, admitted, next.startCall(admitted, headers));
    } catch (RuntimeException | Error e) {
      room.leave(place, false, System.nanoTime());
      throw e;
    }
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    Room.Kind kind = kinds.get(method.getFullMethodName());
    return kind == null
        ? next.newCall(method, options)
        : new AdmittedCall<>(
            room, () -> tryEnter(kind, options.getDeadline()), () -> next.newCall(method, options));
  }

  private Room.@Nullable Place tryEnter(Room.Kind kind, @Nullable Deadline own) {
    Deadline deadline = own != null ? own : Context.current().getDeadline();
    return room.tryEnter(
        kind,
        deadline == null ? WITHOUT_DEADLINE_NANOS : deadline.timeRemaining(TimeUnit.NANOSECONDS),
        System.nanoTime());
  }

  /** An error is no sign of room, however quick: a handler may just have seen that it is late. */
  private static final class Admitted<Q, R> extends SimpleForwardingServerCall<Q, R> {
    volatile boolean succeeded;

    Admitted(ServerCall<Q, R> call) {
      super(call);
    }

    @Override
    public void close(Status status, Metadata trailers) {
      succeeded = status.isOk();
      super.close(status, trailers);
    }
  }

  private <Q> ServerCall.Listener<Q> holding(
      Room.Place place, Admitted<?, ?> call, ServerCall.Listener<Q> listener) {
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onComplete() {
        room.leave(place, call.succeeded, System.nanoTime());
        super.onComplete();
      }

      @Override
      public void onCancel() {
        room.leave(place, false, System.nanoTime());
        super.onCancel();
      }
    };
  }
}
