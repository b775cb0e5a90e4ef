package dev.pmesh.weaver.sockets;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Policy;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Treatment;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.net.UnknownHostException;
import java.util.Locale;
import net.bytebuddy.asm.Advice;

/**
 * A host's name goes to the name servers before any connection is checked, and may be data. So code
 * that holds data may look up only a name that the policy has, unless it lists the resolver.
 */
@AutoService(Weaving.class)
public final class LookupWeaving implements Weaving {
  private static final String RESOLVER = "net:resolver";

  @Override
  public void declare(Weaver weaver) {
    weaver.advise("java.net.InetAddress", named("getAllByName0"), LookUp.class);
  }

  static final class LookUp {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) String host) throws UnknownHostException {
      Zone zone = Exits.unchecked();
      if (zone == null || host.equals("localhost")) {
        return;
      }
      Policy policy = zone.gate().lastPolicy();
      String anyPort = "net:" + host.toLowerCase(Locale.ROOT) + ":";
      if (policy.destinations(Kind.SINK).stream().anyMatch(entry -> entry.startsWith(anyPort))
          || !isForWovenCode()) {
        return;
      }
      try {
        // A name that only a prefix covers may be data, and goes to the servers of that entry.
        Exits.rest(zone, Exits.entry(policy, anyPort).orElse(RESOLVER)).close();
      } catch (FlowException denied) {
        throw Sockets.withCause(
            new UnknownHostException(
                "cannot look up %s: %s. List the host by its name, or %s"
                    .formatted(host, denied.getMessage(), Exits.listing(RESOLVER))),
            denied);
      }
    }

    /**
     * The adapters, and the clients under them, look up the mesh's own hosts. The JDK also confirms
     * each name that it has been given for an address.
     */
    private static boolean isForWovenCode() {
      return Callers.walk(
          frames ->
              frames
                  .takeWhile(frame -> !frame.getMethodName().equals("getHostFromNameService"))
                  .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                  .dropWhile(type -> type.getClassLoader() == null || type == LookUp.class)
                  .limit(1)
                  .anyMatch(type -> Treatment.of(type.getName()) == Treatment.WOVEN));
    }
  }
}
