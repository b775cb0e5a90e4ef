package dev.pmesh.s3.internal;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Throwables;
import dev.pmesh.enforcer.FlowException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Between exceptions and stages. */
final class Stages {
  private Stages() {}

  /** A step that throws gives a stage that has failed. */
  static <T> CompletableFuture<T> attempt(Supplier<CompletableFuture<T>> step) {
    try {
      return step.get();
    } catch (RuntimeException e) {
      return failedFuture(e);
    }
  }

  /** The denial behind a failure, however the SDK has wrapped it, or else the failure itself. */
  static Throwable cause(Throwable failure) {
    FlowException denied = FlowException.behind(failure);
    Throwable inner = failure instanceof CompletionException ? failure.getCause() : null;
    Throwable cause = denied != null ? denied : inner != null ? inner : failure;
    return Throwables.getCausalChain(cause).stream()
        .filter(Download.Withheld.class::isInstance)
        .map(withheld -> cause(((Download.Withheld) withheld).error))
        .findFirst()
        .orElse(cause);
  }

  static RuntimeException unchecked(@Nullable Throwable failure) {
    if (failure instanceof Error error) {
      throw error;
    }
    return failure instanceof RuntimeException own ? own : new CompletionException(failure);
  }
}
