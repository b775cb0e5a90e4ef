package dev.pmesh.http;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Closeables;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.exits.Readers;
import dev.pmesh.policy.Label;
import java.io.EOFException;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks each piece of a response's body as it is passed to the application, in its zone. */
final class ResponseBody<T> implements BodySubscriber<T> {
  private final BodySubscriber<T> application;
  private final Link peer;
  private final Zone zone;
  private final Readers readers;
  private final String reference;
  private final Supplier<@Nullable Label> headerLabel;
  private final Frame.@Nullable Reader frames;
  private Flow.@Nullable Subscription subscription;
  private volatile boolean over;
  private boolean complete;

  ResponseBody(
      Supplier<BodySubscriber<T>> application,
      Link peer,
      Zone zone,
      Readers readers,
      String reference,
      Supplier<@Nullable Label> headerLabel,
      boolean framed) {
    try (Scope scope = zone.bind()) {
      this.application = application.get();
    }
    this.peer = peer;
    this.zone = zone;
    this.readers = readers;
    this.reference = reference;
    this.headerLabel = headerLabel;
    this.frames = framed ? new Frame.Reader() : null;
  }

  /**
   * Takes in a short body, and only then passes it on. The JDK spends a hand-off between threads on
   * each subscriber that is not one of its own, which costs more than all the checks.
   */
  static <T> BodySubscriber<T> whenWhole(Supplier<ResponseBody<T>> guard, Zone zone) {
    return BodySubscribers.fromSubscriber(
        new WholeBody(),
        whole -> {
          ResponseBody<T> body = guard.get();
          RequestBodies.replay(whole, zone).subscribe(body);
          return body.getBody().toCompletableFuture().join();
        });
  }

  /** Reads nothing of a body, which may be endless. */
  static <T> BodySubscriber<T> dropped() {
    return BodySubscribers.mapping(
        BodySubscribers.ofInputStream(),
        stream -> {
          Closeables.closeQuietly(stream);
          return null;
        });
  }

  /** A mapping subscriber may run its function in here. */
  @Override
  public CompletionStage<T> getBody() {
    try (Scope scope = zone.bind()) {
      return application.getBody();
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription given) {
    subscription = given;
    try (Scope scope = zone.bind()) {
      application.onSubscribe(given);
    }
  }

  @Override
  public void onNext(List<ByteBuffer> bytes) {
    if (over) {
      return;
    }
    List<ByteBuffer> accepted = new ArrayList<>();
    CompletableFuture<FlowException> stop =
        frames == null ? acceptWhole(bytes, accepted) : acceptFrames(frames, bytes, accepted);
    readers.arrived();
    if (!accepted.isEmpty()) {
      try (Scope scope = zone.bind()) {
        application.onNext(accepted);
      }
    } else if (stop == null) {
      requireNonNull(subscription).request(1);
    }
    if (stop != null) {
      over = true;
      // In this order: a cancelled exchange fails with the client's own error, not the outcome.
      Future<?> unused =
          stop.thenAcceptAsync(
              outcome -> {
                zone.wrap(() -> application.onError(outcome)).run();
                requireNonNull(subscription).cancel();
              });
    }
  }

  /** The headers' label is checked again, as the policy may have changed since they came. */
  private @Nullable CompletableFuture<FlowException> acceptWhole(
      List<ByteBuffer> bytes, List<ByteBuffer> accepted) {
    Denial denial = peer.receive(zone, reference, headerLabel).denial();
    if (denial != null) {
      return denial.settled();
    }
    accepted.addAll(bytes);
    return null;
  }

  private @Nullable CompletableFuture<FlowException> acceptFrames(
      Frame.Reader reader, List<ByteBuffer> bytes, List<ByteBuffer> accepted) {
    for (ByteBuffer piece : bytes) {
      for (Frame frame; !complete && (frame = reader.next(piece)) != null; ) {
        FlowException reported = frame.outcome();
        if (reported != null) {
          return CompletableFuture.completedFuture(reported);
        }
        Denial denial = peer.receive(zone, reference, frame::label).denial();
        if (denial != null) {
          return denial.settled();
        }
        complete = frame.last();
        if (!complete) {
          accepted.add(ByteBuffer.wrap(frame.payload()).asReadOnlyBuffer());
        }
      }
    }
    return null;
  }

  @Override
  public void onError(Throwable failure) {
    if (!over) {
      over = true;
      zone.wrap(() -> application.onError(failure)).run();
    }
  }

  @Override
  public void onComplete() {
    if (frames != null && !complete) {
      onError(new EOFException("the body ended before its last frame"));
    } else if (!over) {
      over = true;
      try (Scope scope = zone.bind()) {
        application.onComplete();
      }
    }
  }
}
