package dev.pmesh.http;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.exits.Accepted;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import jakarta.servlet.ServletRequest;
import net.bytebuddy.asm.Advice;

/**
 * Finds the ports whose requests do not pass a {@link MeshFilter}, in a process that has one for
 * others. Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class UnfilteredServlets implements Weaving {
  /** The attribute of a request whose whole reply another filter of the mesh's checks. */
  public static final String CHECKED = UnfilteredServlets.class.getName() + ".checked";

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(
        "jakarta.servlet.http.HttpServlet", named("service").and(isPublic()), Serve.class);
  }

  static final class Serve {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) Object request) {
      if (request instanceof ServletRequest served
          && Reply.to(served) == null
          && served.getAttribute(CHECKED) == null) {
        Accepted.unfiltered(served.getLocalPort());
      }
    }
  }
}
