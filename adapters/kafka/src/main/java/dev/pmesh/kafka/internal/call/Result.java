package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** The stage that a handler has returned, once the consumer has gone on without it. */
final class Result implements Work {
  private volatile @Nullable Exception failure;
  private volatile boolean over;

  /**
   * @param single whether the input is one record, which an audited block ends
   */
  Result(CompletionStage<?> stage, boolean single, Runnable atEnd) {
    var unused =
        stage.whenComplete(
            (value, thrown) -> {
              if (thrown != null
                  && !(single && FlowException.behind(thrown) instanceof BlockedException)) {
                // Without what was thrown, which may quote a record.
                failure = new KafkaException(describe() + " failed");
              }
              over = true;
              atEnd.run();
            });
  }

  @Override
  public boolean isOver() {
    return over;
  }

  @Override
  public @Nullable Exception failure() {
    return failure;
  }

  @Override
  public String describe() {
    return "the stage that the handler returned";
  }
}
