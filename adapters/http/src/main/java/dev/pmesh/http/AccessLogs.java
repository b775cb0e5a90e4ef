package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Logs;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.CharArrayWriter;
import java.time.Instant;
import net.bytebuddy.asm.Advice;
import org.apache.catalina.connector.Request;
import org.apache.catalina.valves.AccessLogValve;
import org.jspecify.annotations.Nullable;

/**
 * Makes Tomcat's access log part of the service's log. Tomcat writes it after the filter has
 * returned, with the request's URL, headers and attributes. A request that the filter did not admit
 * has no label, so only its status is logged. Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class AccessLogs implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    String valves = "org.apache.catalina.valves.";
    weaver.advise(valves + "AccessLogValve", named("log").and(takesArguments(1)), Line.class);
    if (Filters.canGuardTomcat()) {
      weaver.advise("org.apache.catalina.core.AccessLogAdapter", named("log"), InZone.class);
    }
  }

  static final class InZone {
    @Advice.OnMethodEnter(inline = false, skipOn = Boolean.class)
    static @Nullable Object enter(
        @Advice.FieldValue("logs") Object[] valves, @Advice.Argument(0) Object request) {
      return Valve.enter(valves, request);
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object entered) {
      if (entered instanceof Scope scope) {
        scope.close();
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
    /** Gives the request's scope, or true if its line must not be written. */
    static @Nullable Object enter(Object[] valves, Object anyRequest) {
      Request request = (Request) anyRequest;
      Reply reply = Reply.to(request);
      if (reply != null) {
        return reply.zone().bind();
      }
      if (!Filters.guardServerOf(request)) {
        return null;
      }
      for (Object anyValve : valves) {
        if (anyValve instanceof AccessLogValve valve
            && valve.getState().isAvailable()
            && valve.getEnabled()) {
          String notice =
              "(message withheld) [%s, status %d, a request that MeshFilter did not admit]"
                  .formatted(Instant.now(), request.getResponse().getStatus());
          valve.log(new CharArrayWriter().append(notice));
        }
      }
      return true;
    }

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
