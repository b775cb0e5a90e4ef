package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Shows the agent the sockets of the clients behind a {@link MeshHttpClient}, which the JDK hides.
 * Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class ClientSockets implements Weaving {
  private static final ThreadLocal<Outlet> BUILDING = new ThreadLocal<>();

  private static final ThreadLocal<Duration> CONNECT_TIMEOUT = new ThreadLocal<>();

  /** By the client that does the work, which is not the one that a builder returns. */
  private static final Map<Object, Outlet> OUTLETS = new MapMaker().weakKeys().makeMap();

  /** Builds a client, each of whose sockets is added to the outlet. */
  static HttpClient build(HttpClient.Builder builder, Outlet outlet) {
    BUILDING.set(outlet);
    try {
      return builder.build();
    } finally {
      BUILDING.remove();
    }
  }

  /** Whether this client of the JDK's internals is behind a {@link MeshHttpClient}. */
  public static boolean isGuarded(Object client) {
    return OUTLETS.containsKey(client);
  }

  /** Ends {@link #connectingWithin}. */
  interface Limit extends AutoCloseable {
    @Override
    void close();
  }

  /**
   * Gives the requests that this thread starts a connect timeout. The JDK takes one only for a
   * whole client, which has threads and connections of its own.
   */
  static Limit connectingWithin(@Nullable Duration timeout) {
    if (timeout == null) {
      return () -> {};
    }
    CONNECT_TIMEOUT.set(timeout);
    return CONNECT_TIMEOUT::remove;
  }

  @Override
  public void declare(Weaver weaver) {
    weaver.advise("jdk.internal.net.http.HttpClientImpl", named("connectTimeout"), Timeout.class);
    weaver.advise("jdk.internal.net.http.HttpClientFacade", isConstructor(), NewClient.class);
    weaver.advise("jdk.internal.net.http.PlainHttpConnection", isConstructor(), NewSocket.class);
  }

  static final class NewClient {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) Object client) {
      Outlet outlet = BUILDING.get();
      if (outlet != null) {
        OUTLETS.put(client, outlet);
      }
    }
  }

  static final class NewSocket {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(1) Object client, @Advice.FieldValue("chan") Object socket) {
      Outlet outlet = OUTLETS.get(client);
      if (outlet != null) {
        outlet.addSocket(socket);
      }
    }
  }

  static final class Timeout {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned
    static Optional<Duration> exit(@Advice.Return Optional<Duration> clients) {
      Duration own = CONNECT_TIMEOUT.get();
      return own == null ? clients : Optional.of(own);
    }
  }
}
