package dev.pmesh.weaver.spring;

import static net.bytebuddy.matcher.ElementMatchers.isMethod;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.not;

import com.google.auto.service.AutoService;
import com.google.common.collect.ForwardingConcurrentMap;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.weaver.caches.CacheAccess;
import dev.pmesh.weaver.caches.Ledger;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.invoke.MethodHandle;
import java.util.Set;
import java.util.concurrent.ConcurrentMap;
import java.util.function.Function;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Keeps the labels of what Spring's caches hold, and so of {@code @Cacheable} results. */
@AutoService(Weaving.class)
public final class SpringCaches implements Weaving {
  private static final String SIMPLE = "org.springframework.cache.concurrent.ConcurrentMapCache";
  private static final String ANY = "org.springframework.cache.support.AbstractValueAdaptingCache";
  private static final Set<String> BY_ENTRY =
      Set.of(SIMPLE, "org.springframework.cache.caffeine.CaffeineCache");

  /** A provider that the agent does not know has one label for all its entries. */
  private static final ClassValue<Boolean> HAS_ONE_LABEL =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> cache) {
          return cache == Object.class
              || (!BY_ENTRY.contains(cache.getName()) && get(cache.getSuperclass()));
        }
      };

  @Override
  public void declare(Weaver weaver) {
    var own = isMethod().and(not(isStatic())).and(not(named("getNativeCache")));
    weaver.intercept(SIMPLE, own, "store", Store.class);
    weaver.advise(SIMPLE, named("getNativeCache"), Expose.class);
    weaver.advise(ANY, named("toStoreValue"), WriteAny.class);
    weaver.advise(ANY, named("fromStoreValue"), ReadAny.class);
  }

  /** The map of a simple cache, as that cache's own methods see it. */
  static final class Store extends ForwardingConcurrentMap<Object, Object> {
    private final ConcurrentMap<Object, Object> map;

    private Store(ConcurrentMap<Object, Object> map) {
      this.map = map;
    }

    @SuppressWarnings("unchecked")
    static Object intercept(Object cache, Object self, MethodHandle field) throws Throwable {
      return new Store((ConcurrentMap<Object, Object>) field.invoke(cache));
    }

    @Override
    protected ConcurrentMap<Object, Object> delegate() {
      return map;
    }

    @Override
    public @Nullable Object get(@Nullable Object key) {
      Object value = map.get(key);
      CacheAccess.readIfPresent(map, key, value);
      return value;
    }

    @Override
    public Object computeIfAbsent(Object key, Function<Object, ?> loader) {
      Object value = map.computeIfAbsent(key, CacheAccess.loading(map, loader::apply));
      CacheAccess.readIfPresent(map, key, value);
      return value;
    }

    @Override
    public @Nullable Object put(@Nullable Object key, @Nullable Object value) {
      CacheAccess.write(map, key, value, false);
      return map.put(key, value);
    }

    @Override
    public @Nullable Object putIfAbsent(Object key, Object value) {
      CacheAccess.write(map, key, value, true);
      Object found = map.putIfAbsent(key, value);
      CacheAccess.readIfPresent(map, key, found);
      return found;
    }

    @Override
    public @Nullable Object remove(@Nullable Object key) {
      Object removed = map.remove(key);
      CacheAccess.readDisplaced(map, key, removed);
      return removed;
    }
  }

  /** Callers cast the map, so they get it as it is. Gauges ask for it in no zone. */
  static final class Expose {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("store") Object map) {
      Ledger ledger = Ledger.find(map);
      if (ledger != null) {
        Custody.gain(ledger.browse(), Ledger.ORIGIN);
      }
    }
  }

  static final class WriteAny {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object cache) {
      if (HAS_ONE_LABEL.get(cache.getClass())) {
        Mark.give(cache);
      }
    }
  }

  static final class ReadAny {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object cache, @Advice.Argument(0) @Nullable Object stored) {
      if (stored != null && HAS_ONE_LABEL.get(cache.getClass())) {
        Mark.take(cache, Ledger.ORIGIN);
      }
    }
  }
}
