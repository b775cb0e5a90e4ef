package dev.pmesh.spring;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.http.clients.StockClients;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.net.URI;
import java.util.function.Function;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Hands over the calls of a {@code WebClient} that was made past Boot, on Reactor Netty. Public
 * only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class WebClientHook implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    weaver.advise(
        "org.springframework.http.client.reactive.ReactorClientHttpConnector",
        named("connect"),
        Connect.class);
  }

  static final class Connect {
    @Advice.OnMethodEnter(inline = false, skipOn = Advice.OnNonDefaultValue.class)
    static @Nullable Object enter(
        @Advice.FieldValue("httpClient") @Nullable Object netty,
        @Advice.Argument(0) Object method,
        @Advice.Argument(1) URI uri,
        @Advice.Argument(2) Function<?, ?> writer) {
      return StockClients.clientFor(uri) == null
          ? null
          : NettyBinding.connect(netty, method, uri, writer);
    }

    @Advice.OnMethodExit(inline = false)
    @Advice.AssignReturned.ToReturned(typing = DYNAMIC)
    static Object exit(@Advice.Enter @Nullable Object guarded, @Advice.Return Object own) {
      return guarded != null ? guarded : own;
    }
  }
}
