package dev.pmesh.protocol.internal.link;

import dev.pmesh.protocol.tls.Credentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollChannelOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The thread on which one holder or grantor runs, with its timers and lease connections. Data never
 * runs on it, and of the audit only counts. Those in one process share a few threads, started on
 * demand.
 */
public final class LeaseThread implements Executor {
  private static final EventLoopGroup LOOPS = EventLoops.group(4, "pmesh-lease");

  /**
   * A busy or frozen peer's kernel still acknowledges what it is sent. So this ends connections
   * only when the network or the machine is gone, which no timeout on replies could tell.
   */
  private static final int UNACKNOWLEDGED_MILLIS = 1_500;

  private final EventLoop loop = LOOPS.next();

  /** A duration drawn evenly from half of the given one to all of it. */
  public static Duration jitter(Duration longest) {
    long nanos = longest.toNanos();
    return Duration.ofNanos(ThreadLocalRandom.current().nextLong(nanos / 2, nanos + 1));
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  /** Runs a task on the thread and waits for its result. Not for use from a lease thread. */
  public <T> T ask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, loop).join();
  }

  /** As {@link #ask}, for a task with no result. */
  public void await(Runnable task) {
    CompletableFuture.runAsync(task, loop).join();
  }

  public void after(Duration delay, Runnable task) {
    // Through execute, so that a failure is logged and not kept in a future that nobody reads.
    var unused = loop.schedule(() -> execute(task), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Runs a task after each delay, for as long as the condition holds. */
  public void repeat(Supplier<Duration> delay, BooleanSupplier running, Runnable task) {
    after(
        delay.get(),
        () -> {
          if (running.getAsBoolean()) {
            repeat(delay, running, task);
            task.run();
          }
        });
  }

  /**
   * Channels whose I/O and callbacks run on this thread. They are kept between attempts, since each
   * has a TLS context that costs far more to make than a refused connection does.
   */
  public Channels channels(Credentials credentials) {
    return new Channels(credentials, this::host, Epoll.isAvailable());
  }

  EventLoop loop() {
    return loop;
  }

  private NettyChannelBuilder host(NettyChannelBuilder channel) {
    channel.eventLoopGroup(loop).executor(loop).channelType(EventLoops.socketType());
    return Epoll.isAvailable()
        ? channel.withOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MILLIS)
        : channel;
  }
}
