package dev.pmesh.enforcer.internal.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.internal.link.LeaseThread;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** Batches on their way to one warden, over a stream that is opened when needed. */
final class AppendLine {

  /** Failing a call is dear, and every batch would try a warden that is down. */
  private static final long REST_NANOS = MILLISECONDS.toNanos(200);

  /** Spreads a fleet's handshakes out, and keeps them behind those of its leases. */
  private static final Duration LONGEST_CONNECTING_DELAY = Duration.ofSeconds(10);

  private static final long IDLE_NANOS = MINUTES.toNanos(5);
  private static final int OVERHEAD_BYTES = 128;

  private record Sent(long nanos, int bytes, CompletableFuture<AppendReply> reply) {}

  private final Pipe.Dialer dialer;
  private final Member warden;
  private final int maxUnansweredBytes;
  private final ScheduledExecutorService background;
  private @Nullable Stream stream;
  private @Nullable Future<?> connecting;
  private long tags;
  private long sentNanos;
  private long restsUntilNanos = System.nanoTime();
  private String lastProblem = "";

  /** A warden that is further behind than the limit gets the batches that it missed by repair. */
  AppendLine(
      Pipe.Dialer dialer,
      Member warden,
      int maxUnansweredBytes,
      ScheduledExecutorService background) {
    this.dialer = dialer;
    this.warden = warden;
    this.maxUnansweredBytes = maxUnansweredBytes;
    this.background = background;
  }

  /** The reply may be a refusal. */
  synchronized CompletableFuture<AppendReply> send(AppendRequest request) {
    sentNanos = System.nanoTime();
    if (stream == null) {
      if (sentNanos - restsUntilNanos < 0) {
        return failed(lastProblem);
      }
      try {
        stream = new Stream();
      } catch (AuditUnavailableException | StatusRuntimeException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
    return stream.send(request.toBuilder().setWarden(warden.name()).setTag(++tags).build());
  }

  /** Whether a batch would wait for no handshake. If it would, the line connects in a while. */
  synchronized boolean isReady() {
    if (stream == null && connecting == null) {
      long delay = LeaseThread.jitter(LONGEST_CONNECTING_DELAY).toNanos();
      connecting = background.schedule(this::connect, delay, NANOSECONDS);
    }
    return stream != null && stream.connected;
  }

  private synchronized void connect() {
    if (stream == null && connecting != null) {
      sentNanos = System.nanoTime();
      stream = new Stream();
    }
    connecting = null;
  }

  /** Ends a stream that is silent, or that nobody uses. */
  synchronized void check() {
    long now = System.nanoTime();
    if (stream == null) {
      return;
    }
    if (stream.unanswered.values().stream()
        .anyMatch(sent -> now - sent.nanos > EventQueue.TIMEOUT_NANOS)) {
      stream.onEnd(Status.DEADLINE_EXCEEDED.withDescription("no answer").asRuntimeException());
    } else if (now - sentNanos > IDLE_NANOS) {
      close();
    }
  }

  synchronized void close() {
    if (connecting != null) {
      connecting.cancel(false);
      connecting = null;
    }
    if (stream != null) {
      stream.onEnd(new AuditUnavailableException("the line is closed"));
      stream = null;
    }
  }

  private static CompletableFuture<AppendReply> failed(String problem) {
    return CompletableFuture.failedFuture(new AuditUnavailableException(problem));
  }

  /**
   * One pipe. Its results are completed outside the line's lock, as they may lead to other lines.
   */
  private final class Stream implements Pipe.Listener {
    private final Map<Long, Sent> unanswered = new LinkedHashMap<>();
    private final Pipe pipe = dialer.dial(this);
    private int unansweredBytes;
    private volatile boolean connected;

    @Override
    public void onConnected() {
      connected = true;
    }

    CompletableFuture<AppendReply> send(AppendRequest request) {
      int bytes = request.getSerializedSize() + OVERHEAD_BYTES;
      if (unansweredBytes + bytes > maxUnansweredBytes) {
        return failed("too far behind");
      }
      Sent sent = new Sent(sentNanos, bytes, new CompletableFuture<>());
      unansweredBytes += bytes;
      unanswered.put(request.getTag(), sent);
      pipe.send(request);
      return sent.reply;
    }

    @Override
    public void onReply(AppendReply reply) {
      Sent sent;
      synchronized (AppendLine.this) {
        sent = unanswered.remove(reply.getTag());
        if (sent == null) {
          return;
        }
        unansweredBytes -= sent.bytes;
      }
      sent.reply.complete(reply);
    }

    /** Goes on in another thread, since a pipe may end from inside one of its own methods. */
    @Override
    public void onEnd(Throwable failure) {
      background.execute(() -> end(failure));
    }

    private void end(Throwable failure) {
      List<Sent> lost;
      synchronized (AppendLine.this) {
        if (stream == this) {
          stream = null;
          restsUntilNanos = System.nanoTime() + REST_NANOS;
          lastProblem = String.valueOf(failure.getMessage());
          dialer.missed(failure);
        }
        pipe.close();
        lost = new ArrayList<>(unanswered.values());
        unanswered.clear();
      }
      lost.forEach(sent -> sent.reply.completeExceptionally(failure));
    }
  }
}
