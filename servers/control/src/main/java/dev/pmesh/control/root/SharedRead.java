package dev.pmesh.control.root;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.rpc.Replies;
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
final class SharedRead {
  private final Replies.Answer<Ledger> read;
  private final Duration spacing;
  private @Nullable CompletableFuture<Ledger> next;
  private long notBefore = System.nanoTime();

  /**
   * Reads begin at least {@code spacing} apart. They may overlap, so a slow one delays no other.
   */
  SharedRead(Replies.Answer<Ledger> read, Duration spacing) {
    this.read = read;
    this.spacing = spacing;
  }

  Ledger get() throws IOException {
    CompletableFuture<Ledger> shared;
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
      throw new IOException(cause.getMessage(), cause);
    }
  }

  private void run(CompletableFuture<Ledger> shared) {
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
