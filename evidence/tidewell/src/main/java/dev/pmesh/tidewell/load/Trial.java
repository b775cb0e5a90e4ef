package dev.pmesh.tidewell.load;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Requests that must be served before a run's clock starts. Services that listen have yet to load
 * their code and connect, and on a busy machine that can outlast any warm-up that goes by the
 * clock.
 */
final class Trial {
  private static final int AT_ONCE = 8;

  private Trial() {}

  /**
   * Sends each request until it is served, and says whether all were.
   *
   * @param goOn asked after each round in which one was not served
   */
  static <T> boolean pass(
      List<T> requests, Function<T, CompletableFuture<Boolean>> served, BooleanSupplier goOn) {
    Queue<T> left = new ArrayDeque<>(requests);
    while (!left.isEmpty()) {
      boolean failed = false;
      for (CompletableFuture<Boolean> answer : left.stream().limit(AT_ONCE).map(served).toList()) {
        T request = left.remove();
        if (!answer.join()) {
          left.add(request);
          failed = true;
        }
      }
      if (failed && !goOn.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }
}
