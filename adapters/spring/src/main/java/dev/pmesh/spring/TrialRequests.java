package dev.pmesh.spring;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Trial;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.function.Supplier;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpMessage;
import org.springframework.http.HttpRequest;
import org.springframework.http.client.ClientHttpRequestInitializer;

/**
 * Watches the requests of a trial's {@code RestClient} and {@code RestTemplate}. With an
 * interceptor, Spring would hold each body in memory. Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class TrialRequests implements Weaving {
  private static volatile boolean anyIsWatched;

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(
        "org.springframework.http.client.AbstractClientHttpRequest",
        named("execute"),
        Execute.class);
  }

  static final class Execute {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object request) {
      return anyIsWatched ? Binding.begin(request) : null;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object begun, @Advice.Return @Nullable Object reply) {
      if (begun != null) {
        ((Binding) begun).end(reply);
      }
    }
  }

  /**
   * A request that is under way. Apart, as Spring's web module may be absent.
   *
   * @param socket the client's socket is no exit of its own
   */
  record Binding(TrialCalls calls, Zone zone, HttpRequest request, Pass socket) {
    static ClientHttpRequestInitializer watcher(Supplier<TrialCalls> calls) {
      anyIsWatched = true;
      return request -> request.getAttributes().put(Binding.class.getName(), calls.get());
    }

    /** It takes the mark away, which interceptors would copy to the request that they make. */
    static @Nullable Binding begin(Object sent) {
      Zone zone = Zone.find().orElse(null);
      if (zone != null
          && sent instanceof HttpRequest request
          && request.getAttributes().remove(Binding.class.getName()) instanceof TrialCalls calls) {
        calls.begin(zone, request.getURI(), request.getHeaders());
        return new Binding(calls, zone, request, Pass.withoutData());
      }
      return null;
    }

    void end(@Nullable Object reply) {
      socket.close();
      String hint =
          reply instanceof HttpMessage answered
              ? answered.getHeaders().getFirst(Trial.HEADER)
              : null;
      calls.end(zone, request.getURI(), hint);
    }
  }
}
