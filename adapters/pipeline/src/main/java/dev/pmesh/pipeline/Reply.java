package dev.pmesh.pipeline;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.internal.carry.Errand;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The stage that a zone waits on. Whichever thread works on it does so in that zone, and leaves it
 * again before it turns to another's.
 */
final class Reply<T extends @Nullable Object> {
  final CompletableFuture<T> stage = new CompletableFuture<>();
  private final Zone zone;

  /** Keeps a consumer from committing the record whose handler asked. */
  private final @Nullable Errand errand;

  Reply(Zone zone) {
    this.zone = zone;
    this.errand = Errand.begin(zone, this);
  }

  Zone zone() {
    return zone;
  }

  boolean isUnwanted() {
    return errand != null && errand.isUnwanted();
  }

  void give(T result) {
    try (Scope scope = zone.bind()) {
      stage.complete(result);
    } finally {
      Errand.end(errand);
    }
  }

  void fail(Throwable failure) {
    if (errand != null && failure instanceof Failures.Unwanted) {
      // The input may have had other partitions too, and its handler may not look at the stage.
      errand.drop();
    }
    try (Scope scope = zone.bind()) {
      stage.completeExceptionally(failure);
    } finally {
      Errand.end(errand);
    }
  }
}
