package dev.pmesh.http.clients;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.nio.AsyncDataProducer;
import org.apache.hc.core5.http.nio.DataStreamChannel;
import org.jspecify.annotations.Nullable;

/** The body of an asynchronous request of Apache's, which is produced as it is asked for. */
final class ApacheEntity implements BodyPublisher, Flow.Subscription, DataStreamChannel {
  private final AsyncDataProducer producer;
  private final long length;
  private final Runnable progress;
  private final AtomicBoolean taken = new AtomicBoolean();
  private final AtomicLong demand = new AtomicLong();

  /** Whoever raises this from zero produces. At first that is the subscribing thread. */
  private final AtomicInteger wakings = new AtomicInteger(1);

  private volatile Flow.@Nullable Subscriber<? super ByteBuffer> subscriber;
  private volatile boolean over;

  ApacheEntity(AsyncDataProducer producer, long length, Runnable progress) {
    this.progress = progress;
    this.producer = producer;
    this.length = length;
  }

  @Override
  public long contentLength() {
    return length;
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> given) {
    if (taken.getAndSet(true)) {
      Upload.refuseToRepeat(given);
      return;
    }
    subscriber = given;
    given.onSubscribe(this);
    drain();
  }

  @Override
  public void request(long count) {
    demand.accumulateAndGet(count, LongMath::saturatedAdd);
    requestOutput();
  }

  @Override
  public void requestOutput() {
    if (wakings.getAndIncrement() == 0) {
      drain();
    }
  }

  private void drain() {
    do {
      try {
        for (boolean first = true; !over && demand.get() > 0; first = false) {
          if (!first && producer.available() <= 0) {
            break;
          }
          producer.produce(this);
        }
      } catch (IOException | RuntimeException e) {
        over = true;
        requireNonNull(subscriber).onError(e);
      }
    } while (wakings.decrementAndGet() > 0);
  }

  @Override
  public synchronized int write(ByteBuffer bytes) {
    int count = over || demand.get() == 0 ? 0 : bytes.remaining();
    if (count > 0) {
      demand.decrementAndGet();
      progress.run();
      requireNonNull(subscriber).onNext(ByteBuffer.allocate(count).put(bytes).flip());
    }
    return count;
  }

  @Override
  public synchronized void endStream() {
    if (!over) {
      over = true;
      requireNonNull(subscriber).onComplete();
    }
  }

  @Override
  public void endStream(@Nullable List<? extends Header> trailers) throws IOException {
    if (trailers != null && !trailers.isEmpty()) {
      throw new IOException("the guarded client sends no trailers");
    }
    endStream();
  }

  @Override
  public void cancel() {
    over = true;
  }
}
