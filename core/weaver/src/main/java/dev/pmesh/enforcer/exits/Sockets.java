package dev.pmesh.enforcer.exits;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.weaver.runtime.Internals;
import dev.pmesh.weaver.sockets.Outbound;
import dev.pmesh.weaver.sockets.Wire;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.net.ConnectException;
import java.net.SocketAddress;
import java.net.SocketImpl;
import java.nio.channels.SocketChannel;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells the mesh's own sockets from those that no adapter guards. */
public final class Sockets {
  private static final Map<Object, Known> WIRES = new MapMaker().weakKeys().makeMap();

  /** Each read and write asks, and the weak map is seven loads deep. */
  private static final @Nullable Known[] RECENT = new Known[1024];

  private static final ThreadLocal<Boolean> OPENING_OWN = ThreadLocal.withInitial(() -> false);

  private static final class Known extends WeakReference<Object> {
    volatile Wire wire;

    Known(Object socket, Wire wire) {
      super(socket);
      this.wire = wire;
    }
  }

  private Sockets() {}

  /**
   * Says that an adapter checks all that goes over this socket channel. Call before it connects.
   */
  public static void own(Object channel) {
    know(channel, Wire.OWN);
  }

  /**
   * As {@link #own}, for each socket that this thread connects until it runs the result. For an
   * adapter whose library does not show its sockets.
   */
  public static Runnable ownUntilRun() {
    Boolean before = OPENING_OWN.get();
    OPENING_OWN.set(true);
    return () -> OPENING_OWN.set(before);
  }

  /** Runs the task, if any, that advice returned on entry. It can pass only as an object. */
  public static void finish(@Nullable Object task) {
    if (task != null) {
      ((Runnable) task).run();
    }
  }

  public static void know(Object socket, Wire wire) {
    entry(socket, wire).wire = wire;
  }

  /** Gives the wire that the socket has from now on. */
  public static Wire knowIfNew(Object socket, Wire wire) {
    return entry(socket, wire).wire;
  }

  private static Known entry(Object socket, Wire ifNew) {
    return WIRES.computeIfAbsent(socket, same -> new Known(socket, ifNew));
  }

  public static @Nullable Wire known(Object socket) {
    int slot = System.identityHashCode(socket) % RECENT.length;
    Known known = RECENT[slot];
    if (known == null || known.get() != socket) {
      known = WIRES.get(socket);
      RECENT[slot] = known;
    }
    return known == null ? null : known.wire;
  }

  public static Wire wireOf(SocketImpl socket) {
    Wire wire = known(socket);
    return wire != null ? wire : early(socket, Internals.peer(socket));
  }

  public static Wire wireOf(SocketChannel channel) throws IOException {
    Wire wire = known(channel);
    return wire != null ? wire : early(channel, channel.getRemoteAddress());
  }

  public static void beforeConnect(Object socket, @Nullable SocketAddress to, boolean blocking)
      throws ConnectException {
    Wire known = known(socket);
    if (to == null || (known != null && !(known instanceof Outbound))) {
      return;
    }
    if (OPENING_OWN.get()) {
      own(socket);
    } else if (!Exits.gates().isEmpty() || Exits.holder() != null) {
      Outbound outbound = new Outbound(to, true);
      outbound.beforeConnect(blocking);
      know(socket, outbound);
    }
  }

  /** The wire of a socket that connected while nothing guarded the process. */
  public static Wire early(Object socket, @Nullable SocketAddress to) {
    if (to == null) {
      return Wire.OWN; // It is not connected, so the write will fail.
    }
    return knowIfNew(socket, new Outbound(to, false));
  }

  public static <E extends IOException> E withCause(E failure, FlowException cause) {
    failure.initCause(cause);
    return failure;
  }
}
