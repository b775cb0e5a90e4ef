package dev.pmesh.http.webflux;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.net.URI;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.http.server.reactive.ServerHttpRequestDecorator;
import org.springframework.web.server.ServerWebExchange;
import reactor.core.Disposable;
import reactor.core.Disposables;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Scheduler;
import reactor.core.scheduler.Schedulers;

/**
 * One request under way. Its streams may signal on any thread, in any zone or none, and what that
 * thread holds joins the request. Its reads and writes may block, so they run on Tomcat's threads.
 */
final class Serving implements AsyncListener {
  /** A blocking use of the response. */
  interface Step {
    void run() throws IOException;
  }

  private final Zone zone = Zone.current();
  private final URI uri;
  private final AsyncContext async;
  private final Scheduler container = Schedulers.fromExecutor(this::execute);
  private final Disposable.Swap work = Disposables.swap();
  private final AtomicBoolean over = new AtomicBoolean();

  /** The thread of Tomcat's that last began to work for this request, while it does. */
  private volatile @Nullable Thread own;

  private volatile @Nullable Throwable failure;

  Serving(HttpServletRequest request, URI uri) {
    this.uri = uri;
    request.setAttribute(Serving.class.getName(), this);
    async = request.startAsync();
    async.setTimeout(0);
    async.addListener(this);
  }

  /** Null for a request that is served past the filter. */
  static @Nullable Serving of(ServerWebExchange exchange) {
    return ServerHttpRequestDecorator.getNativeRequest(exchange.getRequest())
                instanceof ServletRequest request
            && request.getAttribute(Serving.class.getName()) instanceof Serving serving
        ? serving
        : null;
  }

  /** As the caller sent it. */
  URI uri() {
    return uri;
  }

  /** Puts this thread in the request's zone, which gains what the thread holds. */
  Scope enter() {
    takeIn();
    return zone.bind();
  }

  void run(Supplier<Mono<Void>> handling) {
    runHere(
        () -> work.update(Mono.defer(handling).subscribe(none -> {}, this::end, () -> end(null))));
  }

  Scheduler container() {
    return container;
  }

  Mono<Void> onContainer(Step step) {
    return Mono.fromCallable(
            () -> {
              requireOpen();
              step.run();
              return true;
            })
        .subscribeOn(container)
        .then();
  }

  void requireOpen() throws IOException {
    if (over.get()) {
      throw new IOException("the request has ended");
    }
  }

  /** This thread has added to the response, or decided something about it. */
  void takeIn() {
    zone.join(
        Zone.find().map(Zone::label).orElseGet(Agent::ofThisThreadsResults), "a reactive result");
  }

  private void execute(Runnable task) {
    try (Scope scope = enter()) {
      if (Thread.currentThread().equals(own) || over.get()) {
        task.run();
      } else {
        async.start(() -> runHere(task));
      }
    } catch (IllegalStateException ended) {
      throw new RejectedExecutionException(ended);
    }
  }

  private void runHere(Runnable task) {
    own = Thread.currentThread();
    try {
      task.run();
    } finally {
      own = null;
    }
  }

  /** Ends the request, with a failure that nothing has answered if there is one. */
  void end(@Nullable Throwable cause) {
    takeIn();
    if (!over.compareAndSet(false, true)) {
      return;
    }
    failure = cause;
    try (Scope scope = zone.bind()) {
      if (cause == null) {
        async.complete();
      } else {
        work.dispose();
        async.dispatch();
      }
    } catch (IllegalStateException gone) {
      // Tomcat has ended it, as the caller has left.
    }
  }

  @Nullable Throwable failure() {
    return failure;
  }

  @Override
  public void onComplete(AsyncEvent event) {
    over.set(true);
    work.dispose();
  }

  @Override
  public void onError(AsyncEvent event) {
    onComplete(event);
  }

  @Override
  public void onTimeout(AsyncEvent event) {
    onComplete(event);
  }

  @Override
  public void onStartAsync(AsyncEvent event) {
    // It starts once.
  }
}
