package dev.pmesh.control.rpc;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * Lets callers share linearizable reads, each of which costs a round of heartbeats. A caller only
 * joins a read that has not begun, so it still sees all that was committed before it came.
 */
public final class SharedRead<T> {
  private final Replies.Answer<T> read;
  private final Duration spacing;
  private @Nullable CompletableFuture<T> next;
  private long notBefore = System.nanoTime();

  /**
   * Reads begin at least {@code spacing} apart. They may overlap, so a slow one delays no other.
   */
  public SharedRead(Replies.Answer<T> read, Duration spacing) {
    this.read = read;
    this.spacing = spacing;
  }

  public T get() throws IOException {
    CompletableFuture<T> shared;
    boolean first;
    long wait;
    synchronized (this) {
      first = next == null;
      shared = next == null ? new CompletableFuture<>() : next;
      next = shared;
      wait = notBefore - System.nanoTime();
    }
    if (first) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(wait));
      // Apart from this caller's deadline, which is not that of the others.
      Context.ROOT.run(() -> run(shared));
    }
    try {
      return shared.join();
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause.getMessage(), cause);
    }
  }

  private void run(CompletableFuture<T> shared) {
    synchronized (this) {
      next = null;
      notBefore = System.nanoTime() + spacing.toNanos();
    }
    try {
      shared.complete(read.get());
    } catch (IOException | RuntimeException e) {
      shared.completeExceptionally(e);
    }
  }
}
