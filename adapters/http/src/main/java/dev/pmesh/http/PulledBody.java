package dev.pmesh.http;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** A response's body, which the thread that asks for a piece reads from its connection. */
final class PulledBody<T> implements Flow.Subscription {
  private final BodySubscriber<T> subscriber;
  private final IntSupplier waitMillis;
  private final Consumer<BlockingConnection> reuse;

  /** Whoever takes it out reuses or closes it. */
  private final AtomicReference<@Nullable BlockingConnection> held;

  private final List<ByteBuffer> pieces = new ArrayList<>();
  private final AtomicLong demand = new AtomicLong();

  /** Whoever raises this from zero delivers. At first that is the thread in {@link #start}. */
  private final AtomicInteger wakings = new AtomicInteger(1);

  private volatile boolean over;

  PulledBody(
      BlockingConnection connection,
      BodySubscriber<T> subscriber,
      IntSupplier waitMillis,
      Consumer<BlockingConnection> reuse) {
    this.held = new AtomicReference<>(connection);
    this.subscriber = subscriber;
    this.waitMillis = waitMillis;
    this.reuse = reuse;
  }

  /** Reads as much as the subscriber asks for at once, which for a stream is nothing. */
  CompletableFuture<T> start() {
    subscriber.onSubscribe(this);
    CompletableFuture<T> body = subscriber.getBody().toCompletableFuture();
    drain();
    return body;
  }

  @Override
  public void request(long count) {
    demand.accumulateAndGet(count, LongMath::saturatedAdd);
    if (wakings.getAndIncrement() == 0) {
      drain();
    }
  }

  private void drain() {
    do {
      try {
        deliver();
      } catch (IOException | RuntimeException e) {
        fail(Thread.currentThread().isInterrupted() ? interrupted() : e);
      }
    } while (wakings.decrementAndGet() > 0);
  }

  private static IOException interrupted() {
    return new InterruptedIOException("the read was interrupted");
  }

  private void deliver() throws IOException {
    while (!over) {
      BlockingConnection connection = held.get();
      if (!pieces.isEmpty()) {
        if (demand.get() <= 0) {
          return;
        }
        demand.decrementAndGet();
        List<ByteBuffer> next = List.copyOf(pieces);
        pieces.clear();
        subscriber.onNext(next);
      } else if (connection == null) {
        end();
      } else if (demand.get() <= 0 && !connection.hasContent()) {
        return;
      } else if (connection.readInto(pieces, waitMillis) && held.getAndSet(null) != null) {
        reuse.accept(connection);
      }
    }
  }

  /** A cancellation sets {@link #over} before it takes the connection. */
  private void end() {
    if (!over) {
      over = true;
      subscriber.onComplete();
    }
  }

  private void fail(Exception failure) {
    boolean wanted = !over;
    cancel();
    if (wanted) {
      subscriber.onError(failure);
    }
  }

  @Override
  public void cancel() {
    over = true;
    BlockingConnection unfinished = held.getAndSet(null);
    if (unfinished != null) {
      unfinished.close();
    }
  }
}
