package dev.pmesh.grpc;

import static net.bytebuddy.matcher.ElementMatchers.isBridge;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.exits.Literals;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Keeps data out of the text that a channel sends with every request's calls, and out of binary
 * logs. Public only so that the agent can create it.
 */
@AutoService(Weaving.class)
public final class ChannelSettings implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    weaver.advise(
        "io.grpc.ForwardingChannelBuilder2",
        namedOneOf("userAgent", "overrideAuthority").and(not(isBridge())),
        SetText.class);
    for (String builder : List.of("ForwardingChannelBuilder2", "ForwardingServerBuilder")) {
      weaver.advise(
          "io.grpc." + builder,
          namedOneOf("setBinaryLog").and(not(isBridge())),
          SetBinaryLog.class);
    }
  }

  static final class SetBinaryLog {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) @Nullable Object log) {
      if (log != null) {
        throw new RefusedException(
            RefusedException.Reason.UNTRACEABLE,
            "a binary log is given every message with no label. Log from an interceptor instead");
      }
    }
  }

  static final class SetText {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) @Nullable String text) {
      if (text != null
          && !Label.PUBLIC.covers(Custody.ofResults())
          && !Literals.areOfCallers(List.of(text))) {
        throw new RefusedException(
            RefusedException.Reason.UNTRACEABLE,
            "a channel sends its user agent and authority with every request's calls. Give a string"
                + " literal, or build the channel at start, outside any request");
      }
    }
  }
}
