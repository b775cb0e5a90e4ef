package dev.pmesh.kafka;

import java.util.concurrent.CompletionStage;

/**
 * A {@link Handler} whose input is done when the stage that it returns is. A stage that fails
 * counts as thrown.
 */
@FunctionalInterface
public interface AsyncHandler<T> {
  CompletionStage<?> handle(T input) throws Exception;
}
