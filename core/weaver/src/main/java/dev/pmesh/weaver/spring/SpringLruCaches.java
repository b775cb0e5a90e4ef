package dev.pmesh.weaver.spring;

import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.weaver.caches.CacheAccess;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the labels of the entries of a {@code ConcurrentLruCache}. Spring's own hold parsed forms
 * of their keys, such as media types, which tell a caller nothing that it did not bring.
 */
@AutoService(Weaving.class)
public final class SpringLruCaches implements Weaving {
  private static final String CACHE = "org.springframework.util.ConcurrentLruCache";

  @Override
  public void declare(Weaver weaver) {
    weaver.advise(CACHE, named("get"), Load.class);
    weaver.advise(CACHE, named("get"), Get.class);
    weaver.advise(CACHE, named("contains"), Contains.class);
    // Before Spring 6 there is no such method.
    weaver.adviseIfPresent(CACHE, named("put"), Put.class);
  }

  private static boolean isSprings(Object generator) {
    return generator.getClass().getName().startsWith("org.springframework.");
  }

  static final class Load extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.FieldValue("generator") Object generator) {
      return isSprings(generator) ? null : CacheAccess.scopeForLoader();
    }
  }

  static final class Put {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.FieldValue("cache") Map<?, ?> cache,
        @Advice.FieldValue("generator") Object generator,
        @Advice.Argument(0) Object key,
        @Advice.Argument(1) Object value) {
      if (!isSprings(generator)) {
        CacheAccess.write(cache, key, value, true);
      }
    }
  }

  static final class Get {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.FieldValue("cache") Object cache,
        @Advice.Argument(0) Object key,
        @Advice.Return @Nullable Object value) {
      CacheAccess.readIfPresent(cache, key, value);
    }
  }

  static final class Contains {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.FieldValue("cache") Object cache,
        @Advice.Argument(0) Object key,
        @Advice.Return boolean present) {
      if (present) {
        CacheAccess.read(cache, key, null);
      }
    }
  }
}
