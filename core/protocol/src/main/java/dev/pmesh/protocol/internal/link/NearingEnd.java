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

  private static final Metadata.Key<String> HEADER =
      Metadata.Key.of("pmesh-expires", Metadata.ASCII_STRING_MARSHALLER);

  private final Supplier<Optional<Instant>> end;

  NearingEnd(Credentials credentials) {
    end = Suppliers.memoizeWithExpiration(credentials::nearingEnd, PERIOD);
  }

  /** What a caller says, in milliseconds since 1970. */
  public static Optional<Long> told(Metadata headers) {
    return Optional.ofNullable(headers.get(HEADER)).map(Longs::tryParse);
  }

  boolean isDue() {
    return end.get().isPresent();
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    Instant at = end.get().orElse(null);
    if (at == null) {
      return next.newCall(method, options);
    }
    Metadata headers = new Metadata();
    headers.put(HEADER, Long.toString(at.toEpochMilli()));
    return MetadataUtils.newAttachHeadersInterceptor(headers).interceptCall(method, options, next);
  }
}
