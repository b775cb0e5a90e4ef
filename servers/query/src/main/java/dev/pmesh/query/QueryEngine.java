package dev.pmesh.query;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.internal.store.MeshSocketFactory;
import dev.pmesh.jdbc.internal.store.SilentPeers;
import dev.pmesh.query.session.Sessions;
import dev.pmesh.query.session.Warehouse;
import dev.pmesh.query.wire.Budget;
import dev.pmesh.query.wire.Framer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.AbstractNioChannel.NioUnsafe;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/**
 * A stateless node that speaks the PostgreSQL wire protocol, and runs what the guard allows in the
 * warehouse. Its service should be a carrier: each result is checked against the client that asked.
 */
public final class QueryEngine implements AutoCloseable {
  public static final int DEFAULT_CONNECTIONS = 16;

  private static final int NETWORK_THREADS =
      Math.min(4, Runtime.getRuntime().availableProcessors());

  private static final long MAX_PORTION_BYTES = 64 << 20;

  /** A wide row is held as the driver's bytes, as text, encoded, and in a buffer that grows. */
  private static final int COPIES = 8;

  private final EventLoopGroup network =
      new MultiThreadIoEventLoopGroup(NETWORK_THREADS, NioIoHandler.newFactory());
  private final Warehouse database;
  private final Sessions sessions;
  private final ChannelFuture bound;

  private QueryEngine(
      Enforcer enforcer,
      PGSimpleDataSource warehouse,
      InetSocketAddress address,
      int connections,
      @Nullable SSLContext tls,
      Sessions.Admission admission) {
    // As text, values pass through exactly as the warehouse printed them.
    warehouse.setBinaryTransfer(false);
    warehouse.setBinaryTransferDisable("point,box");
    warehouse.setMaxResultBuffer(Long.toString(portionLimit(connections)));
    database =
        new Warehouse(
            () -> new GuardedDataSource(enforcer, warehouse),
            guard -> Pools.settings("warehouse", guard, connections),
            portionLimit(connections));
    if (tls != null) {
      database.pool();
    }
    sessions = new Sessions(admission, database);
    Budget budget = new Budget(Runtime.getRuntime().maxMemory() / 4);

    bound =
        new ServerBootstrap()
            .group(network)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    SocketChannel socket = (SocketChannel) ((NioUnsafe) channel.unsafe()).ch();
                    Sockets.own(socket);
                    SilentPeers.watch(
                        socket.socket(),
                        () -> {
                          ChannelFuture unused = channel.close();
                        });
                    MeshSocketFactory.KEEP_ALIVE.forEach(
                        (option, value) ->
                            channel.config().setOption(NioChannelOption.of(option), value));
                    channel.pipeline().addLast(new Framer(tls, sessions, budget));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
  }

  /**
   * Starts to listen.
   *
   * @param warehouse unguarded connections to an enrolled database; the engine adjusts its settings
   * @param connections how many statements or transactions may run in the warehouse at once
   */
  public static QueryEngine start(
      Enforcer enforcer, PGSimpleDataSource warehouse, InetSocketAddress address, int connections)
      throws IOException {
    Sessions.Admission certified =
        link -> {
          Link peer = enforcer.boundary().link(link.peer());
          if (peer == null) {
            throw new SQLException("only services and plain clients may query", "28000");
          }
          return peer;
        };
    SSLContext tls = enforcer.credentials().sslContext(anyone -> true);
    return new QueryEngine(enforcer, warehouse, address, connections, tls, certified)
        .listening(address);
  }

  /**
   * Starts an engine that serves only a sidecar's program, with no TLS.
   *
   * @param isProgram says by a connection's remote and local address whether it is the program's
   */
  public static QueryEngine forProgram(
      Enforcer enforcer,
      PGSimpleDataSource warehouse,
      InetSocketAddress address,
      Link program,
      BiPredicate<InetSocketAddress, InetSocketAddress> isProgram)
      throws IOException {
    Sessions.Admission own =
        link -> {
          if (!isProgram.test(link.remote(), link.local())) {
            throw new SQLException("a sidecar serves only its own program", "28000");
          }
          return program;
        };

    return new QueryEngine(enforcer, warehouse, address, DEFAULT_CONNECTIONS, null, own)
        .listening(address);
  }

  private QueryEngine listening(InetSocketAddress address) throws IOException {
    if (!bound.isSuccess()) {
      close();
      throw new IOException("cannot listen on " + address, bound.cause());
    }
    return this;
  }

  /** So that the heap holds a full portion for every connection at once. */
  static long portionLimit(int connections) {
    return Math.min(MAX_PORTION_BYTES, Runtime.getRuntime().maxMemory() / COPIES / connections);
  }

  public int port() {
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  /** Ends all sessions, and rolls their transactions back. */
  @Override
  public void close() {
    bound.channel().close().awaitUninterruptibly();
    sessions.close();
    network.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    database.close();
  }
}
