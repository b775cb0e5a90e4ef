package dev.pmesh.weaver.reactive;

import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.not;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.internal.carry.Running;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * An actor or an event bus hands its messages on from threads and queues of its own. So, like a
 * sink, it takes labelled data only if that is sealed.
 */
@AutoService(Weaving.class)
public final class Mailboxes implements Weaving {
  private static final Set<String> SENDS = Set.of("tell", "send", "publish", "request");

  @Override
  public void declare(Weaver weaver) {
    Kind kind =
        new Kind(
            List.of("ActorRef", "ActorRefImpl", "EventBus", "EventBusImpl"),
            Author::isOursOrPlumbing,
            SENDS::contains);
    weaver.advise(
        kind, not(isStatic()).and(method -> SENDS.contains(method.getName())), Send.class);
  }

  static final class Send {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Object mailbox, @Advice.AllArguments @Nullable Object[] arguments) {
      if (!Label.PUBLIC.covers(Mark.labelToGive())
          && Arrays.stream(arguments).noneMatch(Sealed.class::isInstance)
          && Author.of(mailbox.getClass()) == Author.LIBRARY
          && Callers.isApplicationCalling(mailbox)
          && !Running.excuses("an actor or event bus", "a message would lose its label")) {
        throw new RefusedException(
            RefusedException.Reason.UNTRACEABLE,
            "an actor or event bus would hand this message on without its label. Send"
                + " Sealed.of(message), and open it in the receiver's zone");
      }
    }
  }
}
