package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Logs;
import dev.pmesh.enforcer.internal.weave.Weaver;
import dev.pmesh.enforcer.internal.weave.Weaving;
import jakarta.servlet.ServletRequest;
import java.io.CharArrayWriter;
import net.bytebuddy.asm.Advice;
import org.apache.catalina.valves.AccessLogValve;
import org.jspecify.annotations.Nullable;

/**
 * Makes Tomcat's access log part of the service's log. Tomcat writes it after the filter has
 * returned, with the request's URL, headers and attributes. Public only so that the agent can
 * create it.
 */
@AutoService(Weaving.class)
public final class AccessLogs implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    String valves = "org.apache.catalina.valves.";
    weaver.advise(
        valves + "AbstractAccessLogValve", named("log").and(takesArguments(3)), InZone.class);
    weaver.advise(valves + "AccessLogValve", named("log").and(takesArguments(1)), Line.class);
  }

  static final class InZone {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.Argument(0) Object request) {
      return request instanceof ServletRequest served
              && served.getAttribute(Reply.class.getName()) instanceof Reply reply
          ? reply.zone().bind()
          : null;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object scope) {
      if (scope != null) {
        ((Scope) scope).close();
      }
    }
  }

  static final class Line {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(@Advice.This Object anyValve, @Advice.Argument(0) CharArrayWriter line) {
      return Valve.divert(anyValve, line);
    }
  }

  /** Apart from the advice, whose methods the agent reads also where there is no Tomcat. */
  private static final class Valve {
    static boolean divert(Object anyValve, CharArrayWriter line) {
      AccessLogValve valve = (AccessLogValve) anyValve;
      return Logs.divertLine(
          () -> {
            valve.log(line);
            valve.backgroundProcess(); // Flushes, as the line must not wait in a buffer.
          },
          notice -> valve.log(new CharArrayWriter().append(notice)));
    }
  }
}
