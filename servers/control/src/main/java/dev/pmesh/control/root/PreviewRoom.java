package dev.pmesh.control.root;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * A share of the heap for policies that are only being tried. Anyone on the staff may send one, and
 * the node's leases live in the same heap.
 */
public final class PreviewRoom {
  /** Measured with the shortest entries that a policy can have. */
  private static final int BYTES_PER_CHARACTER = 48;

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** What is done with the text. */
  public interface Work<T> {
    T run() throws IOException;
  }

  private final int capacity;
  private final Semaphore free;

  /** A third of this process's heap. A root and a console have one each. */
  public PreviewRoom() {
    this(Runtime.getRuntime().maxMemory() / 3 / BYTES_PER_CHARACTER);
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
    if (!Uninterruptibles.tryAcquireUninterruptibly(free, (int) characters, PATIENCE)) {
      throw Status.RESOURCE_EXHAUSTED
          .withDescription("this control node is busy with other previews; try again")
          .asRuntimeException();
    }
    try {
      return work.run();
    } finally {
      free.release((int) characters);
    }
  }
}
