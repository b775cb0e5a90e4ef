package dev.pmesh.http.internal;

import java.net.http.HttpResponse.BodyHandler;

/**
 * A handler whose subscriber asks for each piece on a thread that then waits for it. That thread
 * may as well read the socket.
 */
public interface PullingHandler<T> extends BodyHandler<T> {
  /** How long the next read may wait. Zero is for ever. */
  int waitMillis();
}
