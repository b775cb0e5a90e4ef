package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import jakarta.servlet.ServletRequestListener;
import jakarta.servlet.http.HttpServletRequest;
import java.util.Arrays;
import net.bytebuddy.asm.Advice;
import org.apache.catalina.Context;
import org.jspecify.annotations.Nullable;

/**
 * Runs request listeners, which Tomcat calls before and after the filter, in the request's zone.
 * They do not hear of a request that is denied. Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class RequestListeners implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    if (!Filters.canGuardTomcat()) {
      return;
    }
    weaver.advise(
        "org.apache.catalina.core.StandardContext",
        namedOneOf("fireRequestInitEvent", "fireRequestDestroyEvent"),
        Fire.class);
  }

  static final class Fire {
    @Advice.OnMethodEnter(inline = false, skipOn = Boolean.class)
    static @Nullable Object enter(@Advice.This Object context, @Advice.Argument(0) Object request) {
      return Listeners.enter(context, request);
    }

    /** Says whether the request goes on. One that is denied does, to get the filter's answer. */
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    @Advice.AssignReturned.AsScalar(skipOnDefaultValue = false)
    @Advice.AssignReturned.ToReturned
    static boolean exit(@Advice.Enter @Nullable Object entered, @Advice.Return boolean goesOn) {
      if (entered instanceof Scope scope) {
        scope.close();
      }
      return goesOn || entered instanceof Boolean;
    }
  }

  /** Apart from the advice, whose methods the agent reads also where there is no Tomcat. */
  private static final class Listeners {
    /** Gives the request's scope, or true if the listeners must not run. */
    static @Nullable Object enter(Object context, Object request) {
      MeshFilter filter = Filters.of(context);
      if (filter == null
          || Arrays.stream(((Context) context).getApplicationEventListeners())
              .noneMatch(ServletRequestListener.class::isInstance)) {
        return null;
      }
      MeshFilter.Admission admission = filter.admit((HttpServletRequest) request);
      if (admission == null) {
        return null;
      }
      return admission.denial() == null ? admission.zone().bind() : true;
    }
  }
}
