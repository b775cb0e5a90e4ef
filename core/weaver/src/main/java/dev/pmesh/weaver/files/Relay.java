package dev.pmesh.weaver.files;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.internal.deadlines.Watchdog;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Internals;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Copies one output of a child to a file, the log or the next child. Each piece is written as the
 * service's own code would, so it is labelled and checked under the policy of that moment.
 */
final class Relay implements Closeable {
  static final int PIECE_BYTES = 64 << 10;

  /** Linux lets no pipe grow beyond this, unless its administrator says so. */
  private static final int LARGEST_PIPE_BYTES = 1 << 20;

  private static final Duration LEASE_POLL = Duration.ofMillis(50);

  private final Pipe pipe;
  private final CompletableFuture<Boolean> whole = new CompletableFuture<>();

  /**
   * @param end closes the stream, unless others use it too
   * @param reader the child whose input it is
   */
  record Target(OutputStream stream, Closeable end, @Nullable Process reader) {}

  /** A child that has started. */
  record Source(Process child, LocalExit exit, CompletableFuture<Void> ended) {
    /**
     * Not by {@link Process#onExit}: that needs the common pool, whose threads may all be waiting.
     */
    Source(Process child, LocalExit exit) {
      this(child, exit, CompletableFuture.runAsync(() -> await(child), Watchdog.ROUNDS));
    }

    private static void await(Process child) {
      while (child.isAlive()) {
        try {
          child.waitFor(1, TimeUnit.DAYS);
        } catch (InterruptedException ignored) {
          // The thread is the agent's own, and others wait for its word.
        }
      }
    }
  }

  Relay() throws IOException {
    pipe = Pipe.open();
  }

  /** What the child is started with. */
  Redirect inlet() {
    return Redirect.appendTo(new File("/dev/fd/" + Internals.numberOfPipe(pipe.sink())));
  }

  /** Done once the child has ended and its output is in place, or with false once some is lost. */
  CompletableFuture<Boolean> whole() {
    return whole;
  }

  void begin(Source source, Target target) {
    Exits.shut(pipe.sink());
    Watchdog.ROUNDS.execute(() -> run(source, target));
  }

  private void run(Source source, Target target) {
    Process child = source.child;
    boolean lost = true;
    try {
      copy(source, target.stream);
      lost = false;
    } catch (IOException e) {
      // A next child that wants no more, such as head, only breaks the pipe.
      lost = target.reader == null || isDenial(e);
      if (lost) {
        LoggerFactory.getLogger(Relay.class)
            .warn("Stopped the output of the child process {}: {}", child.pid(), e.getMessage());
      }
    } finally {
      if (lost) {
        kill(target.reader);
        kill(child);
      }
      close();
      Exits.shut(target.end);
      whole.complete(!lost);
    }
  }

  /** The child's offspring may keep the pipe open, and go on writing, long after it has ended. */
  private void copy(Source source, OutputStream to) throws IOException {
    try (Selector ready = Selector.open()) {
      pipe.source().configureBlocking(false).register(ready, SelectionKey.OP_READ);
      var unused = source.ended.thenRun(ready::wakeup);
      ByteBuffer piece = ByteBuffer.allocate(PIECE_BYTES);
      for (long sinceEnd = 0; ; ) {
        boolean ended = !source.child.isAlive();
        int count = pipe.source().read(piece.clear());
        if (count < 0) {
          return;
        }
        if (count > 0) {
          pass(source.exit, piece, to);
          sinceEnd += ended ? count : 0;
        }
        if (ended && (count == 0 || sinceEnd >= LARGEST_PIPE_BYTES)) {
          whole.complete(true);
        }
        if (count == 0) {
          ready.select(key -> {});
        }
      }
    }
  }

  private static void pass(LocalExit from, ByteBuffer piece, OutputStream to) throws IOException {
    try (Scope task = Custody.of(labelOf(from)).resume(Custody.Tenure.CALLBACK)) {
      to.write(piece.array(), piece.arrayOffset(), piece.position());
      to.flush();
    }
  }

  /** With no lease, the command may have come to remember anything. So the child waits. */
  private static Label labelOf(LocalExit from) throws IOException {
    while (true) {
      awaitLease();
      try {
        return from.ofRelayedOutput();
      } catch (RefusedException ignored) {
        // The lease has just ended, or the roots cannot say what the command was sent.
        Uninterruptibles.sleepUninterruptibly(LEASE_POLL);
      }
    }
  }

  static void awaitLease() throws IOException {
    for (Gate gate = Exits.lastGate(); gate != null && Exits.anyOpen(); gate = Exits.lastGate()) {
      if (!gate.hasLostLease()) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(LEASE_POLL);
    }
    throw new IOException("the enforcer has closed");
  }

  /** Whether the guard failed a write to a child. Otherwise its pipe has broken. */
  static boolean isDenial(IOException failure) {
    return FlowException.behind(failure) != null || !Exits.anyOpen();
  }

  static void kill(@Nullable Process child) {
    if (child != null && child.isAlive()) {
      var offspring = child.descendants().toList();
      child.toHandle().destroyForcibly();
      offspring.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Override
  public void close() {
    Exits.shut(pipe.sink());
    Exits.shut(pipe.source());
  }
}
