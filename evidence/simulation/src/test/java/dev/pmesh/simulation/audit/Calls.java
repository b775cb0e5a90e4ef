package dev.pmesh.simulation.audit;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Simulated calls in the shape that the audit's seams expect. */
final class Calls {
  private Calls() {}

  static <T> CompletableFuture<T> future(Consumer<Consumer<@Nullable T>> call) {
    CompletableFuture<T> future = new CompletableFuture<>();
    call.accept(
        reply -> {
          if (reply == null) {
            future.completeExceptionally(new IOException("the call failed"));
          } else {
            future.complete(reply);
          }
        });
    return future;
  }
}
