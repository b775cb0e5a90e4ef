package dev.pmesh.weaver.files;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.internal.deadlines.Watchdog;
import dev.pmesh.weaver.runtime.Internals;
import java.io.Closeable;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.Pipe;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * The pipe by which this process feeds a child from a file or the child before. It is not the JDK's
 * own, which the application could close.
 */
final class ChildInput implements Closeable {
  private static final long LONGEST_PAUSE_MILLIS = 50;

  /** A denial closes only the stream, so the child sees no end of its data before it is killed. */
  private final Pipe pipe = Pipe.open();

  private final File path = new File("/dev/fd/" + Internals.numberOfPipe(pipe.sink()));
  private final FileOutputStream stream = new FileOutputStream(path, true);

  ChildInput() throws IOException {}

  /** What the child is started with. */
  Redirect outlet() {
    return Redirect.from(path);
  }

  /** The child has started. Each write is now checked against its command. */
  Relay.Target leadTo(Process child, LocalExit exit) throws IOException {
    Exits.shut(pipe.source());
    exit.isBehind(stream.getFD());
    return new Relay.Target(stream, this, child);
  }

  /** Passes the file on, each piece with the label that the file has by then. Closes both. */
  void feed(FileInputStream file, Process child, LocalExit exit) throws IOException {
    leadTo(child, exit);
    Watchdog.ROUNDS.execute(
        () -> {
          try {
            copy(file, child);
          } catch (IOException | RuntimeException e) {
            Relay.kill(child);
            LoggerFactory.getLogger(ChildInput.class)
                .warn("Stopped the input of the child process {}: {}", child.pid(), e.getMessage());
          } finally {
            close();
            Exits.shut(file);
          }
        });
  }

  private void copy(FileInputStream file, Process child) throws IOException {
    byte[] piece = new byte[Relay.PIECE_BYTES];
    FileInputStream unread = new FileInputStream(stream.getFD());
    for (long pause = 1; ; ) {
      // The file may grow until the child has come to its end.
      boolean caughtUp = unread.available() == 0 || !child.isAlive();
      try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
        int count = file.read(piece);
        if (count < 0 ? caughtUp : !pass(piece, count)) {
          return;
        }
        if (count < 0) {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(pause));
          pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS);
        }
      }
    }
  }

  /** False if the child wants no more. */
  private boolean pass(byte[] piece, int count) throws IOException {
    if (Exits.holder() != null) {
      Relay.awaitLease();
    }
    try {
      stream.write(piece, 0, count);
      return true;
    } catch (IOException e) {
      if (Relay.isDenial(e)) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public void close() {
    Exits.shut(stream);
    Exits.shut(pipe.sink());
    Exits.shut(pipe.source());
  }
}
