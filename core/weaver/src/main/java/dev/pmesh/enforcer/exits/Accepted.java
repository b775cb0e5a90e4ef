package dev.pmesh.enforcer.exits;

import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.sockets.Backlog;
import dev.pmesh.weaver.sockets.Outbound;
import dev.pmesh.weaver.sockets.Replies;
import dev.pmesh.weaver.sockets.Wire;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A socket that a server accepted. A thread that waits for its write sends what its zone holds, or
 * in no zone what it has held. One that does not wait may send what any request gave it.
 */
public final class Accepted implements Wire {
  private static final String CURE = "Serve with MeshFilter or MeshGrpc";
  private static final AtomicInteger FILTERS = new AtomicInteger();
  private static final Set<Integer> UNFILTERED = ConcurrentHashMap.newKeySet();
  private static final Set<Integer> WARNED = ConcurrentHashMap.newKeySet();

  private final int port;
  private final String exit;
  private final Outbound unwaited;
  private final Replies requests;
  private volatile boolean ofContainer;

  /** It stays, as a server that stops says goodbye after its filter has ended. */
  private volatile boolean hadFilter;

  public Accepted(int port) {
    this.port = port;
    this.exit = "port:" + port;
    this.unwaited = Outbound.ofServer(exit, CURE);
    this.requests = new Replies(List.of(exit), unwaited);
  }

  public static Accepted at(@Nullable SocketAddress local) {
    return new Accepted(local instanceof InetSocketAddress inet ? inet.getPort() : 0);
  }

  /**
   * For the servlet adapter: until the result is run, a filter checks the replies of this process's
   * servlet containers. Their handshakes come before any filter could name its connection.
   */
  public static Runnable filterServlets() {
    FILTERS.incrementAndGet();
    return FILTERS::decrementAndGet;
  }

  /** For the servlet adapter: a request on this port has reached a servlet past the filter. */
  public static void unfiltered(int port) {
    UNFILTERED.add(port);
  }

  @Override
  public @Nullable Runnable beforeWrite(Closeable socket, boolean blocking) throws SocketException {
    if (!blocking) {
      return isFiltered() ? null : beforeUnwaitedWrite(socket);
    }
    Zone zone = Backlog.writer(this, Logs.author());
    Gate gate = zone == null ? Exits.lastGate() : null;
    if (gate != null) {
      Exits.countPublic(gate, exit);
    }
    try {
      return zone == null ? null : Exits.begin(zone, exit, socket)::close;
    } catch (FlowException denied) {
      Exits.shut(socket);
      throw Sockets.withCause(
          new SocketException(
              "no adapter guards the replies of this server, and %s. %s, or %s"
                  .formatted(denied.getMessage(), CURE, Exits.listing(exit))),
          denied);
    }
  }

  @Override
  public void afterRead(Closeable socket, boolean blocking) throws SocketException {
    if (!isFiltered()) {
      requests.fromSocket(socket, blocking);
    }
  }

  /** Tomcat has accepted it. */
  public void belongsToContainer() {
    ofContainer = true;
  }

  private boolean isFiltered() {
    if (ofContainer && !hadFilter && FILTERS.get() > 0) {
      hadFilter = true;
    }
    return hadFilter && (UNFILTERED.isEmpty() || !UNFILTERED.contains(port));
  }

  private @Nullable Runnable beforeUnwaitedWrite(Closeable socket) throws SocketException {
    try {
      return unwaited.beforeWrite(socket, false);
    } catch (SocketException denied) {
      // Servers take this failure for a caller that has gone away, and say nothing.
      if (WARNED.add(port)) {
        try (Pass notice = Pass.withoutData()) {
          LoggerFactory.getLogger(Accepted.class)
              .warn("A reply was cut off: {}", denied.getMessage());
        }
      }
      throw denied;
    }
  }
}
