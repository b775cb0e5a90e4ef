package dev.pmesh.weaver.guava;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.caches.CacheAccess;
import dev.pmesh.weaver.caches.Ledger;
import dev.pmesh.weaver.caches.MapAdvice;
import dev.pmesh.weaver.caches.MetadataLoad;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.OpensScope;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Keeps the labels of the entries of Guava's caches. */
@AutoService(Weaving.class)
public final class GuavaCaches implements Weaving {
  private static final String MAP = "com.google.common.cache.LocalCache";
  private static final String SEGMENT = MAP + "$Segment";
  private static final Members OWN_LOADER = new Members("defaultLoader");

  @Override
  public void declare(Weaver weaver) {
    MapAdvice.declare(weaver, MAP);
    // The flavour for Android has neither of these.
    weaver.adviseIfPresent(MAP, namedOneOf("compute", "computeIfPresent"), MapAdvice.Compute.class);
    weaver.adviseIfPresent(MAP, named("merge"), MapAdvice.Merge.class);
    weaver.advise(MAP, named("processPendingNotifications"), Notify.class);
    weaver.intercept(MAP, named("processPendingNotifications"), "poll", NextNotification.class);
    weaver.advise(MAP + "$HashIterator", isConstructor(), Iterate.class);
    weaver.advise(SEGMENT, named("lockedGetOrLoad"), Load.class);
    weaver.advise(SEGMENT, named("lockedGetOrLoad"), LoadMetadata.class);
    weaver.advise(SEGMENT, named("storeLoadedValue"), Store.class);
    weaver.advise(SEGMENT, named("waitForLoadingValue"), Await.class);
    weaver.advise(SEGMENT, named("refresh").and(takesArguments(4)), Refresh.class);
  }

  static final class Iterate {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.FieldValue("this$0") Map<?, ?> cache) {
      CacheAccess.readAll(cache);
    }
  }

  static final class Load extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.FieldValue("map") Map<?, ?> cache) {
      return Ledger.open(cache) == null ? null : CacheAccess.scopeForLoader();
    }
  }

  static final class LoadMetadata {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.FieldValue("map") Object cache,
        @Advice.Argument(0) Object key,
        @Advice.Argument(2) Object loader) {
      return MetadataLoad.begin(key, loader, loader == OWN_LOADER.of(cache));
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object load) {
      if (load != null) {
        ((MetadataLoad) load).close();
      }
    }
  }

  static final class Store {
    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.FieldValue("map") Map<?, ?> cache,
        @Advice.Argument(0) Object key,
        @Advice.Argument(3) Object value) {
      CacheAccess.write(cache, key, value, false);
    }
  }

  /**
   * A waiter may have the value before it is stored, and would then get the whole cache's label.
   */
  static final class Await {
    private static final Members FUTURE = new Members("futureValue");

    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.FieldValue("map") Object cache,
        @Advice.Argument(1) Object key,
        @Advice.Argument(2) Object loading,
        @Advice.Return Object value) {
      Ledger ledger = Ledger.find(cache);
      if (ledger != null) {
        ledger.record(key, value, Mark.of(FUTURE.of(loading)).settle(), false);
      }
    }
  }

  /** A refresh that is only due works on the entry alone. Any other is the caller's as well. */
  static final class Refresh extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.FieldValue("map") Map<?, ?> cache,
        @Advice.Argument(0) Object key,
        @Advice.Argument(2) Object loader,
        @Advice.Argument(3) boolean due) {
      Ledger ledger = Ledger.open(cache);
      if (ledger == null) {
        return null;
      }
      Label label = ledger.labelOf(key, null);
      boolean alone = due && loader == OWN_LOADER.of(cache);
      return ledger
          .apart(alone ? label : label.join(Custody.current().label()))
          .resume(Tenure.CALLBACK);
    }
  }

  /** Guava tells the listener on whichever thread comes by, whose request must not be raised. */
  static final class Notify extends OpensScope {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.This Object cache, @Advice.FieldValue("removalNotificationQueue") Queue<?> queue) {
      Ledger ledger = queue instanceof ConcurrentLinkedQueue ? Ledger.find(cache) : null;
      return ledger == null
          ? null
          : ledger.apart(Custody.current().label()).resume(Tenure.CALLBACK);
    }
  }

  static final class NextNotification {
    static Object intercept(Object queue, Object cache, MethodHandle poll) throws Throwable {
      Object next = poll.invoke(queue);
      if (next instanceof Map.Entry<?, ?> removed) {
        Ledger ledger = Ledger.find(cache);
        if (ledger != null) {
          Custody.gain(ledger.labelOf(removed.getKey(), removed.getValue()), Ledger.ORIGIN);
        }
      }
      return next;
    }
  }
}
