package dev.pmesh.kafka;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.kafka.internal.consume.PollLoop;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running consumer. Its methods may be called from any thread. */
public final class GuardedConsumer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedConsumer.class);

  private final PollLoop loop;
  private final Thread thread;
  private final CompletableFuture<Void> ended;

  GuardedConsumer(String group, PollLoop loop) {
    this.loop = loop;
    this.ended = new CompletableFuture<>();
    this.thread = new Thread(() -> run(loop, ended), "pmesh-consumer-" + group);
    thread.start();
  }

  private static void run(PollLoop loop, CompletableFuture<Void> ended) {
    try (loop) {
      loop.run();
    } catch (RuntimeException | Error e) {
      LOG.error("The consumer has given up", e);
      ended.completeExceptionally(e);
    }
    ended.complete(null);
  }

  /**
   * Moves the partitions that this member holds back to their first record at or after a time.
   * Those records are checked afresh. The future completes once the move is committed.
   */
  public CompletableFuture<Void> rewind(Instant time) {
    CompletableFuture<Void> cutShort =
        ended.thenRun(
            () -> {
              throw new IllegalStateException("the consumer was closed before it could rewind");
            });
    return loop.rewind(time).applyToEither(cutShort, done -> null);
  }

  /**
   * Completes after {@link #close}, or fails if the consumer gave up, as when a newer producer took
   * its transactional id.
   */
  public CompletableFuture<Void> ended() {
    return ended.copy();
  }

  /** Begins to {@link #close}, without waiting. Gives {@link #ended}. */
  public CompletableFuture<Void> closeAsync() {
    loop.stop();
    return ended();
  }

  /** Lets a running handler finish, commits what is done and leaves the group. */
  @Override
  public void close() {
    loop.stop();
    if (!Thread.currentThread().equals(thread)) {
      Uninterruptibles.joinUninterruptibly(thread);
    }
  }
}
