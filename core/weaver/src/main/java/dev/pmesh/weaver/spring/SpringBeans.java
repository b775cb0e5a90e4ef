package dev.pmesh.weaver.spring;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;

import com.google.auto.service.AutoService;
import dev.pmesh.weaver.heap.Making;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.reflect.Method;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Gives a bean the label of what was read to make it, and the next bean none of that. */
@AutoService(Weaving.class)
public final class SpringBeans implements Weaving {
  private static final String SUPPORT = "org.springframework.beans.factory.support.";

  @Override
  public void declare(Weaver weaver) {
    String factory = SUPPORT + "AbstractAutowireCapableBeanFactory";
    weaver.advise(factory, named("doCreateBean"), Create.class);
    weaver.adviseIfPresent(factory, named("obtainInstanceFromSupplier"), Supply.class);
    weaver.advise(
        SUPPORT + "FactoryBeanRegistrySupport", named("doGetObjectFromFactoryBean"), Supply.class);
    // The other forms call a constructor, by reflection.
    weaver.advise(
        SUPPORT + "SimpleInstantiationStrategy",
        named("instantiate").and(takesArgument(4, Method.class)),
        Supply.class);
  }

  static final class Create {
    @Advice.OnMethodEnter(inline = false)
    static Runnable enter() {
      return new Making();
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter Runnable making) {
      making.run();
    }
  }

  static final class Supply {
    @Advice.OnMethodEnter(inline = false)
    static Runnable enter() {
      return new Making();
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.Enter Runnable making,
        @Advice.AllArguments Object[] arguments,
        @Advice.Return @Nullable Object bean) {
      try {
        ((Making) making)
            .made(bean, arguments[arguments.length - 1] instanceof Object[] given ? given : null);
      } finally {
        making.run();
      }
    }
  }
}
