package dev.pmesh.http;

import static net.bytebuddy.implementation.bytecode.assign.Assigner.Typing.DYNAMIC;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the text of what Tomcat logs while it handles a request outside that request's zone. It
 * quotes URLs, headers and cookies there, whose label nobody has read. Public only so that the
 * agent can create it.
 */
@AutoService(Weaving.class)
public final class TomcatMessages implements Weaving {
  private static final String NOTICE =
      "(message withheld) [it may quote a request, outside the reach of MeshFilter]";
  private static final List<String> LEVELS =
      List.of("trace", "debug", "info", "warn", "error", "fatal");
  private static final List<String> CONNECTIONS =
      List.of(
          "org.apache.coyote.AbstractProtocol$ConnectionHandler",
          "org.apache.coyote.http2.StreamProcessor");

  @Override
  public void declare(Weaver weaver) {
    if (!Filters.canGuardTomcat()) {
      return;
    }
    // Tomcat takes whichever implementation the class path offers.
    Kind logs =
        new Kind(List.of("juli.logging.Log", "juli/logging/Log"), name -> false, LEVELS::contains);
    var writes = namedOneOf(LEVELS.toArray(String[]::new));
    weaver.advise(logs, writes.and(takesArguments(Object.class)), Message.class);
    weaver.advise(logs, writes.and(takesArguments(Object.class, Throwable.class)), Failure.class);
  }

  static final class Message {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static @Nullable Object enter(@Advice.Argument(0) @Nullable Object message) {
      return mayQuote() ? NOTICE : message;
    }
  }

  static final class Failure {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments({
      @ToArgument(value = 0, index = 0, typing = DYNAMIC),
      @ToArgument(value = 1, index = 1, typing = DYNAMIC)
    })
    static @Nullable Object[] enter(
        @Advice.Argument(0) @Nullable Object message,
        @Advice.Argument(1) @Nullable Throwable failure) {
      if (!mayQuote()) {
        return new @Nullable Object[] {message, failure};
      }
      return failure instanceof MeshFilter.CutShort
          ? new @Nullable Object[] {failure.getMessage(), failure}
          : new @Nullable Object[] {NOTICE, failure == null ? null : withoutMessages(failure)};
    }
  }

  private static boolean mayQuote() {
    return Filters.any() && Zone.find().isEmpty() && hasRequest();
  }

  /** A servlet that starts within its first request is given nothing of that. */
  private static boolean hasRequest() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames
                    .takeWhile(
                        frame ->
                            !(frame
                                    .getClassName()
                                    .equals("org.apache.catalina.core.StandardWrapper")
                                && frame.getMethodName().equals("allocate")))
                    .anyMatch(frame -> CONNECTIONS.contains(frame.getClassName())));
  }

  private static @Nullable Throwable withoutMessages(Throwable failure) {
    Throwable copy = null;
    for (Throwable link : Lists.reverse(Throwables.getCausalChain(failure))) {
      copy = new Throwable(link.getClass().getName(), copy);
      copy.setStackTrace(link.getStackTrace());
    }
    return copy;
  }
}
