package dev.pmesh.http;

import jakarta.servlet.AsyncContext;
import jakarta.servlet.AsyncListener;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Who ends an asynchronous request: the application, or the mesh once it has stopped the response.
 * A request that nobody ended would hold up the next one on its connection. The container is never
 * called under this lock, as it calls its listeners under one of its own.
 */
final class Suspension {
  private final BooleanSupplier broken;
  private @Nullable AsyncContext waiting;
  private volatile @Nullable AsyncListener last;
  private int dispatches;
  private boolean stopped;
  private boolean endedByMesh;

  Suspension(BooleanSupplier broken) {
    this.broken = broken;
  }

  synchronized void begin(AsyncContext container) {
    waiting = container;
    endedByMesh = false;
  }

  /** Whether nobody has completed or dispatched the request. */
  synchronized boolean waits() {
    return waiting != null;
  }

  /** The application is about to complete or dispatch. False if the mesh has got there first. */
  synchronized boolean release() {
    waiting = null;
    return !endedByMesh;
  }

  synchronized boolean stopped() {
    return stopped;
  }

  synchronized void over() {
    waiting = null;
  }

  synchronized void enterDispatch() {
    dispatches++;
  }

  void leaveDispatch() {
    synchronized (this) {
      dispatches--;
    }
    endIfStopped();
  }

  /** Ends the request, as soon as no servlet runs for it. */
  void stop() {
    synchronized (this) {
      stopped = true;
    }
    endIfStopped();
  }

  private void endIfStopped() {
    AsyncContext container;
    synchronized (this) {
      container = waiting;
      if (container == null || !stopped || dispatches > 0) {
        return;
      }
      waiting = null;
      endedByMesh = true;
    }
    try {
      end(container);
    } catch (IllegalStateException timedOut) {
      // The container is ending it already.
    }
  }

  void end(AsyncContext container) {
    if (broken.getAsBoolean()) {
      // Only a dispatch that throws makes the container close the connection. The filter's does.
      container.dispatch();
    } else {
      container.complete();
    }
  }

  void lastListener(AsyncListener listener) {
    last = listener;
  }

  @SuppressWarnings("ReferenceEquality") // The listeners of one request are equal.
  boolean isLast(AsyncListener listener) {
    return last == listener;
  }
}
