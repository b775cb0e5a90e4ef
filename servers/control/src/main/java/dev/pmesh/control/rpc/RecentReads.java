package dev.pmesh.control.rpc;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.protocol.wire.RegistryReply;
import dev.pmesh.protocol.wire.RegistryRequest;
import io.grpc.Context;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Answers a get that allows some age from a read that began no longer ago, and gets that allow none
 * from the next read of their key. The roots' work for a key that every enforcer asks for then does
 * not grow with the fleet.
 */
final class RecentReads implements RegistryService.Backend {
  private static final int MAX_KEYS = 16;
  private static final int MAX_FRESH_KEYS = 1_024;
  private static final Duration BETWEEN_FRESH_READS = Duration.ofMillis(25);

  private final RegistryService.Backend backend;
  private final LongSupplier clock;
  private final Cache<String, Read> reads = CacheBuilder.newBuilder().maximumSize(MAX_KEYS).build();

  private final Cache<RegistryRequest, SharedRead<RegistryReply>> fresh =
      CacheBuilder.newBuilder().maximumSize(MAX_FRESH_KEYS).build();

  private record Read(long beganNanos, CompletableFuture<RegistryReply> reply) {}

  /** The clock gives nanoseconds, and must run on while the host is suspended. */
  RecentReads(RegistryService.Backend backend, LongSupplier clock) {
    this.backend = backend;
    this.clock = clock;
  }

  @Override
  public RegistryReply call(RegistryRequest request) throws IOException {
    if (!request.hasGet()) {
      return backend.call(request);
    }
    if (request.getMaxAgeMillis() <= 0) {
      return fresh
          .asMap()
          .computeIfAbsent(
              request, same -> new SharedRead<>(() -> backend.call(same), BETWEEN_FRESH_READS))
          .get();
    }
    Read own = new Read(clock.getAsLong(), new CompletableFuture<>());
    long oldest = own.beganNanos - TimeUnit.MILLISECONDS.toNanos(request.getMaxAgeMillis());
    Read shared =
        reads
            .asMap()
            .merge(request.getKey(), own, (last, next) -> serves(last, oldest) ? last : next);
    if (own.equals(shared)) {
      // Apart from this caller's deadline, which is not that of the others.
      Context.ROOT.run(() -> run(own, request));
    }
    try {
      return Objects.requireNonNull(shared).reply.join();
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause.getMessage(), cause);
    }
  }

  private static boolean serves(Read read, long oldestNanos) {
    return read.beganNanos - oldestNanos >= 0 && !read.reply.isCompletedExceptionally();
  }

  private void run(Read read, RegistryRequest request) {
    try {
      // With an age of its own, a root's answer could be twice as old as the caller allows.
      read.reply.complete(backend.call(request.toBuilder().clearMaxAgeMillis().build()));
    } catch (IOException | RuntimeException e) {
      read.reply.completeExceptionally(e);
    }
  }
}
