package dev.pmesh.control.root;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * A share of the heap for policies that are being compiled. Anyone on the staff may send one, and
 * the node's leases live in the same heap.
 */
public final class PreviewRoom {
  /** Measured with the shortest entries that a policy can have. */
  private static final int BYTES_PER_CHARACTER = 48;

  private static final int SHARES = 3;
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** What is done with the text. */
  public interface Work<T> {
    T run() throws IOException;
  }

  private final int capacity;
  private final Semaphore free;

  /**
   * A third of this process's heap. A console has one, and a root one for admins and one for
   * others.
   */
  public PreviewRoom() {
    this(Runtime.getRuntime().maxMemory() / SHARES / BYTES_PER_CHARACTER);
  }

  /** Room for texts of so many characters in all. */
  public PreviewRoom(long characters) {
    capacity = (int) Math.min(characters, Integer.MAX_VALUE);
    free = new Semaphore(capacity, true);
  }

  /** The length of the longest text that fits. */
  public int capacity() {
    return capacity;
  }

  /**
   * Runs the work once there is room. It fails with OUT_OF_RANGE if there can never be, and with
   * RESOURCE_EXHAUSTED if others keep it.
   */
  public <T> T with(long characters, Work<T> work) throws IOException {
    if (characters > capacity) {
      throw Status.OUT_OF_RANGE
          .withDescription(
              "this control node's heap lets it preview %d characters, and the policy has %d; give it a larger heap, or compare two files with 'pmesh policy diff --from'"
                  .formatted(capacity, characters))
          .asRuntimeException();
    }
    return inTurn(
        (int) characters,
        Status.RESOURCE_EXHAUSTED.withDescription(
            "this control node is busy with other previews; try again"),
        work);
  }

  /**
   * The same for a real change. A text that outgrows the room has it alone, unless it could outgrow
   * the whole heap. If others keep the room, it fails with UNAVAILABLE, which clients try again.
   */
  <T> T forChange(long characters, Work<T> work) throws IOException {
    long most = (long) SHARES * capacity;
    if (characters > most) {
      throw Status.OUT_OF_RANGE
          .withDescription(
              "this control node's heap takes a policy of %d characters, and this one has %d; give the roots a larger heap"
                  .formatted(most, characters))
          .asRuntimeException();
    }
    return inTurn(
        (int) Math.min(characters, capacity),
        Status.UNAVAILABLE.withDescription("this control node is busy with other large changes"),
        work);
  }

  private <T> T inTurn(int share, Status ifBusy, Work<T> work) throws IOException {
    if (!Uninterruptibles.tryAcquireUninterruptibly(free, share, PATIENCE)) {
      throw ifBusy.asRuntimeException();
    }
    try {
      return work.run();
    } finally {
      free.release(share);
    }
  }
}
