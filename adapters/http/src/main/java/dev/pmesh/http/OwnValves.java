package dev.pmesh.http;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import jakarta.servlet.ServletException;
import java.io.IOException;
import net.bytebuddy.asm.Advice;
import org.apache.catalina.Container;
import org.apache.catalina.Engine;
import org.apache.catalina.Valve;
import org.apache.catalina.connector.Request;
import org.apache.catalina.connector.Response;
import org.apache.catalina.valves.ValveBase;
import org.jspecify.annotations.Nullable;

/**
 * Tomcat's valves see a request before any filter does. Where one of them is not Tomcat's own, the
 * request is checked first. They then run in its zone, or not at all if it is denied. Public only
 * so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class OwnValves implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    if (Filters.canGuardTomcat()) {
      weaver.advise("org.apache.catalina.core.StandardPipeline", named("getFirst"), First.class);
    }
  }

  static final class First {
    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned(typing = DYNAMIC)
    static @Nullable Object exit(
        @Advice.FieldValue("container") @Nullable Object container,
        @Advice.Return @Nullable Object first) {
      return Filters.any() ? Front.before(container, first) : first;
    }
  }

  /** It is in no pipeline, so a valve that is added later cannot come before it. */
  private static final class Front extends ValveBase {
    private Front(Valve first) {
      super(true);
      setNext(first);
    }

    static @Nullable Object before(@Nullable Object container, @Nullable Object first) {
      return container instanceof Engine && first instanceof Valve valve ? new Front(valve) : first;
    }

    @Override
    public void invoke(Request request, Response response) throws IOException, ServletException {
      if (Rejections.answer(request, response)) {
        return;
      }
      MeshFilter filter = request.getContext() == null ? null : Filters.of(request.getContext());
      if (filter == null || !meetsOwnValve(request)) {
        getNext().invoke(request, response);
        return;
      }
      MeshFilter.Admission admission = filter.admitOrAnswer(request, response);
      if (admission != null) {
        ValveAnswers.Answer.expect(request, admission);
        try (Scope scope = admission.zone().bind()) {
          getNext().invoke(request, response);
        } finally {
          if (Reply.to(request) == null && !request.isAsync()) {
            admission.zone().end();
          }
        }
      }
    }

    private static boolean meetsOwnValve(Request request) {
      Container last = request.getWrapper() == null ? request.getContext() : request.getWrapper();
      for (Container at = last; at != null; at = at.getParent()) {
        for (Valve valve : at.getPipeline().getValves()) {
          if (!valve.getClass().getName().startsWith("org.apache.catalina.")) {
            return true;
          }
        }
      }
      return false;
    }
  }
}
