package dev.pmesh.tidewell.service;

import dev.pmesh.tidewell.wire.Outcome;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives up a request's place when its stream closes. That is outside the request's zone, where only
 * the status that the caller gets is known, so {@link Admission} holds no label.
 */
final class Door extends ServerStreamTracer {
  private static final Context.Key<Door> OF_THE_CALL = Context.key("tidewell-door");

  private final LongSupplier clock;
  private volatile Admission.@Nullable Place place;
  private volatile boolean closed;

  private Door(LongSupplier clock) {
    this.clock = clock;
  }

  static Factory factory(LongSupplier clock) {
    return new Factory() {
      @Override
      public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
        return new Door(clock);
      }
    };
  }

  /** Whether there is room for this thread's call, which was sent at the given time. */
  static boolean admit(Admission admission, long sentAt) {
    Door door = OF_THE_CALL.get();
    Admission.Place taken = admission.tryEnter(sentAt);
    door.place = taken;
    if (door.closed) {
      door.streamClosed(Status.CANCELLED);
    }
    return taken != null;
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(OF_THE_CALL, this);
  }

  @Override
  public void streamClosed(Status status) {
    closed = true;
    Admission.Place taken = place;
    if (taken != null) {
      taken.leave(status.isOk() ? Outcome.OK : Outcome.FAILED, clock.getAsLong());
    }
  }
}
