package dev.pmesh.kafka.internal.call;

import org.jspecify.annotations.Nullable;

/** A record on its way to the brokers, as those who wait for it see it. */
public interface Send {
  boolean hasCallback();

  /** A failure that {@code get} has thrown is the handler's to deal with. A callback only hears. */
  @Nullable Exception unheardFailure();

  void dealtWith();
}
