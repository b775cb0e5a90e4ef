package dev.pmesh.weaver.caches;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.heap.DirectCall;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Keeps the labels of the attributes of Tomcat's servlet context, as of a cache's entries. */
@AutoService(Weaving.class)
public final class ServletContexts implements Weaving {
  private static final String CONTEXT = "org.apache.catalina.core.ApplicationContext";

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(CONTEXT, named("setAttribute"), Put.class);
    weaver.advise(CONTEXT, named("getAttribute"), Get.class);
    weaver.advise(CONTEXT, named("getAttributeNames"), Names.class);
  }

  /**
   * A framework that starts within the first request keeps its own parts here, for all requests.
   */
  static final class Put {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.FieldValue("attributes") Map<?, ?> attributes,
        @Advice.Argument(0) @Nullable String name,
        @Advice.Argument(1) @Nullable Object value) {
      if (DirectCall.isOf(CONTEXT)) {
        CacheAccess.write(attributes, name, value, false);
      } else {
        Ledger ledger = Ledger.find(attributes);
        if (ledger != null) {
          ledger.record(name, value, Label.PUBLIC, false);
        }
      }
    }
  }

  static final class Get {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.FieldValue("attributes") Map<?, ?> attributes,
        @Advice.Argument(0) @Nullable String name,
        @Advice.Return @Nullable Object value) {
      CacheAccess.readIfPresent(attributes, name, value);
    }
  }

  static final class Names {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("attributes") Map<?, ?> attributes) {
      if (DirectCall.isOf(CONTEXT)) {
        CacheAccess.readAll(attributes);
      }
    }
  }
}
