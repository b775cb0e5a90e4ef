package dev.pmesh.enforcer.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.util.concurrent.MoreExecutors;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.link.Channels;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Batches on their way to one warden, over a stream that is opened when needed. */
final class AppendLine {

  /** Failing a call is dear, and every batch would try a warden that is down. */
  private static final long REST_NANOS = MILLISECONDS.toNanos(200);

  private static final long IDLE_NANOS = MINUTES.toNanos(5);
  private static final int OVERHEAD_BYTES = 128;

  private record Sent(long nanos, int bytes, CompletableFuture<AppendReply> reply) {}

  private final Channels channels;
  private final Member warden;
  private final int maxUnansweredBytes;
  private final Executor background;
  private @Nullable Stream stream;
  private long tags;
  private long sentNanos;
  private long restsUntilNanos = System.nanoTime();
  private String lastProblem = "";

  /** A warden that is further behind than the limit gets the batches that it missed by repair. */
  AppendLine(Channels channels, Member warden, int maxUnansweredBytes, Executor background) {
    this.channels = channels;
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
      if (channels.isDown(warden.address())) {
        return failed("it takes no connections");
      }
      stream = new Stream();
      stream.open();
    }
    return stream.send(request.toBuilder().setWarden(warden.name()).setTag(++tags).build());
  }

  /** Ends a stream that is silent, or that nobody uses. */
  synchronized void check() {
    long now = System.nanoTime();
    if (stream == null) {
      return;
    }
    if (stream.unanswered.values().stream()
        .anyMatch(sent -> now - sent.nanos > EventQueue.TIMEOUT_NANOS)) {
      stream.endSoon(Status.DEADLINE_EXCEEDED.withDescription("no answer"));
    } else if (now - sentNanos > IDLE_NANOS) {
      close();
    }
  }

  synchronized void close() {
    if (stream != null) {
      stream.endSoon(Status.CANCELLED.withDescription("the line is closed"));
      stream = null;
    }
  }

  private static CompletableFuture<AppendReply> failed(String problem) {
    return CompletableFuture.failedFuture(new AuditUnavailableException(problem));
  }

  /**
   * One call. Its results are completed outside the line's lock, as they may lead to other lines.
   */
  private final class Stream extends ClientCall.Listener<AppendReply> {
    private final ClientCall<AppendRequest, AppendReply> call =
        channels
            .to(warden.address())
            .newCall(
                AuditGrpc.getAppendMethod(),
                CallOptions.DEFAULT.withExecutor(MoreExecutors.directExecutor()));
    private final Map<Long, Sent> unanswered = new LinkedHashMap<>();
    private int unansweredBytes;

    void open() {
      call.start(this, new Metadata());
      // The warden sends one small reply for each batch, so they are bounded as those are.
      call.request(Integer.MAX_VALUE);
    }

    CompletableFuture<AppendReply> send(AppendRequest request) {
      int bytes = request.getSerializedSize() + OVERHEAD_BYTES;
      if (unansweredBytes + bytes > maxUnansweredBytes) {
        return failed("too far behind");
      }
      Sent sent = new Sent(sentNanos, bytes, new CompletableFuture<>());
      unansweredBytes += bytes;
      unanswered.put(request.getTag(), sent);
      call.sendMessage(request);
      return sent.reply;
    }

    @Override
    public void onMessage(AppendReply reply) {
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

    @Override
    public void onClose(Status status, Metadata trailers) {
      endSoon(status);
    }

    /** On another thread, since gRPC may close a call from inside one of its own methods. */
    void endSoon(Status status) {
      background.execute(() -> end(status));
    }

    private void end(Status status) {
      RuntimeException failure = status.asRuntimeException();
      List<Sent> lost;
      synchronized (AppendLine.this) {
        if (stream == this) {
          stream = null;
          restsUntilNanos = System.nanoTime() + REST_NANOS;
          lastProblem = String.valueOf(failure.getMessage());
          channels.missed(warden.address(), failure);
        }
        call.cancel("the line has ended", null);
        lost = new ArrayList<>(unanswered.values());
        unanswered.clear();
      }
      lost.forEach(sent -> sent.reply.completeExceptionally(failure));
    }
  }
}
