package dev.pmesh.weaver.coroutines;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Runs each coroutine under the custody of the code that launched it, whatever dispatches it. */
@AutoService(Weaving.class)
public final class Coroutines implements Weaving {
  static final String KOTLINX = "kotlinx.coroutines.";

  private static final Map<Object, Errand> AWAITED_JOBS = new MapMaker().weakKeys().makeMap();

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(KOTLINX + "AbstractCoroutine", isConstructor(), Launch.class);
    weaver.advise(KOTLINX + "AbstractCoroutine", named("onCompletionInternal"), End.class);
    weaver.advise(KOTLINX + "internal.ScopeCoroutine", isConstructor(), Nest.class);
    weaver.advise(
        "kotlin.coroutines.jvm.internal.BaseContinuationImpl", named("resumeWith"), Resume.class);
  }

  static final class Launch {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object job) {
      Custody custody = Custody.current();
      new Coroutine(custody).runs(job);
      Errand errand = custody.forTask(job).errand();
      if (errand != null) {
        AWAITED_JOBS.put(job, errand);
      }
    }
  }

  static final class End {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.This Object job) {
      Errand.end(AWAITED_JOBS.get(job));
    }
  }

  /** The block of {@code withContext} or the like is a part of the coroutine that waits for it. */
  static final class Nest {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object job, @Advice.FieldValue("uCont") Object waiter) {
      Coroutine outer = Coroutine.of(waiter);
      if (outer != null) {
        outer.runs(job);
      }
    }
  }

  static final class Resume {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Runnable enter(@Advice.This Object frame) {
      Coroutine coroutine = Coroutine.of(frame);
      return coroutine == null ? null : coroutine.resume();
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Runnable unmount) {
      if (unmount != null) {
        unmount.run();
      }
    }
  }
}
