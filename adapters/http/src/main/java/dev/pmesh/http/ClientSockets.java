package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.net.http.HttpClient;
import java.util.Map;
import net.bytebuddy.asm.Advice;

/**
 * Shows the agent the sockets of the clients behind a {@link MeshHttpClient}, which the JDK hides.
 * Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class ClientSockets implements Weaving {
  private static final ThreadLocal<Outlet> BUILDING = new ThreadLocal<>();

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

  @Override
  public void declare(Weaver weaver) {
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
}
