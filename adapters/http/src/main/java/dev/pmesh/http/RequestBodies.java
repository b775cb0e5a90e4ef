package dev.pmesh.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Request bodies whose publishers run in the caller's zone. A publisher may read labelled data as
 * it goes, so a body's label is known only once its bytes are.
 */
final class RequestBodies {
  private static final int MAX_WHOLE = 1 << 20;
  private static final int MAX_FORM = 64 << 20;

  private RequestBodies() {}

  /** Small bodies need no frames. Forms cannot have any, as getParameter reads them raw. */
  static boolean goesWhole(HttpRequest request, BodyPublisher body) {
    if (body.contentLength() >= 0 && body.contentLength() <= MAX_WHOLE) {
      return true;
    }
    String type = request.headers().firstValue("Content-Type").orElse("").toLowerCase(Locale.ROOT);
    return type.startsWith("application/x-www-form-urlencoded")
        || type.startsWith("multipart/form-data");
  }

  /** Runs the publisher to its end, and gives one that replays the bytes. */
  static CompletableFuture<BodyPublisher> collect(
      BodyPublisher body, Zone zone, Optional<Duration> timeout) {
    WholeBody bytes = new WholeBody();
    AtomicLong total = new AtomicLong();
    new Pieces<>(
            body,
            zone,
            piece -> {
              Preconditions.checkArgument(
                  total.addAndGet(piece.remaining()) <= MAX_FORM, "a form may have at most 64 MB");
              // The whole body gets one label, whichever zones its pieces came from.
              zone.join(Zone.current().label(), "a request body");
              return List.of(piece);
            })
        .subscribe(bytes);
    CompletableFuture<BodyPublisher> whole =
        bytes
            .complete()
            .thenApply(
                all ->
                    all.length() == 0
                        ? BodyPublishers.noBody()
                        : BodyPublishers.fromPublisher(all, all.length()));
    return whole.isDone() || timeout.isEmpty()
        ? whole
        : whole.orTimeout(timeout.get().toNanos(), TimeUnit.NANOSECONDS);
  }

  /** The bytes of what {@link #collect} gave. */
  static byte[] bytesOf(BodyPublisher collected, Zone zone) {
    BodySubscriber<byte[]> bytes = BodySubscribers.ofByteArray();
    new Pieces<>(collected, zone, List::of).subscribe(bytes);
    return bytes.getBody().toCompletableFuture().join();
  }

  /** Bytes at hand, given to a subscriber as it asks for them. */
  static Flow.Publisher<List<ByteBuffer>> replay(WholeBody bytes, Zone zone) {
    return new Pieces<>(bytes, zone, List::of);
  }

  /** The same bytes, with a check before each piece. */
  static BodyPublisher checked(BodyPublisher body, Zone zone, Supplier<Label> check) {
    if (body.contentLength() == 0) {
      return body;
    }
    Flow.Publisher<ByteBuffer> pieces =
        new Pieces<>(
            body,
            zone,
            piece -> {
              Label unused = check.get();
              return piece;
            });
    return body.contentLength() < 0
        ? BodyPublishers.fromPublisher(pieces)
        : BodyPublishers.fromPublisher(pieces, body.contentLength());
  }

  /** The body in frames, each with the label that its check gave. */
  static BodyPublisher framed(BodyPublisher body, Zone zone, Supplier<Label> check) {
    return BodyPublishers.concat(
        BodyPublishers.fromPublisher(
            new Pieces<>(body, zone, piece -> ByteBuffer.wrap(Frame.data(check.get(), piece)))),
        BodyPublishers.fromPublisher(
            new Pieces<>(
                BodyPublishers.ofString("one piece, replaced by the last frame"),
                zone,
                piece -> ByteBuffer.wrap(Frame.end(check.get())))));
  }

  /** Maps each piece that is not empty. The body fails if that throws, or its length is wrong. */
  private record Pieces<T>(Flow.Publisher<ByteBuffer> body, Zone zone, Function<ByteBuffer, T> map)
      implements Flow.Publisher<T> {
    @Override
    public void subscribe(Flow.Subscriber<? super T> subscriber) {
      try (Scope scope = zone.bind()) {
        body.subscribe(new Mapping<>(this, subscriber));
      }
    }
  }

  private static final class Mapping<T> implements Flow.Subscriber<ByteBuffer>, Flow.Subscription {
    private final Pieces<T> pieces;
    private final Flow.Subscriber<? super T> downstream;
    private final long declared;
    private Flow.@Nullable Subscription upstream;
    private long given;
    private boolean failed;

    Mapping(Pieces<T> pieces, Flow.Subscriber<? super T> downstream) {
      this.pieces = pieces;
      this.downstream = downstream;
      this.declared = pieces.body() instanceof BodyPublisher body ? body.contentLength() : -1;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      upstream = subscription;
      downstream.onSubscribe(this);
    }

    /** Most publishers do their reading in here, on a thread of the client. */
    @Override
    public void request(long count) {
      try (Scope scope = pieces.zone().bind()) {
        requireNonNull(upstream).request(count);
      }
    }

    @Override
    public void cancel() {
      try (Scope scope = pieces.zone().bind()) {
        requireNonNull(upstream).cancel();
      }
    }

    @Override
    public void onNext(ByteBuffer piece) {
      if (failed) {
        return;
      }
      if (!piece.hasRemaining()) {
        // An empty chunk would end a chunked body.
        request(1);
        return;
      }
      given += piece.remaining();
      if (declared >= 0 && given > declared) {
        cancel();
        onError(new IOException("the body is longer than its declared " + declared + " bytes"));
        return;
      }
      T mapped;
      try {
        mapped = pieces.map().apply(piece);
      } catch (RuntimeException e) {
        cancel();
        onError(e);
        return;
      }
      downstream.onNext(mapped);
    }

    @Override
    public void onError(Throwable failure) {
      if (!failed) {
        failed = true;
        downstream.onError(failure);
      }
    }

    @Override
    public void onComplete() {
      if (given < declared) {
        onError(new IOException("the body ended after " + given + " of " + declared + " bytes"));
      } else if (!failed) {
        downstream.onComplete();
      }
    }
  }
}
