package dev.pmesh.enforcer.exits;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.weaver.runtime.Internals;
import dev.pmesh.weaver.sockets.Outbound;
import dev.pmesh.weaver.sockets.Wire;
import java.io.IOException;
import java.net.ConnectException;
import java.net.SocketAddress;
import java.net.SocketImpl;
import java.nio.channels.SocketChannel;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells the mesh's own sockets from those that no adapter guards. */
public final class Sockets {
  private static final Map<Object, Wire> WIRES = new MapMaker().weakKeys().makeMap();
  private static final ThreadLocal<Boolean> OPENING_OWN = ThreadLocal.withInitial(() -> false);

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
    WIRES.put(socket, wire);
  }

  /** Gives the wire that the socket has from now on. */
  public static Wire knowIfNew(Object socket, Wire wire) {
    return requireNonNullElse(WIRES.putIfAbsent(socket, wire), wire);
  }

  public static @Nullable Wire known(Object socket) {
    return WIRES.get(socket);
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
