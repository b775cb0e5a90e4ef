package dev.pmesh.control.raft;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * How far a lone root's log has been confirmed, in a file beside it. A log that has lost its tail
 * looks like one whose last write was torn, and a lone root has no other log to show the loss.
 */
final class LogEnd {
  private static final String NAME = "confirmed";

  private final Path file;
  private long noted;

  LogEnd(Path store) {
    file = store.resolve(NAME);
  }

  /** Zero if nothing was noted, and the largest number if the note is damaged. */
  static long read(Path store) throws IOException {
    Path file = store.resolve(NAME);
    byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    if (bytes.length == 0) {
      return 0;
    }
    return bytes.length == Long.BYTES ? Longs.fromByteArray(bytes) : Long.MAX_VALUE;
  }

  /** Durable on return. It writes in place, within one sector, which a power cut cannot tear. */
  synchronized void note(long index) throws IOException {
    if (index > noted) {
      Files.write(
          file,
          Longs.toByteArray(index),
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE,
          StandardOpenOption.DSYNC);
      if (noted == 0) {
        StateFile.force(file.resolveSibling("."));
      }
      noted = index;
    }
  }
}
