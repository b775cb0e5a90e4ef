package dev.pmesh.protocol.tls;

import dev.pmesh.protocol.internal.link.EventLoops;
import dev.pmesh.protocol.internal.link.Revoked;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;

/** For an adapter that has connections of its own under the mesh's certificates. */
public final class Transports {
  private Transports() {}

  /** It only rises, so whoever remembers that a certificate was good can tell when to ask again. */
  public static int revocations() {
    return Revoked.count();
  }

  /** Closes a channel if its peer's certificate is revoked. Netty would keep it open. */
  public static void closeIfRevoked(Channel channel) {
    Revoked.closeWithItsEngine(channel);
  }

  /** Daemon threads for channels of the {@link #socketType}. */
  public static EventLoopGroup eventLoops(int threads, String name) {
    return EventLoops.group(threads, name);
  }

  public static Class<? extends Channel> socketType() {
    return EventLoops.socketType();
  }
}
