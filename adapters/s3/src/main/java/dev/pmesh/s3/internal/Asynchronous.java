package dev.pmesh.s3.internal;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Publisher;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.async.SdkPublisher;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Request;
import software.amazon.awssdk.utils.BinaryUtils;

/**
 * The asynchronous client, for one call of the application's. Its bodies and transformers run on
 * the SDK's threads, in the caller's zone.
 */
final class Asynchronous implements Transport {
  private final S3AsyncClient client;
  private volatile @Nullable CompletableFuture<?> underWay;

  Asynchronous(S3AsyncClient client) {
    this.client = client;
  }

  void cancel() {
    CompletableFuture<?> request = underWay;
    if (request != null) {
      request.cancel(true);
    }
  }

  @Override
  public <R> CompletableFuture<R> send(S3Request request, Class<R> response) {
    return call(request, null, null, response);
  }

  private <R> CompletableFuture<R> call(
      S3Request request, @Nullable Class<?> type, @Nullable Object more, Class<R> response) {
    return Stages.attempt(
        () -> {
          var sent =
              (CompletableFuture<?>)
                  Operations.call(S3AsyncClient.class, client, request, type, more);
          underWay = sent;
          return sent.thenApply(response::cast);
        });
  }

  @Override
  public <R> CompletableFuture<R> upload(
      S3Request request, Object body, Upload watch, Class<R> response) {
    AsyncRequestBody given = (AsyncRequestBody) body;
    if (given.body().equals(AsyncRequestBody.BodyType.BYTES.getName())) {
      // Its caller goes on meanwhile, and may read more.
      List<ByteBuffer> copies = new ArrayList<>();
      Consumer<ByteBuffer> copy = piece -> copies.add(BinaryUtils.immutableCopyOfRemaining(piece));
      return given
          .subscribe(copy)
          .thenCompose(
              copied -> {
                watch.hasCopy();
                var own = AsyncRequestBody.fromByteBuffersUnsafe(copies.toArray(ByteBuffer[]::new));
                return upload(request, like(given, own), watch, response);
              });
    }
    Supplier<@Nullable CompletableFuture<? extends Throwable>> check =
        () -> {
          try {
            watch.check();
            return null;
          } catch (IllegalStateException outgrown) {
            return CompletableFuture.completedFuture(outgrown);
          }
        };
    Publisher<ByteBuffer> watched =
        sdk -> in(watch.zone, () -> given.subscribe(new Checked(watch.zone, sdk, check)));
    return call(request, AsyncRequestBody.class, like(given, watched), response);
  }

  /** A body with the length and type of another. */
  private static AsyncRequestBody like(AsyncRequestBody given, Publisher<ByteBuffer> content) {
    return new AsyncRequestBody() {
      @Override
      public Optional<Long> contentLength() {
        return given.contentLength();
      }

      @Override
      public String contentType() {
        return given.contentType();
      }

      @Override
      public void subscribe(Subscriber<? super ByteBuffer> sdk) {
        content.subscribe(sdk);
      }
    };
  }

  @Override
  public CompletableFuture<Object> download(
      GetObjectRequest request, Object transformer, Download checks) {
    @SuppressWarnings("unchecked") // The client's method takes no other.
    var given = (AsyncResponseTransformer<GetObjectResponse, Object>) transformer;
    return call(request, AsyncResponseTransformer.class, new Screen(given, checks), Object.class);
  }

  @Override
  public @Nullable Long length(Object body) {
    return ((AsyncRequestBody) body).contentLength().orElse(null);
  }

  @Override
  public boolean isFile(Object body) {
    return ((AsyncRequestBody) body).body().equals(AsyncRequestBody.BodyType.FILE.getName());
  }

  private static void in(Zone zone, Runnable step) {
    try (Scope scope = zone.bind()) {
      step.run();
    }
  }

  /** The audit's network thread may settle a denial, and must run no code of the application's. */
  private static void then(
      CompletableFuture<? extends Throwable> failure, Consumer<Throwable> next) {
    if (failure.isDone()) {
      next.accept(failure.join());
    } else {
      var unused = failure.thenAcceptAsync(next);
    }
  }

  /** Shows a transformer an object only once that has passed its check. */
  private static final class Screen implements AsyncResponseTransformer<GetObjectResponse, Object> {
    private final AsyncResponseTransformer<GetObjectResponse, Object> given;
    private final Download checks;
    private volatile @Nullable Denial denial;

    Screen(AsyncResponseTransformer<GetObjectResponse, Object> given, Download checks) {
      this.given = given;
      this.checks = checks;
    }

    @Override
    public CompletableFuture<Object> prepare() {
      try (Scope scope = checks.zone.bind()) {
        return given.prepare();
      }
    }

    @Override
    public void onResponse(GetObjectResponse response) {
      GetObjectResponse shown = checks.begin(response);
      denial = checks.check();
      if (denial == null) {
        in(checks.zone, () -> given.onResponse(shown));
      }
    }

    @Override
    public void onStream(SdkPublisher<ByteBuffer> body) {
      Denial denied = denial;
      if (denied != null) {
        // The failure comes first, or the SDK would take the cancelled stream for its cause.
        then(
            denied.settled(),
            failure -> {
              exceptionOccurred(failure);
              body.subscribe(new Dropping());
            });
        return;
      }
      Supplier<@Nullable CompletableFuture<? extends Throwable>> check =
          () -> {
            Denial now = checks.check();
            return now == null ? null : now.settled();
          };
      SdkPublisher<ByteBuffer> checked =
          reader -> body.subscribe(new Checked(checks.zone, reader, check));
      in(checks.zone, () -> given.onStream(checked));
    }

    @Override
    public void exceptionOccurred(Throwable failure) {
      in(checks.zone, () -> given.exceptionOccurred(checks.withoutNews(failure)));
    }
  }

  /** Passes each piece on in a zone, once a check has given no failure for it. */
  private static final class Checked implements Subscriber<ByteBuffer>, Subscription {
    private final Zone zone;
    private final Subscriber<? super ByteBuffer> next;
    private final Supplier<@Nullable CompletableFuture<? extends Throwable>> check;
    private volatile @Nullable Subscription source;
    private volatile boolean stopped;

    Checked(
        Zone zone,
        Subscriber<? super ByteBuffer> next,
        Supplier<@Nullable CompletableFuture<? extends Throwable>> check) {
      this.zone = zone;
      this.next = next;
      this.check = check;
    }

    @Override
    public void onSubscribe(Subscription subscription) {
      source = subscription;
      in(zone, () -> next.onSubscribe(this));
    }

    @Override
    public void request(long count) {
      in(zone, () -> requireNonNull(source).request(count));
    }

    @Override
    public void cancel() {
      requireNonNull(source).cancel();
    }

    @Override
    public void onNext(ByteBuffer piece) {
      pass(() -> next.onNext(piece));
    }

    @Override
    public void onComplete() {
      pass(next::onComplete);
    }

    private void pass(Runnable signal) {
      if (stopped) {
        return;
      }
      CompletableFuture<? extends Throwable> failure = check.get();
      if (failure == null) {
        in(zone, signal);
        return;
      }
      stopped = true;
      then(
          failure,
          cause -> {
            in(zone, () -> next.onError(cause));
            cancel();
          });
    }

    @Override
    public void onError(Throwable failure) {
      if (!stopped) {
        in(zone, () -> next.onError(failure));
      }
    }
  }

  private static final class Dropping implements Subscriber<ByteBuffer> {
    @Override
    public void onSubscribe(Subscription subscription) {
      subscription.cancel();
    }

    @Override
    public void onNext(ByteBuffer piece) {}

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onComplete() {}
  }
}
