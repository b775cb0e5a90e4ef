package dev.pmesh.http.clients;

import com.google.common.math.LongMath;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A request's body that one thread writes. Each piece is published on that thread, so it is checked
 * under what the writer has read by then.
 */
final class Upload implements BodyPublisher, Flow.Subscription {
  private static final int MAX_PIECE = 64 * 1024;

  private final long length;
  private final long connectMillis;
  private final long writeMillis;
  private Flow.@Nullable Subscriber<? super ByteBuffer> subscriber;
  private boolean taken;
  private long demand;
  private boolean cancelled;

  /** With a write limit of zero, it waits for ever. */
  Upload(long length, long connectMillis, long writeMillis) {
    this.connectMillis = connectMillis;
    this.writeMillis = writeMillis;
    this.length = length;
  }

  @Override
  public long contentLength() {
    return length;
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> given) {
    if (!take()) {
      refuseToRepeat(given);
      return;
    }
    given.onSubscribe(this);
    synchronized (this) {
      subscriber = given;
      notifyAll();
    }
  }

  /** Fails a second subscriber with an {@link IOException}, as a stream cannot be sent twice. */
  static void refuseToRepeat(Flow.Subscriber<? super ByteBuffer> second) {
    BodyPublishers.ofInputStream(() -> null).subscribe(second);
  }

  private synchronized boolean take() {
    boolean first = !taken;
    taken = true;
    return first;
  }

  @Override
  public synchronized void request(long count) {
    demand = LongMath.saturatedAdd(demand, count);
    notifyAll();
  }

  @Override
  public synchronized void cancel() {
    cancelled = true;
    notifyAll();
  }

  synchronized boolean isCancelled() {
    return cancelled;
  }

  private synchronized Flow.Subscriber<? super ByteBuffer> await(int pieces) throws IOException {
    long start = System.nanoTime();
    long limit = writeMillis + (subscriber == null ? connectMillis : 0);
    while (!cancelled) {
      if (subscriber != null && demand >= pieces) {
        demand -= pieces;
        return subscriber;
      }
      long left = limit - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
      if (writeMillis > 0 && left <= 0) {
        throw new SocketTimeoutException("Write timed out");
      }
      try {
        wait(writeMillis > 0 ? left : 0);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the call was cancelled");
      }
    }
    throw new IOException("the request has ended before its body");
  }

  OutputStream stream() {
    return new OutputStream() {
      @Override
      public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int count) throws IOException {
        for (int from = offset; from < offset + count; from += MAX_PIECE) {
          byte[] piece =
              Arrays.copyOfRange(bytes, from, Math.min(offset + count, from + MAX_PIECE));
          await(1).onNext(ByteBuffer.wrap(piece));
        }
      }
    };
  }

  void finish() throws IOException {
    await(0).onComplete();
  }
}
