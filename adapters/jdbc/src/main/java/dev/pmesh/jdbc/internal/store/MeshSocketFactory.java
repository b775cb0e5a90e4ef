package dev.pmesh.jdbc.internal.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import javax.net.ssl.SSLSocketFactory;
import jdk.net.ExtendedSocketOptions;
import org.postgresql.ssl.WrappedFactory;

/** TLS for the PostgreSQL driver with a mesh certificate, on sockets that notice a dead peer. */
public abstract class MeshSocketFactory extends WrappedFactory {
  /**
   * A peer that lost power sends no reset, and a reader would wait for the system's default of two
   * hours. These give up after 10 s, and never cut a query that is merely long.
   */
  public static final Map<SocketOption<Integer>, Integer> KEEP_ALIVE =
      Map.of(
          ExtendedSocketOptions.TCP_KEEPIDLE, 4,
          ExtendedSocketOptions.TCP_KEEPINTERVAL, 1,
          ExtendedSocketOptions.TCP_KEEPCOUNT, 6);

  /**
   * The driver makes a factory for each connection, and a pool opens all its own after a failover.
   */
  private static final Cache<String, SSLSocketFactory> RECENT =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(2)).build();

  /** The driver's whole {@code argument} must decide the other two, as it tells factories apart. */
  protected MeshSocketFactory(
      String argument, String credentialsDir, Predicate<Identity> accepted) {
    factory =
        RECENT
            .asMap()
            .computeIfAbsent(
                getClass().getName() + " " + argument,
                key ->
                    Credentials.load(Path.of(credentialsDir))
                        .sslContext(accepted)
                        .getSocketFactory());
  }

  public static void keepAlive(Socket plain) throws IOException {
    for (Map.Entry<SocketOption<Integer>, Integer> option : KEEP_ALIVE.entrySet()) {
      if (plain.supportedOptions().contains(option.getKey())) {
        plain.setOption(option.getKey(), option.getValue());
      }
    }
  }

  @Override
  public Socket createSocket(Socket plain, String host, int port, boolean autoClose)
      throws IOException {
    keepAlive(plain);
    SilentPeers.watch(plain);
    return super.createSocket(plain, host, port, autoClose);
  }
}
