package dev.pmesh.kafka.internal.call;

import dev.pmesh.enforcer.internal.carry.Errand;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Something that a call has left to be done, and that may yet send. */
sealed interface Work permits Work.Task, Item, Result {
  boolean isOver();

  /** Why the input must come again. This is set no later than {@link #isOver} turns true. */
  @Nullable Exception failure();

  /** Says what is waited for. It holds no data. */
  String describe();

  /** A task, thread, stage or listener. */
  record Task(Errand errand) implements Work {
    @Override
    public boolean isOver() {
      return errand.isOver();
    }

    @Override
    public @Nullable Exception failure() {
      return errand.wasDropped()
          ? new KafkaException(
              describe()
                  + " was dropped by its pool. Close the consumer before its pools,"
                  + " and let a full pool throw or run the task in its caller")
          : null;
    }

    @Override
    public String describe() {
      return "a task (" + errand.name() + ")";
    }
  }
}
