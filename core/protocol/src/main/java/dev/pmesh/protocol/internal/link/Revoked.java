package dev.pmesh.protocol.internal.link;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.pmesh.protocol.wire.Revocations;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The revoked certificates that this process has heard of, and its TLS connections. A revocation
 * ends those of its certificate at once, whatever they carry, so no request has to look here.
 */
public final class Revoked {
  private static final Logger LOG = LoggerFactory.getLogger(Revoked.class);

  /** Each engine and socket, with its peer's certificate. */
  private static final Map<Object, Long> connections = new WeakHashMap<>();

  private static final Set<Channel> channels = Collections.newSetFromMap(new WeakHashMap<>());
  private static volatile Set<Long> keys = Set.of();

  private Revoked() {}

  /** It only rises, so whoever remembers a verdict on a certificate can tell when to ask again. */
  public static int count() {
    return keys.size();
  }

  /** Takes a {@link RevocationLists#key}. */
  public static boolean has(long certificate) {
    return keys.contains(certificate);
  }

  /**
   * Fails a revoked peer's handshake.
   *
   * @param connection the engine or socket to close if the peer is revoked later
   */
  public static void admit(X509Certificate peer, @Nullable Object connection)
      throws CertificateException {
    long key = RevocationLists.key(peer);
    synchronized (Revoked.class) {
      if (has(key)) {
        throw new CertificateException(
            "the peer's certificate " + peer.getSerialNumber().toString(16) + " is revoked");
      }
      if (connection != null) {
        connections.put(connection, key);
      }
    }
  }

  /** Netty keeps a channel open after its engine has closed, so its peer would wait in vain. */
  public static synchronized void closeWithItsEngine(Channel channel) {
    channels.add(channel);
  }

  /** After this, no byte is exchanged with a holder of one of these. */
  public static void obey(Revocations heard) {
    if (heard.getCertificatesCount() == 0) {
      return;
    }
    Set<Long> all =
        heard.getCertificatesList().stream().map(RevocationLists::key).collect(Collectors.toSet());
    Set<Object> ended;
    List<Channel> open;
    synchronized (Revoked.class) {
      keys = Set.copyOf(Sets.union(keys, all));
      ended = Set.copyOf(Maps.filterValues(connections, all::contains).keySet());
      open = ended.isEmpty() ? List.of() : List.copyOf(channels);
    }
    // Not under the lock, which a handshake takes while it holds its engine's.
    ended.forEach(Revoked::close);
    for (Channel channel : open) {
      ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
      if (tls != null && ended.contains(((SslHandler) tls.handler()).engine())) {
        var unused = tls.close();
      }
    }
    synchronized (Revoked.class) {
      connections.keySet().removeAll(ended);
    }
  }

  private static void close(Object connection) {
    try {
      if (connection instanceof SSLEngine engine) {
        engine.closeOutbound();
        engine.closeInbound();
      } else if (connection instanceof Socket socket) {
        // Or it would wait for a write that the peer does not read.
        socket.setSoLinger(true, 0);
        socket.close();
      }
    } catch (IOException expected) {
      LOG.debug("A revoked peer's connection had ended, or ends with no goodbye", expected);
    }
  }
}
