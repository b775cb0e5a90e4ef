package dev.pmesh.kafka.internal.call;

import dev.pmesh.kafka.internal.client.Clients;
import java.time.Duration;

/** What all calls of one consumer's handler have in common. */
public final class Terms {
  public static final Duration PATIENCE = Duration.ofSeconds(30);

  final Clients clients;

  /**
   * How long a call's work may take before that is reported, or a closing consumer leaves its input
   * behind.
   */
  final long patienceNanos;

  private volatile boolean stateful;
  private volatile boolean closing;

  public Terms(Clients clients, Duration patience) {
    this.clients = clients;
    this.patienceNanos = patience.toNanos();
  }

  /** From now on tasks may write keyed state, which must be stored with their call's input. */
  public void expectState() {
    stateful = true;
  }

  public boolean expectsState() {
    return stateful;
  }

  public void beginClosing() {
    closing = true;
  }

  public boolean isClosing() {
    return closing;
  }
}
