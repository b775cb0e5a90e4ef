package dev.pmesh.weaver.spring;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * A {@code Flux} that Spring MVC streams. Spring stores each signal, and a task of its own writes
 * that to an emitter and asks for the next. The emitter has the label of all who signalled.
 */
@AutoService(Weaving.class)
public final class StreamedResults implements Weaving {
  private static final String MVC = "org.springframework.web.servlet.mvc.method.annotation.";

  /** To ask one of these for more can run the operators of other requests. */
  private static final List<String> SHARED =
      List.of(
          "reactor.core.publisher.FluxPublish$PubSubInner",
          "reactor.core.publisher.FluxReplay$ReplayInner",
          "io.reactivex.rxjava3.internal.operators.flowable.FlowablePublish$InnerSubscription",
          "io.reactivex.rxjava3.internal.operators.flowable.FlowableReplay$InnerSubscription",
          "io.reactivex.rxjava3.processors.MulticastProcessor$MulticastSubscription");

  /** The request that each emitter answers. */
  private static final Map<Object, Custody> REQUESTS = new MapMaker().weakKeys().makeMap();

  private static final ThreadLocal<@Nullable Scope> ASKING = new ThreadLocal<>();

  @Override
  public void declare(Weaver weaver) {
    String subscriber = MVC + "ReactiveTypeHandler$AbstractEmitterSubscriber";
    weaver.advise(subscriber, named("connect"), Connect.class);
    weaver.advise(subscriber, namedOneOf("onNext", "onError", "onComplete"), Signal.class);
    weaver.advise(subscriber, named("run"), Run.class);
    weaver.advise(
        MVC + "ResponseBodyEmitter",
        namedOneOf("send", "complete", "completeWithError"),
        Write.class);
    for (String shared : SHARED) {
      weaver.advise(shared, namedOneOf("request", "cancel"), AskShared.class);
    }
  }

  static final class Connect {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("emitter") Object emitter) {
      Custody request = Custody.current();
      if (request.hasZone()) {
        REQUESTS.put(emitter, request);
      }
    }
  }

  static final class Signal {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("emitter") Object emitter) {
      SpringResults.Give.enter(emitter);
    }
  }

  /** The stream's operators run on this thread when it asks for more, and may read or send. */
  static final class Run {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.FieldValue("emitter") Object emitter,
        @Advice.FieldValue("subscription") @Nullable Object subscription) {
      if (ASKING.get() != null
          || subscription == null
          || !subscription.getClass().getName().startsWith("reactor.")) {
        return null;
      }
      ASKING.set(inRequestOf(emitter, Tenure.TASK));
      return ASKING.get();
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object scope) {
      if (scope != null) {
        ASKING.remove();
        OpensScope.exit(scope);
      }
    }
  }

  static final class AskShared extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter() {
      return ASKING.get() == null ? null : Custody.current().withoutZone().resume(Tenure.TASK);
    }
  }

  static final class Write extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object emitter) {
      return inRequestOf(emitter, Tenure.CALLBACK);
    }
  }

  private static @Nullable Scope inRequestOf(Object emitter, Tenure tenure) {
    Custody request = REQUESTS.get(emitter);
    if (request == null) {
      return null;
    }
    SpringResults.Give.enter(emitter);
    Scope scope = request.resume(tenure);
    Mark.takeOnThread(emitter, "a streamed result");
    return scope;
  }
}
