package dev.pmesh.jdbc;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Properties;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Lets the PostgreSQL driver connect for this adapter, and with the mesh's own TLS, which reaches
 * only servers that answer only adapters. Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class DriverSockets implements Weaving {
  /** A property of the connection, since the driver may open it on a thread of its own. */
  private static final String FOR_ADAPTER = "pmeshOpenedByAdapter";

  @Override
  public void declare(Weaver weaver) {
    weaver.advise("org.postgresql.Driver", named("connect"), Request.class);
    weaver.advise(
        "org.postgresql.core.v3.ConnectionFactoryImpl", named("openConnectionImpl"), Open.class);
    weaver.advise("org.postgresql.core.QueryExecutorBase", named("sendQueryCancel"), Cancel.class);
  }

  static final class Request {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@Advice.AssignReturned.ToArguments.ToArgument(1))
    static @Nullable Properties enter(@Advice.Argument(1) @Nullable Properties given) {
      if (!StackWalker.getInstance().walk(frames -> frames.anyMatch(Request::isOfAdapter))) {
        return given;
      }
      Properties marked = new Properties(given);
      marked.setProperty(FOR_ADAPTER, "true");
      return marked;
    }

    private static boolean isOfAdapter(StackWalker.StackFrame frame) {
      return frame.getClassName().equals(GuardedDataSource.class.getName())
          || frame.getClassName().startsWith(OperatorSessions.class.getName())
          || frame
              .getClassName()
              .startsWith(DriverSockets.class.getPackageName() + ".internal.store.");
    }
  }

  static final class Open {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.Argument(1) Properties settings) {
      boolean own =
          settings.getProperty(FOR_ADAPTER) != null
              || settings.getProperty("sslfactory", "").startsWith("dev.pmesh.");
      return own ? Sockets.ownUntilRun() : null;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object done) {
      Sockets.finish(done);
    }
  }

  /** A cancellation sends only a key, to a server that the driver is connected to already. */
  static final class Cancel {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      return Sockets.ownUntilRun();
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter Object done) {
      Sockets.finish(done);
    }
  }
}
