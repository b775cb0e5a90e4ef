package dev.pmesh.http.clients;

import com.google.common.primitives.Ints;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.http.internal.PullingHandler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.ResponseInfo;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One request of a client that writes and reads streams, and knows only {@link IOException}s. A
 * block or refusal is the cause of one.
 */
final class BlockingCall {
  /** A longer body is streamed. */
  private static final int MAX_BUFFERED = 1 << 20;

  /** A request's body, which is written on the caller's thread. */
  interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  /** A response whose headers have been checked. */
  record Answer(HttpResponse<InputStream> response, Zone zone) {
    int status() {
      return response.statusCode();
    }

    long length() {
      return response.headers().firstValueAsLong("Content-Length").orElse(-1);
    }

    void copyHeaders(boolean keepsCookies, BiConsumer<String, String> to) {
      Messages.copyHeaders(response.headers(), zone, keepsCookies, to);
    }

    InputStream body() {
      return response.body();
    }
  }

  private final MeshHttpClient client;
  private final HttpRequest.Builder request;
  private final long connectMillis;
  private final long writeMillis;
  private final long readMillis;
  private volatile OptionalLong deadline = OptionalLong.empty();
  private volatile @Nullable Download download;
  private @Nullable Thread sender;
  private boolean cancelled;

  /** Each limit is for one wait, as a socket's is. Zero is none. */
  BlockingCall(
      MeshHttpClient client, URI uri, long connectMillis, long writeMillis, long readMillis) {
    this.client = Messages.connectingWithin(client, connectMillis);
    this.request = HttpRequest.newBuilder(uri);
    this.connectMillis = connectMillis;
    this.writeMillis = writeMillis;
    this.readMillis = readMillis;
  }

  /** Fails the reads of the response's body once that time has passed. Zero lifts the limit. */
  void endWithin(long nanos) {
    deadline = nanos > 0 ? OptionalLong.of(System.nanoTime() + nanos) : OptionalLong.empty();
  }

  void header(String name, String value) {
    Messages.addHeader(request, name, value);
  }

  /** Sends a body of that length, which is -1 if it is not known. */
  Answer send(String method, @Nullable Body body, long length) throws IOException {
    begin();
    try {
      Zone zone = client.boundary().zone();
      BodyHandler<InputStream> handler = new Reading(zone);
      if (body != null && (length < 0 || length > MAX_BUFFERED)) {
        return new Answer(stream(method, body, length, handler), zone);
      }
      if (readMillis > 0) {
        request.timeout(Duration.ofMillis(readMillis));
      }
      request.method(method, body == null ? BodyPublishers.noBody() : buffered(body));
      return new Answer(client.send(request.build(), handler), zone);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the call was cancelled");
    } catch (ExecutionException | FlowException | HttpTimeoutException e) {
      throw asIo(e);
    } finally {
      end();
    }
  }

  private final class Reading implements PullingHandler<InputStream> {
    private final Zone zone;

    Reading(Zone zone) {
      this.zone = zone;
    }

    @Override
    public BodySubscriber<InputStream> apply(ResponseInfo head) {
      Download next = new Download(zone, readMillis, () -> deadline);
      download = next;
      return next;
    }

    @Override
    public int waitMillis() {
      OptionalLong end = deadline;
      if (end.isEmpty()) {
        return Ints.saturatedCast(Math.max(0, readMillis));
      }
      long left = TimeUnit.NANOSECONDS.toMillis(Math.max(0, end.getAsLong() - System.nanoTime()));
      return Ints.saturatedCast(readMillis > 0 ? Math.min(readMillis, left + 1) : left + 1);
    }
  }

  private static HttpRequest.BodyPublisher buffered(Body body) throws IOException {
    var bytes = new ByteArrayOutputStream();
    body.writeTo(bytes);
    return BodyPublishers.ofByteArray(bytes.toByteArray());
  }

  private HttpResponse<InputStream> stream(
      String method, Body body, long length, BodyHandler<InputStream> handler)
      throws IOException, InterruptedException, ExecutionException {
    Upload upload = new Upload(length, connectMillis, writeMillis);
    CompletableFuture<HttpResponse<InputStream>> response =
        client.sendAsync(request.method(method, upload).build(), handler);
    Future<?> unused = response.whenComplete((done, failure) -> upload.cancel());
    boolean answered = false;
    try {
      try {
        body.writeTo(upload.stream());
        upload.finish();
      } catch (IOException e) {
        // If nobody wants the rest, the response or its failure says why.
        if (!upload.isCancelled()) {
          throw e;
        }
      }
      HttpResponse<InputStream> answer =
          readMillis > 0 ? response.get(readMillis, TimeUnit.MILLISECONDS) : response.get();
      answered = true;
      return answer;
    } catch (TimeoutException e) {
      throw new SocketTimeoutException("Read timed out");
    } finally {
      if (!answered) {
        response.cancel(true);
      }
    }
  }

  /** The failure as a stock client's callers expect it. */
  static IOException asIo(Throwable failure) {
    FlowException denied = FlowException.behind(failure);
    if (denied != null) {
      return new IOException(denied.getMessage(), denied);
    }
    if (failure instanceof HttpTimeoutException) {
      var timeout = new SocketTimeoutException(failure.getMessage());
      timeout.initCause(failure);
      return timeout;
    }
    if (failure instanceof IOException io) {
      return io;
    }
    return failure.getCause() == null ? new IOException(failure) : asIo(failure.getCause());
  }

  private synchronized void begin() throws InterruptedIOException {
    if (cancelled) {
      throw new InterruptedIOException("the call was cancelled");
    }
    sender = Thread.currentThread();
  }

  private synchronized void end() {
    sender = null;
    if (cancelled) {
      Thread.interrupted();
      cancel();
    }
  }

  /** Ends the call from any thread. Only an interrupt ends a blocking send. */
  void cancel() {
    synchronized (this) {
      cancelled = true;
      if (sender != null) {
        sender.interrupt();
      }
    }
    Download body = download;
    if (body != null) {
      body.close();
    }
  }
}
