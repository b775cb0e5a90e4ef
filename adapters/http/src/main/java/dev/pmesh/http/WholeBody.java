package dev.pmesh.http;

import com.google.common.math.LongMath;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Takes in a body, and then publishes it any number of times. It keeps the buffers it is given. */
final class WholeBody implements Flow.Subscriber<List<ByteBuffer>>, Flow.Publisher<ByteBuffer> {
  private final List<ByteBuffer> pieces = new ArrayList<>();
  private final CompletableFuture<WholeBody> complete = new CompletableFuture<>();
  private long length;

  CompletableFuture<WholeBody> complete() {
    return complete;
  }

  long length() {
    return length;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(List<ByteBuffer> more) {
    for (ByteBuffer piece : more) {
      pieces.add(piece);
      length += piece.remaining();
    }
  }

  @Override
  public void onError(Throwable failure) {
    complete.completeExceptionally(failure);
  }

  @Override
  public void onComplete() {
    complete.complete(this);
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
    Replay replay = new Replay(pieces.iterator(), subscriber);
    subscriber.onSubscribe(replay);
    replay.drain();
  }

  /** Runs on the thread that asks. The JDK's publishers would copy the bytes, or change threads. */
  private static final class Replay implements Flow.Subscription {
    private final Iterator<ByteBuffer> rest;
    private final Flow.Subscriber<? super ByteBuffer> subscriber;
    private final AtomicLong demand = new AtomicLong();

    /** Whoever raises this from zero delivers. At first that is the subscribing thread. */
    private final AtomicInteger wakings = new AtomicInteger(1);

    private volatile boolean over;
    private volatile boolean misused;

    Replay(Iterator<ByteBuffer> rest, Flow.Subscriber<? super ByteBuffer> subscriber) {
      this.rest = rest;
      this.subscriber = subscriber;
    }

    @Override
    public void request(long count) {
      if (count > 0) {
        demand.accumulateAndGet(count, LongMath::saturatedAdd);
      } else {
        misused = true;
      }
      if (wakings.getAndIncrement() == 0) {
        drain();
      }
    }

    void drain() {
      do {
        while (!over && rest.hasNext() && demand.get() > 0) {
          demand.decrementAndGet();
          subscriber.onNext(rest.next().duplicate());
        }
        if (!over && misused) {
          over = true;
          subscriber.onError(new IllegalArgumentException("a subscriber must ask for 1 or more"));
        } else if (!over && !rest.hasNext()) {
          over = true;
          subscriber.onComplete();
        }
      } while (wakings.decrementAndGet() > 0);
    }

    @Override
    public void cancel() {
      over = true;
    }
  }
}
