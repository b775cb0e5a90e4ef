package dev.pmesh.tidewell.fault;

import java.io.IOException;

/** Ends a fault. */
interface Undo {
  Undo NOTHING = () -> {};

  void run() throws IOException;
}
