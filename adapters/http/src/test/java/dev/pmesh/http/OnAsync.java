package dev.pmesh.http;

import jakarta.servlet.AsyncEvent;
import jakarta.servlet.AsyncListener;
import java.io.IOException;

/** A listener made of two lambdas. */
record OnAsync(Action timeout, Action completion) implements AsyncListener {
  interface Action {
    void on(AsyncEvent event) throws IOException;
  }

  @Override
  public void onTimeout(AsyncEvent event) throws IOException {
    timeout.on(event);
  }

  @Override
  public void onComplete(AsyncEvent event) throws IOException {
    completion.on(event);
  }

  @Override
  public void onError(AsyncEvent event) {}

  @Override
  public void onStartAsync(AsyncEvent event) {}
}
