package dev.pmesh.http.clients;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.MeshHttpClient;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.ResponseInfo;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hc.client5.http.async.AsyncExecChain;
import org.apache.hc.client5.http.async.AsyncExecRuntime;
import org.apache.hc.core5.concurrent.Cancellable;
import org.apache.hc.core5.http.EntityDetails;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.impl.IncomingEntityDetails;
import org.apache.hc.core5.http.message.BasicHttpResponse;
import org.apache.hc.core5.http.nio.AsyncClientExchangeHandler;
import org.jspecify.annotations.Nullable;

/** Stands in for the pool and the I/O threads of Apache's asynchronous client, for one request. */
final class ApacheAsyncBinding implements BodySubscriber<@Nullable Void>, Cancellable {
  private final MeshHttpClient guarded;
  private final ApachePool pool;
  private final AsyncExecChain.Scope scope;
  private final AsyncClientExchangeHandler handler;
  private final CompletableFuture<@Nullable Void> read = new CompletableFuture<>();
  private final AtomicBoolean over = new AtomicBoolean();
  private volatile @Nullable Future<?> running;
  private volatile Flow.@Nullable Subscription subscription;
  private final AtomicReference<@Nullable CompletableFuture<?>> alarm = new AtomicReference<>();
  private volatile @Nullable Zone caller;
  private volatile boolean hasBody;

  private ApacheAsyncBinding(
      MeshHttpClient guarded,
      ApachePool pool,
      AsyncExecChain.Scope scope,
      AsyncClientExchangeHandler handler) {
    this.pool = pool;
    this.guarded = guarded;
    this.scope = scope;
    this.handler = handler;
  }

  /** The scope for the rest of a chain that is about to connect. */
  static Object inPlaceOf(Object connecting) {
    AsyncExecChain.Scope scope = (AsyncExecChain.Scope) connecting;
    ApachePool pool = ApachePool.of(scope.execRuntime, scope.route, scope.clientContext);
    MeshHttpClient guarded = pool.guarded();
    if (guarded == null) {
      return scope;
    }
    AsyncExecRuntime runtime =
        LibraryHooks.overriding(
            AsyncExecRuntime.class,
            scope.execRuntime,
            (method, arguments) ->
                switch (method) {
                  case "isEndpointAcquired", "isEndpointConnected", "validateConnection" -> true;
                  case "execute" ->
                      new ApacheAsyncBinding(
                              guarded, pool, scope, (AsyncClientExchangeHandler) arguments[1])
                          .start();
                  case "markConnectionReusable", "markConnectionNonReusable" -> null;
                  default -> LibraryHooks.AS_BEFORE;
                });
    return new AsyncExecChain.Scope(
        scope.exchangeId,
        scope.route,
        scope.originalRequest,
        scope.cancellableDependency,
        scope.clientContext,
        runtime,
        scope.scheduler,
        scope.execCount);
  }

  private Cancellable start() {
    attempt(
        () ->
            handler.produceRequest(
                (request, entity, context) -> send(request, entity), scope.clientContext));
    return this;
  }

  private void send(HttpRequest request, @Nullable EntityDetails entity) {
    Zone zone = guarded.boundary().zone();
    caller = zone;
    var wire = Messages.request(ApacheBinding.uriOf(scope.route, request), 0);
    for (Header header : request.getHeaders()) {
      Messages.addHeader(wire, header.getName(), header.getValue());
    }
    BodyPublisher body =
        entity == null || entity.getContentLength() == 0
            ? BodyPublishers.noBody()
            : new ApacheEntity(handler, entity.getContentLength(), this::awaitHead);
    awaitHead();
    var response =
        Messages.connectingWithin(guarded, pool.connectMillis())
            .sendAsync(
                wire.method(request.getMethod(), body).build(),
                head -> {
                  attempt(() -> receive(request, head, zone));
                  return this;
                });
    running = response;
    Future<?> unused =
        response.whenComplete(
            (done, failure) -> {
              if (failure != null) {
                zone.wrap(() -> onError(failure)).run();
              }
            });
  }

  private void awaitHead() {
    failAfter(pool.readMillis(ApachePool.USUAL_MILLIS));
  }

  /** Replaces the time that the peer has for its next step. Zero is no limit. */
  private void failAfter(long millis) {
    CompletableFuture<?> next = null;
    if (millis > 0 && !over.get()) {
      next = new CompletableFuture<>().orTimeout(millis, TimeUnit.MILLISECONDS);
      Future<?> unused = next.whenComplete((none, failure) -> ring(failure));
    }
    CompletableFuture<?> last = alarm.getAndSet(next);
    if (last != null) {
      last.complete(null);
    }
  }

  private void ring(@Nullable Throwable timeout) {
    if (timeout != null) {
      // The application's callbacks must not hold up the timer that the whole JVM shares.
      Runnable fail = () -> onError(new SocketTimeoutException("Read timed out"));
      Future<?> unused = CompletableFuture.runAsync(requireNonNull(caller).wrap(fail));
    }
  }

  private void askForMore() {
    failAfter(pool.readMillis(0));
    requireNonNull(subscription).request(1);
  }

  private void receive(HttpRequest request, ResponseInfo head, Zone zone)
      throws IOException, HttpException {
    var response = new BasicHttpResponse(head.statusCode());
    Messages.copyHeaders(
        head.headers(), zone, ApacheBinding.keepsCookies(scope.clientContext), response::addHeader);
    hasBody = ApacheBinding.hasBody(request, response);
    handler.consumeResponse(
        response, hasBody ? new IncomingEntityDetails(response) : null, scope.clientContext);
  }

  @Override
  public CompletionStage<@Nullable Void> getBody() {
    return read;
  }

  @Override
  public void onSubscribe(Flow.Subscription given) {
    subscription = given;
    if (over.get()) {
      given.cancel();
    } else {
      askForMore();
    }
  }

  @Override
  public void onNext(List<ByteBuffer> pieces) {
    failAfter(0);
    attempt(
        () -> {
          for (ByteBuffer piece : pieces) {
            // Its consumers may ask a buffer for its array.
            handler.consume(ByteBuffer.allocate(piece.remaining()).put(piece).flip());
          }
          handler.updateCapacity(room -> askForMore());
        });
  }

  @Override
  public void onComplete() {
    failAfter(0);
    attempt(
        () -> {
          if (hasBody) {
            handler.streamEnd(null);
          }
          over.set(true);
          handler.releaseResources();
          read.complete(null);
        });
  }

  @Override
  public void onError(Throwable failure) {
    if (over.compareAndSet(false, true)) {
      stop();
      handler.failed(BlockingCall.asIo(failure));
      handler.releaseResources();
    }
  }

  @Override
  public boolean cancel() {
    boolean first = over.compareAndSet(false, true);
    if (first) {
      stop();
      handler.cancel();
      handler.releaseResources();
    }
    return first;
  }

  private void stop() {
    failAfter(0);
    Flow.Subscription body = subscription;
    Future<?> response = running;
    if (body != null) {
      body.cancel();
    }
    if (response != null) {
      response.cancel(true);
    }
    read.complete(null);
  }

  private interface Step {
    void run() throws IOException, HttpException;
  }

  private void attempt(Step step) {
    try {
      if (!over.get()) {
        step.run();
      }
    } catch (IOException | HttpException | RuntimeException e) {
      onError(e);
    }
  }
}
