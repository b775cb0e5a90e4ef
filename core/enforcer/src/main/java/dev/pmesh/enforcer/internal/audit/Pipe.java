package dev.pmesh.enforcer.internal.audit;

import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;

/** One stream of batches to a warden. None of its methods blocks. */
interface Pipe {
  /** Opens pipes to one warden. */
  interface Dialer {
    /**
     * The pipe takes batches at once, and keeps them until it is connected.
     *
     * @throws AuditUnavailableException if it is known that the attempt would fail
     */
    Pipe dial(Listener listener);

    /** Hears why the newest pipe has ended. */
    default void missed(Throwable failure) {}
  }

  interface Listener {
    /** A pipe with a connection of its own has finished its handshake. */
    void onConnected();

    void onReply(AppendReply reply);

    /** May be called more than once, and from inside a method of the pipe. */
    void onEnd(Throwable failure);
  }

  void send(AppendRequest request);

  void close();
}
