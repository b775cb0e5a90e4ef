package dev.pmesh.protocol.tls;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolConfig;
import io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.DelegatingSslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.OpenSslSessionContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import io.grpc.netty.shaded.io.netty.internal.tcnative.SSL;
import java.io.UncheckedIOException;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * Netty's mutual TLS, with no session ever resumed. A resumed session shows no certificate, so one
 * that has expired or whose authority was removed would go on opening connections.
 */
public final class FullHandshakes extends DelegatingSslContext {
  private FullHandshakes(SslContext context) {
    super(context);
    if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setSessionCacheEnabled(false);
    }
  }

  /** Connects only to an accepted identity, and offers these protocols by ALPN. */
  public static SslContext client(
      Credentials credentials, Predicate<Identity> accepted, String... protocols) {
    return build(
        SslContextBuilder.forClient()
            .keyManager(credentials.keyManager())
            .trustManager(credentials.trustManager(accepted)),
        protocols);
  }

  /** Admits any identity, and speaks these protocols. */
  public static SslContext server(Credentials credentials, String... protocols) {
    return build(
        SslContextBuilder.forServer(credentials.keyManager())
            .trustManager(credentials.trustManager())
            .clientAuth(ClientAuth.REQUIRE),
        protocols);
  }

  /** Netty turns tickets on for each of BoringSSL's engines, whatever their context says. */
  @Override
  protected void initEngine(SSLEngine engine) {
    if (engine instanceof ReferenceCountedOpenSslEngine boring) {
      SSL.setOptions(boring.sslPointer(), SSL.SSL_OP_NO_TICKET);
    }
  }

  private static SslContext build(SslContextBuilder builder, String... protocols) {
    try {
      return new FullHandshakes(
          GrpcSslContexts.configure(builder)
              .applicationProtocolConfig(
                  new ApplicationProtocolConfig(
                      Protocol.ALPN,
                      SelectorFailureBehavior.NO_ADVERTISE,
                      SelectedListenerFailureBehavior.ACCEPT,
                      protocols))
              .build());
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }
}
