package dev.pmesh.enforcer.internal.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.enforcer.link.WardenLink;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.AppendFrames;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Chores;
import dev.pmesh.protocol.internal.link.EventLoops;
import dev.pmesh.protocol.tls.Credentials;
import io.grpc.Status;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Real time and sockets. All the clients of a process share a few threads.
 *
 * <p>Records go as frames on connections of their own, which one thread encodes, writes and reads.
 * Small batches share the connections of the enforcer's leases until those are open, and small
 * tallies always do. So few bytes can be ahead of a renewal there that they cannot starve it.
 */
final class NetworkEnvironment implements AuditEnvironment, AutoCloseable {
  private static final int SMALL_BYTES = 12 << 10;
  private static final int MAX_BYTES_BESIDE_LEASES = 128 << 10;
  private static final int MAX_BYTES_APART = 4 << 20;
  private static final long STARTING_NANOS = SECONDS.toNanos(120);
  private static final EventLoopGroup LOOPS = EventLoops.group(4, "pmesh-audit");
  private static final Executor ASIDE =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("pmesh-aside-%d").build());

  private final EventLoop loop = LOOPS.next();
  private final Supplier<SslContext> tls;
  private final boolean behindProxy = Channels.isBehindProxy();
  private final Channels proxied;
  private final Supplier<List<Cell>> cells;
  private final @Nullable WardenLink link;
  private final Map<Member, AppendLine> besideLeases = new ConcurrentHashMap<>();
  private final Map<Member, AppendLine> apart = new ConcurrentHashMap<>();
  private final AtomicLong countsTurnNanos = new AtomicLong(System.nanoTime());
  private final Future<?> checks;
  private final long startNanos = System.nanoTime();
  private volatile boolean refused;
  private volatile boolean closed;

  NetworkEnvironment(
      Credentials credentials, Supplier<List<Cell>> cells, @Nullable WardenLink link) {
    this.tls = Suppliers.memoize(() -> AppendFrames.clientTls(credentials));
    this.proxied = new Channels(credentials);
    this.cells = cells;
    this.link = link;
    this.checks =
        loop.scheduleWithFixedDelay(
            Chores.lasting(
                "Checking the audit's connections", () -> allLines().forEach(AppendLine::check)),
            1,
            1,
            SECONDS);
  }

  @Override
  public long nanos() {
    return HolderClock.nanos();
  }

  @Override
  public long millis() {
    return System.currentTimeMillis();
  }

  @Override
  public List<Cell> cells() {
    List<Cell> all = cells.get();
    // In a mass start every cell is slow, and trying others would triple the handshakes.
    boolean starting =
        all.size() > 1 && !refused && System.nanoTime() - startNanos < STARTING_NANOS;
    return starting && link != null && link.isServedAtHome() ? all.subList(0, 1) : all;
  }

  @Override
  public Runnable schedule(Runnable task, long delayNanos) {
    Future<?> timer = loop.schedule(task, delayNanos, NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public void runAside(Runnable task) {
    ASIDE.execute(task);
  }

  @Override
  public List<Cell> cellsForCounts() {
    return link == null ? cells.get() : link.connectedCells();
  }

  @Override
  public long countsPauseNanos() {
    return Math.max(0, countsTurnNanos.get() - System.nanoTime());
  }

  @Override
  public CompletableFuture<?> send(Member warden, AppendRequest request) {
    if (closed) {
      return CompletableFuture.failedFuture(new AuditUnavailableException("the client is closed"));
    }
    return line(warden, request).send(request).thenAccept(this::heed);
  }

  @Override
  public void close() {
    closed = true;
    checks.cancel(false);
    allLines().forEach(AppendLine::close);
    proxied.close();
  }

  boolean isCutOff() {
    return link != null && link.reachesNoCell();
  }

  private AppendLine line(Member warden, AppendRequest request) {
    WardenLink leases = link;
    if (leases == null
        || request.getSerializedSize() > SMALL_BYTES
        || (request.getBatch().hasEvents() && !behindProxy && apart(warden).isReady())) {
      return apart(warden);
    }
    return besideLeases.computeIfAbsent(
        warden,
        w ->
            new AppendLine(
                new GrpcPipe.To(leases.channels(), w.address()), w, MAX_BYTES_BESIDE_LEASES, loop));
  }

  private AppendLine apart(Member warden) {
    return apart.computeIfAbsent(warden, w -> new AppendLine(dialer(w), w, MAX_BYTES_APART, loop));
  }

  private Pipe.Dialer dialer(Member warden) {
    return behindProxy
        ? new GrpcPipe.To(proxied, warden.address())
        : new FramePipe.To(HostAndPort.fromString(warden.address()), tls, loop, ASIDE);
  }

  private Iterable<AppendLine> allLines() {
    return Iterables.concat(besideLeases.values(), apart.values());
  }

  private void heed(AppendReply reply) {
    if (reply.getCode() != Status.Code.OK.value()) {
      refused = true;
      throw Status.fromCodeValue(reply.getCode())
          .withDescription(reply.getProblem())
          .asRuntimeException();
    }
    long turn = System.nanoTime() + MILLISECONDS.toNanos(reply.getCountsPauseMillis());
    countsTurnNanos.accumulateAndGet(turn, (one, other) -> one - other > 0 ? one : other);
  }
}
