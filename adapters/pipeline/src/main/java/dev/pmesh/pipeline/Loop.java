package dev.pmesh.pipeline;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.enforcer.exits.EventLoops;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.jdbc.internal.store.MeshSocketFactory;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.spi.VertxTracerFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** The one thread that holds every pipe of this process. It meets the driver in no zone. */
final class Loop {
  static final ContextInternal CONTEXT = start();

  /** For the little that blocks, and must not wait behind the callers' use of the pool. */
  static final Executor ASIDE =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-sql-aside").build());

  private Loop() {}

  static void run(Runnable task) {
    CONTEXT.nettyEventLoop().execute(task);
  }

  static void runAfter(long millis, Runnable task) {
    var unused = CONTEXT.nettyEventLoop().schedule(task, millis, TimeUnit.MILLISECONDS);
  }

  static Future<?> schedule(long nanos, Runnable task) {
    return CONTEXT.nettyEventLoop().schedule(task, nanos, TimeUnit.NANOSECONDS);
  }

  /** At the next multiple of a period, so that all who keep that beat share one wake-up. */
  static void runOnBeat(long millis, Runnable task) {
    long period = TimeUnit.MILLISECONDS.toNanos(millis);
    var unused = schedule(period - Math.floorMod(System.nanoTime(), period), task);
  }

  private static ContextInternal start() {
    VertxOptions options =
        new VertxOptions().setEventLoopPoolSize(1).setUseDaemonThread(true).setDisableTCCL(true);
    options.getFileSystemOptions().setClassPathResolvingEnabled(false).setFileCachingEnabled(false);
    Vertx vertx =
        Vertx.builder()
            .with(options)
            // A tracer on the class path would be shown every request's statements.
            .withTracer(VertxTracerFactory.NOOP)
            .withTransport(new TransportInternal("pmesh", true, null, new OwnSockets()))
            .build();
    ContextInternal context = ((VertxInternal) vertx).createEventLoopContext();
    context.nettyEventLoop().execute(EventLoops::addThisThread);
    return context;
  }

  /** Sockets that the agent leaves to this adapter, and that notice a dead peer. */
  private static final class OwnSockets extends NioTransport {
    @Override
    public ChannelFactory<? extends Channel> channelFactory(boolean domainSocket) {
      return () -> {
        try {
          SocketChannel socket = SocketChannel.open();
          Sockets.own(socket);
          socket.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
          MeshSocketFactory.keepAlive(socket.socket());
          return new NioSocketChannel(socket);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      };
    }
  }
}
