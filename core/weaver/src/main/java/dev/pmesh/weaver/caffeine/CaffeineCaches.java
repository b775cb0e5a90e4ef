package dev.pmesh.weaver.caffeine;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.nameStartsWith;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.not;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.caches.CacheAccess;
import dev.pmesh.weaver.caches.Ledger;
import dev.pmesh.weaver.caches.MapAdvice;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import net.bytebuddy.implementation.bytecode.assign.Assigner.Typing;
import org.jspecify.annotations.Nullable;

/** Keeps the labels of Caffeine's entries. An asynchronous cache is a map of futures. */
@AutoService(Weaving.class)
public final class CaffeineCaches implements Weaving {
  private static final String BOUNDED = "com.github.benmanes.caffeine.cache.BoundedLocalCache";
  private static final String UNBOUNDED = "com.github.benmanes.caffeine.cache.UnboundedLocalCache";

  @Override
  public void declare(Weaver weaver) {
    for (String map : List.of(BOUNDED, UNBOUNDED)) {
      MapAdvice.declare(weaver, map);
      weaver.advise(map, named("getAllPresent"), GetAll.class);
      weaver.adviseIfPresent(map, named("putAll"), PutAll.class);
      weaver.advise(map, named("computeIfAbsent"), MapAdvice.Load.class);
      weaver.advise(map, namedOneOf("compute", "computeIfPresent"), MapAdvice.Compute.class);
      weaver.advise(map, named("merge"), MapAdvice.Merge.class);
      weaver.advise(map, named("replaceAll"), ReplaceAll.class);
      weaver.advise(map, namedOneOf("notifyRemoval", "notifyEviction"), Notify.class);
      weaver.advise(
          map,
          nameMatches("forEach|equals|hashCode|toString|.*[sS]napshot|.*Order|nodeToCacheEntry"),
          MapAdvice.ReadAll.class);
      for (String view : List.of("$KeySetView", "$ValuesView", "$EntrySetView")) {
        weaver.advise(
            map + view,
            isPublic().and(not(isConstructor())).and(not(namedOneOf("size", "isEmpty", "clear"))),
            View.class);
      }
    }
    weaver.advise(BOUNDED, named("refreshIfNeeded"), Refresh.class);
    weaver.advise(UNBOUNDED + "$UnboundedPolicy", nameStartsWith("get"), View.class);
  }

  /** Newer versions fill a map that they are given, and older ones return one. */
  static final class GetAll {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object cache,
        @Advice.Argument(0) Object keys,
        @Advice.Return(typing = Typing.DYNAMIC) Object result) {
      Map<?, ?> found = (Map<?, ?>) (result instanceof Map ? result : keys);
      found.forEach((key, value) -> CacheAccess.readIfPresent(cache, key, value));
    }
  }

  static final class PutAll {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Map<?, ?> cache, @Advice.Argument(0) Map<?, ?> entries) {
      if (Ledger.open(cache) != null) {
        entries.forEach((key, value) -> CacheAccess.write(cache, key, value, false));
      }
    }
  }

  static final class ReplaceAll {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(0))
    static BiFunction<Object, Object, Object> enter(
        @Advice.This Map<?, ?> cache,
        @Advice.Argument(0) BiFunction<Object, Object, Object> remap) {
      return CacheAccess.remapping(cache, remap);
    }
  }

  static final class View {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("cache") Object cache) {
      CacheAccess.readAll(cache);
    }
  }

  /** A listener gets the entry's label, and that of a request that chose to remove the entry. */
  static final class Notify extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.This Object cache,
        @Advice.Argument(0) @Nullable Object key,
        @Advice.Argument(1) @Nullable Object value,
        @Advice.Argument(2) Enum<?> cause) {
      Ledger ledger = Ledger.find(cache);
      if (ledger == null) {
        return null;
      }
      Label label = ledger.labelOf(key, value);
      boolean chosen = cause.name().equals("EXPLICIT") || cause.name().equals("REPLACED");
      return ledger
          .apart(chosen ? label.join(Custody.current().label()) : label)
          .resume(Tenure.CALLBACK);
    }
  }

  /** A refresh works on the entry alone, so it takes no label from the read that sets it off. */
  static final class Refresh extends OpensScope {
    private static final Members REFRESHES = new Members("refreshAfterWrite");
    private static final Members KEY = new Members("getKey");
    private static final Members VALUE = new Members("getValue");

    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object cache, @Advice.Argument(0) Object node) {
      Ledger ledger = Ledger.find(cache);
      if (ledger == null || !(Boolean) REFRESHES.of(cache)) {
        return null;
      }
      return ledger.apart(ledger.labelOf(KEY.of(node), VALUE.of(node))).resume(Tenure.CALLBACK);
    }
  }
}
