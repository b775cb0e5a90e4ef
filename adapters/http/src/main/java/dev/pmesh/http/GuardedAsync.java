package dev.pmesh.http;

import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import jakarta.servlet.ServletContext;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An asynchronous request whose tasks run in its zone, and whose completion is checked. */
record GuardedAsync(AsyncContext container, Reply reply) implements AsyncContext {
  private static final Logger log = LoggerFactory.getLogger(GuardedAsync.class);

  static GuardedAsync started(AsyncContext container, Reply reply) {
    GuardedAsync async = new GuardedAsync(container, reply);
    reply.suspension().begin(container);
    async.listenLast();
    return async;
  }

  private void listenLast() {
    Ending ending = new Ending(reply);
    reply.suspension().lastListener(ending);
    container.addListener(ending);
  }

  @Override
  public void start(Runnable task) {
    container.start(reply.sendingZone().wrap(() -> run(task)));
  }

  /** Tomcat would put a late failure on the response object, which by then is another request's. */
  private void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      if (!reply.suspension().stopped()) {
        throw e;
      }
      if (FlowException.behind(e) == null) {
        log.error("A task failed after its response was stopped", e);
      }
    }
  }

  @Override
  public void complete() {
    if (!reply.suspension().release()) {
      return;
    }
    if (reply.awaitsErrorPage()) {
      // The filter shows the page, on a thread of the container.
      container.dispatch();
      return;
    }
    // Completing adds nothing to the response, so any thread may do it.
    try (Scope scope = Zone.find().isPresent() ? null : reply.zone().bind()) {
      reply.finish();
    } catch (IOException gone) {
      // The container has seen it too, and closes the connection.
    }
    reply.suspension().end(container);
  }

  @Override
  public ServletRequest getRequest() {
    return container.getRequest();
  }

  @Override
  public ServletResponse getResponse() {
    return container.getResponse();
  }

  @Override
  public boolean hasOriginalRequestAndResponse() {
    return container.hasOriginalRequestAndResponse();
  }

  @Override
  public void dispatch() {
    handBack(container::dispatch);
  }

  @Override
  public void dispatch(String path) {
    handBack(() -> container.dispatch(path));
  }

  @Override
  public void dispatch(ServletContext context, String path) {
    handBack(() -> container.dispatch(context, path));
  }

  /** Whoever dispatches has left its result where the request will find it. */
  private void handBack(Runnable dispatch) {
    reply.zone().join(reply.sendingZone().label(), "an asynchronous result");
    if (reply.suspension().release()) {
      dispatch.run();
    }
  }

  @Override
  public void addListener(AsyncListener listener) {
    container.addListener(new Guarded(listener, this));
    listenLast();
  }

  @Override
  public void addListener(
      AsyncListener listener, ServletRequest request, ServletResponse response) {
    container.addListener(new Guarded(listener, this), request, response);
    listenLast();
  }

  @Override
  public <T extends AsyncListener> T createListener(Class<T> type) throws ServletException {
    return container.createListener(type);
  }

  @Override
  public void setTimeout(long millis) {
    container.setTimeout(millis);
  }

  @Override
  public long getTimeout() {
    return container.getTimeout();
  }

  /** Runs a listener in the zone, and keeps the container's own context from it. */
  private record Guarded(AsyncListener listener, GuardedAsync async) implements AsyncListener {
    private interface Callback {
      void on(AsyncEvent event) throws IOException;
    }

    private void run(Callback callback, AsyncEvent event) throws IOException {
      try (Scope scope = async.reply().zone().bind()) {
        callback.on(
            new AsyncEvent(
                async,
                event.getSuppliedRequest(),
                event.getSuppliedResponse(),
                event.getThrowable()));
      }
    }

    @Override
    public void onComplete(AsyncEvent event) throws IOException {
      run(listener::onComplete, event);
    }

    @Override
    public void onTimeout(AsyncEvent event) throws IOException {
      run(listener::onTimeout, event);
    }

    @Override
    public void onError(AsyncEvent event) throws IOException {
      run(listener::onError, event);
    }

    @Override
    public void onStartAsync(AsyncEvent event) throws IOException {
      run(listener::onStartAsync, event);
    }
  }

  /**
   * After a timeout or error that no listener handles, the container answers by itself, with
   * whatever headers are set. So they are dropped first. One of these follows each listener of the
   * application, and the last of them acts.
   */
  private record Ending(Reply reply) implements AsyncListener {
    @Override
    public void onTimeout(AsyncEvent event) {
      if (reply.suspension().isLast(this) && reply.suspension().waits()) {
        reply.abandon();
      }
    }

    @Override
    public void onError(AsyncEvent event) {
      onTimeout(event);
    }

    @Override
    public void onComplete(AsyncEvent event) {
      if (reply.suspension().isLast(this)) {
        reply.suspension().over();
        reply.zone().end();
      }
    }

    @Override
    public void onStartAsync(AsyncEvent event) {
      // Each start adds a listener of its own.
    }
  }
}
