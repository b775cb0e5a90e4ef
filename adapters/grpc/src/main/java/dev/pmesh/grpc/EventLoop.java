package dev.pmesh.grpc;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.exits.EventLoops;
import dev.pmesh.protocol.tls.Transports;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.EventExecutor;
import io.grpc.netty.shaded.io.netty.util.concurrent.MultithreadEventExecutorGroup;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * One thread for the sockets, handlers and callbacks of a service's servers and channels, guarded
 * or not. A call that comes in and the calls that it makes then wake no other thread. Code that
 * runs here must never block. A service that would fill that thread takes several, each with its
 * own connections. The enforcer keeps its lease on other threads.
 */
public final class EventLoop implements AutoCloseable {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final EventLoopGroup group;
  private final List<EventLoopGroup> threads = new ArrayList<>();
  private final List<ScheduledExecutorService> executors = new ArrayList<>();
  private final List<Headroom> headrooms = new ArrayList<>();

  public EventLoop() {
    this(1);
  }

  /** A server's connections are dealt out over the threads, so callers need at least as many. */
  public EventLoop(int count) {
    Preconditions.checkArgument(count > 0, "an event loop needs a thread, not %s", count);
    group = Transports.eventLoops(count, "event-loop");
    for (EventExecutor thread : group) {
      thread.execute(EventLoops::addThisThread);
      threads.add((EventLoopGroup) thread);
      executors.add(groupOf(thread));
      headrooms.add(new Headroom(THREADS::getCurrentThreadCpuTime, System.nanoTime()));
    }
  }

  public int threads() {
    return threads.size();
  }

  /** The number of the calling thread, from 0, or -1 if it is not one of these. */
  public int currentThread() {
    for (int i = 0; i < threads.size(); i++) {
      if (threads.get(i).next().inEventLoop()) {
        return i;
      }
    }
    return -1;
  }

  /** Puts a server here. A guarded one's builder takes {@code transport(loop::serve)}. */
  public NettyServerBuilder serve(NettyServerBuilder server) {
    return server
        .bossEventLoopGroup(threads.get(0))
        .workerEventLoopGroup(group)
        .channelType(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .directExecutor();
  }

  /** Puts a channel here. */
  public NettyChannelBuilder carry(NettyChannelBuilder channel) {
    return carry(channel, 0);
  }

  /** Puts a channel on one of the threads, whose calls on it then wake no other. */
  public NettyChannelBuilder carry(NettyChannelBuilder channel, int thread) {
    EventLoopGroup loop = threads.get(thread);
    return channel
        .eventLoopGroup(loop)
        .channelType(Transports.socketType())
        .executor(callback -> runOn(loop.next(), callback));
  }

  /** A call that never reaches its socket, as after a block, is ended by another thread. */
  private static void runOn(EventExecutor thread, Runnable callback) {
    if (!thread.inEventLoop()) {
      try {
        thread.execute(callback);
        return;
      } catch (RejectedExecutionException closed) {
        // The call must still end.
      }
    }
    callback.run();
  }

  /** Runs tasks on the loop. Each is in the zone that handed it in, as on any pool. */
  public ScheduledExecutorService executor() {
    return executor(0);
  }

  /** As {@link #executor()}, on one of the threads. */
  public ScheduledExecutorService executor(int thread) {
    return executors.get(thread);
  }

  /** The agent carries zones into a group's tasks, and spares gRPC's own calls of the thread. */
  private static ScheduledExecutorService groupOf(EventExecutor thread) {
    return new MultithreadEventExecutorGroup(1, thread) {
      @Override
      protected EventExecutor newChild(Executor starter, Object... arguments) {
        return thread;
      }
    };
  }

  /**
   * An executor for a handler's computing. The loop runs such a task in place while it has time to
   * spare, which saves two wake-ups. A busy loop, and any other thread, gives it to the pool.
   */
  public Executor orWhenBusy(Executor pool) {
    return task -> {
      int thread = currentThread();
      long began = System.nanoTime();
      if (thread < 0 || !headrooms.get(thread).isLeft(began)) {
        pool.execute(task);
        return;
      }
      try {
        task.run();
      } finally {
        headrooms.get(thread).spend(System.nanoTime() - began);
      }
    };
  }

  /** Call it after its servers and channels have ended. */
  @Override
  public void close() {
    Future<?> unused = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
