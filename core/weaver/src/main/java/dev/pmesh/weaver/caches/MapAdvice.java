package dev.pmesh.weaver.caches;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.returns;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.runtime.Weaver;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.asm.Advice.AssignReturned.ToArguments.ToArgument;
import org.jspecify.annotations.Nullable;

/** Advice for the map at the heart of a cache, through which all its interfaces go. */
public final class MapAdvice {
  private MapAdvice() {}

  /** For the methods that Caffeine's and Guava's maps have alike. */
  public static void declare(Weaver weaver, String map) {
    weaver.advise(map, namedOneOf("get", "getIfPresent", "getIfPresentQuietly"), Get.class);
    weaver.advise(map, named("containsKey"), ContainsKey.class);
    weaver.advise(map, named("containsValue"), ReadAll.class);
    weaver.advise(map, namedOneOf("size", "estimatedSize", "longSize", "isEmpty"), Count.class);
    // Also the forms with more arguments, which bulk loads and a cache's policy call directly.
    weaver.advise(map, named("put"), Put.class);
    weaver.advise(map, namedOneOf("putIfAbsent", "replace").and(takesArguments(2)), Offer.class);
    weaver.advise(map, named("replace").and(returns(boolean.class)), Swap.class);
    weaver.advise(map, named("remove").and(takesArguments(1)), Remove.class);
    weaver.advise(map, named("remove").and(takesArguments(2)), RemoveIfEqual.class);
  }

  static final class Get {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object cache,
        @Advice.Argument(0) Object key,
        @Advice.Return @Nullable Object value) {
      CacheAccess.readIfPresent(cache, key, value);
    }
  }

  static final class ContainsKey {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object cache, @Advice.Argument(0) Object key, @Advice.Return boolean present) {
      if (present) {
        CacheAccess.read(cache, key, null);
      }
    }
  }

  public static final class ReadAll {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object cache) {
      CacheAccess.readAll(cache);
    }
  }

  /** The cache counts itself too, and so do gauges, which run in no zone and are let be. */
  static final class Count {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This Object cache) {
      Ledger ledger = Ledger.find(cache);
      if (ledger != null && !Custody.covers(ledger.whole()) && isAskedFromOutside()) {
        Custody.gain(ledger.whole(), Ledger.ORIGIN);
      }
    }

    private static boolean isAskedFromOutside() {
      return Callers.walk(
          stack ->
              stack
                  .dropWhile(
                      frame ->
                          Callers.isGoBetween(frame)
                              && frame.getMethodName().matches("size|.*Size|isEmpty"))
                  .limit(1)
                  .anyMatch(Callers::isOutsider));
    }
  }

  static final class Put {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Map<?, ?> cache,
        @Advice.Argument(0) Object key,
        @Advice.Argument(1) Object value) {
      CacheAccess.write(cache, key, value, false);
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object cache,
        @Advice.Argument(0) Object key,
        @Advice.Return @Nullable Object displaced) {
      CacheAccess.readDisplaced(cache, key, displaced);
    }
  }

  /** A write that depends on whether the key is there. */
  static final class Offer {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Map<?, ?> cache,
        @Advice.Argument(0) Object key,
        @Advice.Argument(1) Object value) {
      CacheAccess.write(cache, key, value, true);
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object cache,
        @Advice.Argument(0) Object key,
        @Advice.Return @Nullable Object found) {
      CacheAccess.readIfPresent(cache, key, found);
    }
  }

  /** A write that compares the present value with another. */
  static final class Swap {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.This Map<?, ?> cache,
        @Advice.Argument(0) Object key,
        @Advice.Argument(1) Object expected,
        @Advice.Argument(2) Object value) {
      // An asynchronous cache swaps a future with itself, to weigh it once it is complete.
      if (expected != value) {
        CacheAccess.read(cache, key, null);
        CacheAccess.write(cache, key, value, true);
      }
    }
  }

  static final class Remove {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object cache,
        @Advice.Argument(0) Object key,
        @Advice.Return @Nullable Object removed) {
      CacheAccess.readDisplaced(cache, key, removed);
    }
  }

  static final class RemoveIfEqual {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object cache,
        @Advice.Argument(0) Object key,
        @Advice.Argument(1) Object value,
        @Advice.Return boolean removed) {
      if (removed) {
        CacheAccess.readDisplaced(cache, key, value);
      }
    }
  }

  public static final class Load {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(1))
    static Function<Object, Object> enter(
        @Advice.This Map<?, ?> cache, @Advice.Argument(1) Function<Object, Object> loader) {
      return CacheAccess.loading(cache, loader);
    }

    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object cache,
        @Advice.Argument(0) Object key,
        @Advice.Return @Nullable Object value) {
      CacheAccess.readIfPresent(cache, key, value);
    }
  }

  public static final class Merge {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(2))
    static BiFunction<Object, Object, Object> enter(
        @Advice.This Map<?, ?> cache,
        @Advice.Argument(0) Object key,
        @Advice.Argument(1) Object value,
        @Advice.Argument(2) BiFunction<Object, Object, Object> merge) {
      CacheAccess.write(cache, key, value, true);
      var remap = CacheAccess.remapping(cache, (same, old) -> merge.apply(old, value));
      return (old, same) -> remap.apply(key, old);
    }
  }

  public static final class Compute {
    @Advice.OnMethodEnter(inline = false)
    @Advice.AssignReturned.ToArguments(@ToArgument(1))
    static BiFunction<Object, Object, Object> enter(
        @Advice.This Map<?, ?> cache,
        @Advice.Argument(1) BiFunction<Object, Object, Object> remap) {
      return CacheAccess.remapping(cache, remap);
    }
  }
}
