package dev.pmesh.http.clients;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.exits.Readers;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A response's body as a stream. Unlike the JDK's, it has a socket's timeout for each read. */
final class Download extends InputStream implements BodySubscriber<InputStream> {
  private final Readers readers;
  private final long timeoutNanos;
  private final Supplier<OptionalLong> deadline;
  private final Queue<ByteBuffer> pieces = new ArrayDeque<>();
  private volatile Flow.@Nullable Subscription subscription;
  private @Nullable Throwable failure;
  private boolean asked = true;
  private boolean complete;
  private boolean closed;

  /** The deadline is that of the whole call, by {@link System#nanoTime}. */
  Download(Zone zone, long timeoutMillis, Supplier<OptionalLong> deadline) {
    this.deadline = deadline;
    this.readers = new Readers(zone);
    this.timeoutNanos =
        timeoutMillis > 0 ? TimeUnit.MILLISECONDS.toNanos(timeoutMillis) : Long.MAX_VALUE;
  }

  @Override
  public CompletionStage<InputStream> getBody() {
    return CompletableFuture.completedFuture(this);
  }

  @Override
  public void onSubscribe(Flow.Subscription given) {
    subscription = given;
    if (isClosed()) {
      given.cancel();
    } else {
      mayAsk();
    }
  }

  /** The first read asks, since whoever asks may have to wait for the piece. */
  private synchronized void mayAsk() {
    asked = false;
    notifyAll();
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  @Override
  public synchronized void onNext(List<ByteBuffer> more) {
    for (ByteBuffer piece : more) {
      if (piece.hasRemaining()) {
        pieces.add(piece);
      }
    }
    asked = false;
    notifyAll();
  }

  @Override
  public synchronized void onError(Throwable cause) {
    failure = cause;
    notifyAll();
  }

  @Override
  public synchronized void onComplete() {
    complete = true;
    notifyAll();
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, into.length);
    int count = 0;
    try {
      while (length > 0 && (count = take(into, offset, length)) == 0) {
        Objects.requireNonNull(subscription).request(1);
      }
      return count;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the read was interrupted");
    } finally {
      readers.read();
    }
  }

  /** Gives 0 if the caller is to ask for more, which must not be done under this lock. */
  private synchronized int take(byte[] into, int offset, int length)
      throws IOException, InterruptedException {
    long start = System.nanoTime();
    while (!closed && pieces.isEmpty()) {
      long left = timeoutNanos - (System.nanoTime() - start);
      OptionalLong end = deadline.get();
      long ofCall = end.isPresent() ? end.getAsLong() - System.nanoTime() : Long.MAX_VALUE;
      if (complete) {
        return -1;
      } else if (ofCall <= 0 && (failure == null || failure instanceof SocketTimeoutException)) {
        throw new InterruptedIOException("timeout");
      } else if (failure != null) {
        throw BlockingCall.asIo(failure);
      } else if (!asked) {
        asked = true;
        return 0;
      } else if (left <= 0) {
        throw new SocketTimeoutException("Read timed out");
      }
      TimeUnit.NANOSECONDS.timedWait(this, Math.min(left, ofCall));
    }
    if (closed) {
      throw new IOException("the body is closed");
    }
    ByteBuffer piece = pieces.element();
    int count = Math.min(length, piece.remaining());
    piece.get(into, offset, count);
    if (!piece.hasRemaining()) {
      pieces.remove();
    }
    return count;
  }

  @Override
  public void close() {
    boolean unfinished;
    synchronized (this) {
      unfinished = !closed && !complete;
      closed = true;
      notifyAll();
    }
    Flow.Subscription source = subscription;
    if (unfinished && source != null) {
      source.cancel();
    }
  }
}
