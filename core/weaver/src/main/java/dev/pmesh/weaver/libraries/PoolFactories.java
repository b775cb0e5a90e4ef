package dev.pmesh.weaver.libraries;

import static net.bytebuddy.matcher.ElementMatchers.isMethod;
import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.returns;

import com.google.auto.service.AutoService;
import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Treatment;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Map;
import net.bytebuddy.asm.Advice;

/**
 * Commons Pool has no barriers, which is right for a listed library's connections. But a pool whose
 * factory has them keeps the application's keys and objects, and so the labels of all who made any.
 */
@AutoService(Weaving.class)
public final class PoolFactories implements Weaving {
  private static final String LIBRARY = "org.apache.commons.pool2.";

  private static final Map<Object, Label> LABELS = new MapMaker().weakKeys().makeMap();

  @Override
  public void declare(Weaver weaver) {
    advise(weaver, "GenericObjectPool", "create");
    advise(weaver, "GenericKeyedObjectPool", "create|register");
    advise(weaver, "SoftReferenceObjectPool", "addObject|borrowObject");
  }

  private static void advise(Weaver weaver, String pool, String makers) {
    String type = LIBRARY + "impl." + pool;
    weaver.advise(type, isMethod().and(nameMatches(makers)), Make.class);
    weaver.advise(type, isMethod().and(isPublic()).and(not(returns(void.class))), Ask.class);
  }

  static final class Make {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.This Object pool, @Advice.FieldValue("factory") Object factory) {
      String maker = factory.getClass().getName();
      // The library's own factories only wrap another.
      if (maker.startsWith(LIBRARY) || Treatment.of(maker) == Treatment.WOVEN) {
        Label made = Custody.ofResults();
        if (!Label.PUBLIC.covers(made)) {
          LABELS.merge(pool, made, Label::join);
        }
      }
    }
  }

  static final class Ask {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.This Object pool) {
      Label kept = LABELS.get(pool);
      if (kept != null) {
        Custody.gainOrKeep(kept, "a pool whose factory has made an object under that label");
      }
    }
  }
}
