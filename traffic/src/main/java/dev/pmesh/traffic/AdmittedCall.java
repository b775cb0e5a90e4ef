package dev.pmesh.traffic;

import io.grpc.Attributes;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A unary call that is made only if it finds room as it starts. */
final class AdmittedCall<Q, R> extends ClientCall<Q, R> {
  private final Room room;
  private final Supplier<Room.@Nullable Place> entrance;
  private final Supplier<ClientCall<Q, R>> maker;
  private volatile @Nullable ClientCall<Q, R> call;

  AdmittedCall(
      Room room, Supplier<Room.@Nullable Place> entrance, Supplier<ClientCall<Q, R>> maker) {
    this.room = room;
    this.entrance = entrance;
    this.maker = maker;
  }

  @Override
  public void start(Listener<R> listener, Metadata headers) {
    Room.Place place = entrance.get();
    if (place == null) {
      listener.onClose(Admission.REFUSAL, new Metadata());
      return;
    }
    try {
      ClientCall<Q, R> made = maker.get();
      call = made;
      made.start(
          new SimpleForwardingClientCallListener<>(listener) {
            @Override
            public void onClose(Status status, Metadata trailers) {
              room.leave(place, status.isOk(), System.nanoTime());
              super.onClose(status, trailers);
            }
          },
          headers);
    } catch (RuntimeException | Error e) {
      room.leave(place, false, System.nanoTime());
      throw e;
    }
  }

  @Override
  public void request(int count) {
    if (call != null) {
      call.request(count);
    }
  }

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    if (call != null) {
      call.cancel(message, cause);
    }
  }

  @Override
  public void halfClose() {
    if (call != null) {
      call.halfClose();
    }
  }

  @Override
  public void sendMessage(Q message) {
    if (call != null) {
      call.sendMessage(message);
    }
  }

  @Override
  public void setMessageCompression(boolean enabled) {
    if (call != null) {
      call.setMessageCompression(enabled);
    }
  }

  @Override
  public Attributes getAttributes() {
    return call == null ? Attributes.EMPTY : call.getAttributes();
  }
}
