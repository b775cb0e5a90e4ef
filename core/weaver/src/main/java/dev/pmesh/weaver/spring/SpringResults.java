package dev.pmesh.weaver.spring;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.invoke.MethodHandle;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Spring MVC's deferred results and emitters. What they are given before Spring has attached its
 * handler waits in them, and the thread of the waiting request sends it.
 */
@AutoService(Weaving.class)
public final class SpringResults implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    String deferred = "org.springframework.web.context.request.async.DeferredResult";
    weaver.advise(deferred, named("setResultInternal"), Give.class);
    weaver.intercept(deferred, namedOneOf("setResultHandler", "getResult"), "result", Take.class);
    String emitter = "org.springframework.web.servlet.mvc.method.annotation.ResponseBodyEmitter";
    weaver.advise(emitter, namedOneOf("send", "complete", "completeWithError"), Give.class);
    weaver.intercept(emitter, named("initialize"), "earlySendAttempts", Take.class);
  }

  static final class Give {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object holder) {
      Mark.give(holder);
      if (Zone.find().isEmpty()) {
        Mark.of(holder).join(Custody.ofPast());
      }
    }
  }

  /** At the read itself: on entry, the value might still be to come. */
  static final class Take {
    static @Nullable Object intercept(Object holder, Object self, MethodHandle field)
        throws Throwable {
      Object value = field.invoke(holder);
      Mark.takeOnThread(holder, "an asynchronous result");
      return value;
    }
  }
}
