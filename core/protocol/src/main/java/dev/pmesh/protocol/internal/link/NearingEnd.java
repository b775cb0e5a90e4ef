package dev.pmesh.protocol.internal.link;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Longs;
import dev.pmesh.protocol.tls.Credentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.stub.MetadataUtils;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Tells control nodes that the caller's credentials expire soon. They cannot go by a connection's
 * certificate, which may have been renewed since.
 */
public final class NearingEnd implements ClientInterceptor {
  /** How often the files are read, and the least often that a running holder says so. */
  public static final Duration PERIOD = Duration.ofMinutes(1);

  /** The same around the end and after it, so that a renewal soon lets {@code status} pass. */
  public static final Duration URGENT_PERIOD = Duration.ofSeconds(2);

  private static final Metadata.Key<String> HEADER =
      Metadata.Key.of("pmesh-expires", Metadata.ASCII_STRING_MARSHALLER);

  private final Supplier<Optional<Instant>> lately;
  private final Supplier<Optional<Instant>> justNow;

  NearingEnd(Credentials credentials) {
    lately = Suppliers.memoizeWithExpiration(credentials::nearingEnd, PERIOD);
    justNow = Suppliers.memoizeWithExpiration(credentials::nearingEnd, URGENT_PERIOD);
  }

  /** Until this holder next says so. */
  Duration period() {
    return isUrgent() ? URGENT_PERIOD : PERIOD;
  }

  private boolean isUrgent() {
    return lately.get().filter(Instant.now().plus(PERIOD.multipliedBy(2))::isAfter).isPresent();
  }

  private Optional<Instant> end() {
    return (isUrgent() ? justNow : lately).get();
  }

  /** What a caller says, in milliseconds since 1970. */
  public static Optional<Long> told(Metadata headers) {
    return Optional.ofNullable(headers.get(HEADER)).map(Longs::tryParse);
  }

  boolean isDue() {
    return end().isPresent();
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    Instant at = end().orElse(null);
    if (at == null) {
      return next.newCall(method, options);
    }
    Metadata headers = new Metadata();
    headers.put(HEADER, Long.toString(at.toEpochMilli()));
    return MetadataUtils.newAttachHeadersInterceptor(headers).interceptCall(method, options, next);
  }
}
