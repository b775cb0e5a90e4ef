package dev.pmesh.protocol.internal.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.stub.MetadataUtils;
import java.util.function.Supplier;

/** Lets a control node pass a call on in the name of someone whose certificate it has checked. */
public final class OnBehalf implements ClientInterceptor {
  private static final Context.Key<Identity> PRINCIPAL = Context.key("pmesh-on-behalf");
  private static final Metadata.Key<byte[]> HEADER =
      Metadata.Key.of("pmesh-on-behalf-bin", Metadata.BINARY_BYTE_MARSHALLER);

  OnBehalf() {}

  /** Makes the calls of this thread in another's name. */
  public static <T> T of(Identity principal, Supplier<T> calls) {
    Context context = Context.current().withValue(PRINCIPAL, principal);
    Context before = context.attach();
    try {
      return calls.get();
    } finally {
      context.detach(before);
    }
  }

  /** Whose call it is. Only a control node is believed when it names another. */
  public static Identity caller(Identity peer, Metadata headers) {
    byte[] named = headers.get(HEADER);
    if (named == null || peer.role() != Role.CONTROL) {
      return peer;
    }
    String[] parts = new String(named, UTF_8).split(":", 2);
    return new Identity(Role.valueOf(parts[0]), parts[1]);
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    Identity principal = PRINCIPAL.get();
    if (principal == null) {
      return next.newCall(method, options);
    }
    Metadata headers = new Metadata();
    headers.put(HEADER, (principal.role().name() + ":" + principal.name()).getBytes(UTF_8));
    return MetadataUtils.newAttachHeadersInterceptor(headers).interceptCall(method, options, next);
  }
}
