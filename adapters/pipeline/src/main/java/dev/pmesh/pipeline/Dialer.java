package dev.pmesh.pipeline;

import static java.util.Objects.requireNonNull;

import dev.pmesh.jdbc.failover.ShardDataSource;
import dev.pmesh.jdbc.internal.store.StoreSocketFactory;
import dev.pmesh.protocol.tls.Credentials;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.net.ClientSSLOptions;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.SSLEngineOptions;
import io.vertx.core.net.SocketAddress;
import io.vertx.core.spi.tls.SslContextFactory;
import io.vertx.pgclient.PgConnectOptions;
import io.vertx.pgclient.SslMode;
import io.vertx.pgclient.impl.PgConnectionFactory;
import io.vertx.pgclient.impl.PgConnectionImpl;
import io.vertx.pgclient.impl.PgSocketConnection;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;
import org.postgresql.ds.PGSimpleDataSource;

/** Opens Vert.x's connections with the identity and TLS settings of a JDBC source. */
final class Dialer {
  /** Settings that are passed on, or that mean nothing to a pipe. Any other rules pipes out. */
  private static final Set<String> UNDERSTOOD =
      Set.of(
          "PGHOST",
          "PGPORT",
          "PGDBNAME",
          "user",
          "password",
          "ssl",
          "sslmode",
          "sslrootcert",
          "sslfactory",
          "sslfactoryarg",
          "gssEncMode",
          "options",
          "ApplicationName",
          "currentSchema",
          "targetServerType",
          "hostRecheckSeconds",
          "loadBalanceHosts",
          "tcpKeepAlive",
          "connectTimeout",
          "loginTimeout",
          "socketTimeout",
          "reWriteBatchedInserts",
          "prepareThreshold",
          "defaultRowFetchSize",
          "assumeMinServerVersion");

  private final PGSimpleDataSource source;
  private final PgConnectionFactory factory;

  Dialer(PGSimpleDataSource source) {
    this.source = source;
    NetClientOptions network = new NetClientOptions().setTcpKeepAlive(true);
    if (hasMeshTls(source)) {
      network.setSslEngineOptions(new MeshTls(Path.of(requireNonNull(source.getSslfactoryarg()))));
    }
    this.factory = new PgConnectionFactory(Loop.CONTEXT.owner(), network);
  }

  static boolean hasMeshTls(PGSimpleDataSource source) {
    return StoreSocketFactory.class.getName().equals(source.getSslfactory());
  }

  /** A setting of the source's that a pipe would not honour, if there is one. */
  @Nullable String obstacle() {
    for (PGProperty property : PGProperty.values()) {
      if (!UNDERSTOOD.contains(property.getName())
          && !Objects.equals(source.getProperty(property), property.getDefaultValue())) {
        return property.getName();
      }
    }
    if (!Objects.equals(source.getSslfactory(), PGProperty.SSL_FACTORY.getDefaultValue())
        && !hasMeshTls(source)) {
      return "sslfactory";
    }
    if (!hasMeshTls(source) && verifies(mode()) && source.getSslRootCert() == null) {
      return "sslmode without sslrootcert";
    }
    return "require".equalsIgnoreCase(source.getGssEncMode()) ? "gssEncMode" : null;
  }

  /** As the JDBC driver reads the two settings. */
  private SslMode mode() {
    String given = source.getSslMode();
    return given != null
        ? SslMode.of(given)
        : source.getSsl() ? SslMode.VERIFY_FULL : SslMode.PREFER;
  }

  private static boolean verifies(SslMode mode) {
    return mode == SslMode.VERIFY_CA || mode == SslMode.VERIFY_FULL;
  }

  /** Each of the source's servers. It may wait for the name service. */
  List<InetSocketAddress> servers() {
    String[] names = source.getServerNames();
    int[] ports = Arrays.copyOf(source.getPortNumbers(), names.length);
    return IntStream.range(0, names.length)
        .mapToObj(i -> new InetSocketAddress(names[i], ports[i]))
        .toList();
  }

  boolean followsKeepers() {
    return source instanceof ShardDataSource shard && shard.followsKeepers();
  }

  /** Has the search for a new primary ask over a standby's pipe, until the result is run. */
  Runnable lookOutFrom(InetSocketAddress standby, Pipe pipe) {
    return source instanceof ShardDataSource shard
        ? shard.lookOutFrom(addressOf(standby), pipe)
        : () -> {};
  }

  private static String addressOf(InetSocketAddress server) {
    return server.getHostString() + ":" + server.getPort();
  }

  /** Has a failover cut the pipe, until the result is run. */
  Runnable watch(InetSocketAddress primary, Pipe pipe) {
    return source instanceof ShardDataSource shard
        ? shard.watch(addressOf(primary), pipe)
        : () -> {};
  }

  Future<PgConnectionImpl> dial(InetSocketAddress server, Map<String, String> settings) {
    PgConnectOptions options =
        new PgConnectOptions() {
          /** Resolved already, as Vert.x would ask a name server past the guard of sockets. */
          @Override
          public SocketAddress getSocketAddress() {
            return SocketAddress.inetSocketAddress(server);
          }
        };
    String user = Objects.requireNonNullElse(source.getUser(), System.getProperty("user.name"));
    options
        .setUser(user)
        .setPassword(Objects.requireNonNullElse(source.getPassword(), ""))
        .setDatabase(Objects.requireNonNullElse(source.getDatabaseName(), user))
        .setSslMode(hasMeshTls(source) ? SslMode.REQUIRE : mode())
        .setSslOptions(trust())
        .setProperties(new HashMap<>(settings))
        .setPipeliningLimit(Integer.MAX_VALUE)
        .setCachePreparedStatements(true)
        .setPreparedStatementCacheMaxSize(PreparedQueries.MOST)
        .setPreparedStatementCacheSqlFilter(text -> true);
    if (source.getOptions() != null) {
      options.addProperty("options", source.getOptions());
    }
    return factory
        .connect((Context) Loop.CONTEXT, options)
        .map(
            socket -> {
              PgConnectionImpl connection = new PgConnectionImpl(factory, Loop.CONTEXT, socket);
              socket.init(connection);
              // Statements that are handed in together share a packet.
              channelOf(connection)
                  .pipeline()
                  .addBefore("handler", null, new FlushConsolidationHandler(256, true))
                  .addBefore("handler", null, new CloseOnError());
              return connection;
            });
  }

  static Channel channelOf(PgConnectionImpl connection) {
    return ((PgSocketConnection) connection.unwrap()).socket().channelHandlerContext().channel();
  }

  private ClientSSLOptions trust() {
    ClientSSLOptions trust = new ClientSSLOptions();
    if (hasMeshTls(source)) {
      // The engine's own context judges the server. Vert.x only wants to be given something.
      return trust.setTrustAll(true);
    }
    return verifies(mode())
        ? trust
            .setTrustOptions(new PemTrustOptions().addCertPath(source.getSslRootCert()))
            .setHostnameVerificationAlgorithm(mode() == SslMode.VERIFY_FULL ? "HTTPS" : "")
        : trust.setTrustAll(true);
  }

  void close() {
    var unused = factory.close();
  }

  /** The driver itself only notes an error of its decoder, and then answers nothing more. */
  private static final class CloseOnError extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      var unused = context.pipeline().firstContext().close();
    }
  }

  /** Shows a mesh certificate, and accepts only a store's. */
  private static final class MeshTls extends SSLEngineOptions {
    private final Path credentials;

    MeshTls(Path credentials) {
      this.credentials = credentials;
      // A handshake's arithmetic would hold up the statements of all clients.
      setUseWorkerThread(true);
    }

    @Override
    public SSLEngineOptions copy() {
      return this;
    }

    @Override
    public SslContextFactory sslContextFactory() {
      return () ->
          new JdkSslContext(
              Credentials.load(credentials).sslContext(StoreSocketFactory.ACCEPTED),
              /* isClient= */ true,
              null,
              IdentityCipherSuiteFilter.INSTANCE,
              null,
              ClientAuth.NONE,
              null,
              /* startTls= */ false);
    }
  }
}
