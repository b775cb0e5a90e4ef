package dev.pmesh.agent;

import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * What a guarded client, such as gRPC, makes in place of a plain queue, so that advice knows it by
 * its class. The weaver defines a copy beside that of {@link Bridge}.
 */
public final class ClientsQueue<E> extends ConcurrentLinkedQueue<E> {
  private static final long serialVersionUID = 1;

  /** An empty one. */
  public ClientsQueue() {}
}
