package dev.pmesh.exits;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Exit;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.policy.Label;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;

/**
 * A hand-over around a blocking write to someone else's stream, where an interrupt is the only way
 * to abort. For adapters. If the write ignores interrupts and stays stuck, the kernel timer ends
 * the process.
 */
public final class Interruption {
  /**
   * Tomcat swallows an interrupt that wakes it and notices only one that is pending as it writes
   * again, so one is not enough.
   */
  private static final long RETRY_NANOS = 1_000;

  private final Thread writer = Thread.currentThread();
  private boolean writing = true;
  private boolean interrupted;

  private Interruption() {}

  /** A blocking write. */
  @FunctionalInterface
  public interface Write {
    void run() throws IOException;
  }

  /**
   * Checks a label and runs the write on this thread.
   *
   * @throws dev.pmesh.enforcer.FlowException if it is denied, or aborted before it was done
   */
  public static void handOver(Exit exit, Zone zone, Label label, Write write) throws IOException {
    run(exit, zone, label, write);
  }

  /**
   * As {@link #handOver}, for a piece that is not the last. It also throws if the write was aborted
   * and ended all the same, as when the interrupt wakes it and it finds room.
   */
  public static void handOverPiece(Exit exit, Zone zone, Label label, Write write)
      throws IOException {
    run(exit, zone, label, write).require();
  }

  @CanIgnoreReturnValue
  private static HandOver run(Exit exit, Zone zone, Label label, Write write) throws IOException {
    Interruption interruption = new Interruption();
    HandOver handOver =
        exit.begin(zone, label, aborted -> interruption.interruptUntilDone()).orThrow();
    try (handOver;
        Pass pass = Pass.of(handOver)) {
      write.run();
    } catch (IOException e) {
      handOver.require();
      throw e;
    } finally {
      interruption.done();
    }
    return handOver;
  }

  private void interruptUntilDone() {
    while (interrupt()) {
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  private synchronized boolean interrupt() {
    if (writing) {
      interrupted = true;
      writer.interrupt();
    }
    return writing;
  }

  private synchronized void done() {
    writing = false;
    if (interrupted) {
      Thread.interrupted();
    }
  }
}
