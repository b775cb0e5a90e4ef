package dev.pmesh.weaver.caches;

import static net.bytebuddy.matcher.ElementMatchers.isBridge;
import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.isStatic;
import static net.bytebuddy.matcher.ElementMatchers.nameMatches;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesNoArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.runtime.Kind;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.util.List;
import java.util.regex.Pattern;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.implementation.bytecode.assign.Assigner.Typing;
import org.jspecify.annotations.Nullable;

/**
 * Follows the caches and lazy values of libraries that the agent does not know, from outside: by
 * the names that such classes and their methods have everywhere, with the key first.
 */
@AutoService(Weaving.class)
public final class OtherCaches implements Weaving {
  private static final List<String> ENDINGS =
      List.of(
          "Cache",
          "cache",
          "CacheAccess",
          "CacheBase",
          "cacheBase",
          "CacheImpl",
          "CacheProxy",
          "IMap",
          "ServletContext",
          "Lazy",
          "Initializer",
          "SingletonSupplier");

  /** Each has advice of its own, or is used by the agent. */
  private static final List<String> KNOWN =
      List.of(
          "com.github.benmanes.caffeine.cache.",
          "com.google.common.",
          "net.bytebuddy.",
          "org.apache.catalina.",
          "org.apache.ibatis.",
          "org.springframework.cache.",
          "org.springframework.util.ConcurrentLruCache");

  private static final String STORES =
      "(put|add|set|store|replace|(get|peek)And(Put|Replace))"
          + "(All|IfAbsent|IfPresent|Quiet|Async|Attribute|Value)*";
  private static final String FETCHES =
      "(get|peek|find|fetch|load|reload|compute|merge|invoke|mutate|contains|remove|(get|peek)AndRemove)"
          + "(All|IfAbsent|IfPresent|OrDefault|Quiet|Async|Attribute|Value|Entry|Key)*";
  private static final String VIEWS =
      "get|getValue|obtain|iterator|spliterator|stream|keys|keySet|getKeys|values|entries|entrySet"
          + "|asMap|getAttributeNames";

  @Override
  public void declare(Weaver weaver) {
    Kind kind =
        new Kind(
            ENDINGS,
            name -> Author.isOursOrPlumbing(name) || KNOWN.stream().anyMatch(name::startsWith),
            Pattern.compile(String.join("|", STORES, FETCHES, VIEWS)).asMatchPredicate());
    var open = isPublic().and(not(isStatic())).and(not(isBridge()));
    weaver.advise(kind, open.and(nameMatches(STORES)).and(not(takesNoArguments())), Store.class);
    weaver.advise(
        kind,
        open.and(
            nameMatches(FETCHES)
                .and(not(takesNoArguments()))
                .or(nameMatches(VIEWS).and(takesNoArguments()))),
        Fetch.class);
  }

  abstract static class Call {
    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(
        @Advice.Enter @Nullable Object call,
        @Advice.Return(typing = Typing.DYNAMIC) @Nullable Object result) {
      if (call != null) {
        ((CacheCall) call).end(result);
      }
    }
  }

  static final class Store extends Call {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.This Object cache,
        @Advice.Origin("#m") String method,
        @Advice.AllArguments @Nullable Object[] arguments) {
      return CacheCall.store(cache, method, arguments);
    }
  }

  static final class Fetch extends Call {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.This Object cache,
        @Advice.Origin("#m") String method,
        @Advice.AllArguments @Nullable Object[] arguments) {
      return CacheCall.fetch(cache, method, arguments);
    }
  }
}
