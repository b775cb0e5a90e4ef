package dev.pmesh.weaver.sockets;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What is known of a socket, which decides whether it may be written. */
public interface Wire {
  /** A socket of the mesh itself, whose messages an adapter has checked. */
  Wire OWN = (socket, blocking) -> null;

  /**
   * Called before each write to the operating system.
   *
   * @param blocking whether the thread waits for the write, and so is taken to write its own bytes
   * @return what to run once the write has returned, if anything
   * @throws IOException if the write must not be made
   */
  @Nullable Runnable beforeWrite(Closeable socket, boolean blocking) throws IOException;

  /** Called once bytes have been read, and before any code sees them. */
  default void afterRead(Closeable socket, boolean blocking) throws IOException {}
}
