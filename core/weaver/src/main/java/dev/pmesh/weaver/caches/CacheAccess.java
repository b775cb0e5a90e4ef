package dev.pmesh.weaver.caches;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Verdict;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import java.lang.StackWalker.StackFrame;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each kind of access to a cache does with its {@link Ledger}. Plumbing's own caches have
 * none, so a read need not ask who makes it.
 */
public final class CacheAccess {
  private CacheAccess() {}

  public static void write(
      Map<?, ?> cache, @Nullable Object key, @Nullable Object value, boolean conditional) {
    Ledger ledger = Ledger.open(cache);
    if (ledger != null) {
      ledger.write(key, value, conditional);
    }
  }

  /** This thread has learnt the value, or without one, that the key is there. */
  public static void read(Object cache, @Nullable Object key, @Nullable Object value) {
    Label label = lacking(cache, key, value);
    if (label != null) {
      require(label, Ledger.originOf(cache));
    }
  }

  public static void readIfPresent(Object cache, @Nullable Object key, @Nullable Object value) {
    if (value != null) {
      read(cache, key, value);
    }
  }

  /** For the value that a write or removal returns, which the cache's own methods often drop. */
  public static void readDisplaced(Object cache, @Nullable Object key, @Nullable Object value) {
    if (value != null && lacking(cache, key, value) != null && !Callers.walk(CacheAccess::drops)) {
      read(cache, key, value);
    }
  }

  public static void readAll(Object cache) {
    Ledger ledger = Ledger.find(cache);
    if (ledger != null && !ledger.isSweeping()) {
      Label label = ledger.browse();
      if (!Custody.covers(label)) {
        require(label, Ledger.originOf(cache));
      }
    }
  }

  /** A function whose value is recorded before the cache stores it. */
  public static Function<Object, Object> loading(Map<?, ?> cache, Function<Object, Object> loader) {
    Ledger ledger = Ledger.open(cache);
    if (ledger == null || loader == null) {
      return loader;
    }
    return key -> {
      try (MetadataLoad apart = MetadataLoad.begin(key, loader, false);
          Scope scope = scopeForLoader()) {
        Object value = loader.apply(key);
        ledger.write(key, value, false);
        return value;
      }
    };
  }

  public static BiFunction<Object, Object, Object> remapping(
      Map<?, ?> cache, BiFunction<Object, Object, Object> remap) {
    Ledger ledger = Ledger.open(cache);
    if (ledger == null || remap == null) {
      return remap;
    }
    return (key, old) -> {
      readIfPresent(cache, key, old);
      try (Scope scope = scopeForLoader()) {
        Object value = remap.apply(key, old);
        // The application's function may have changed the old value in place. The cache's own has
        // not.
        if (value != old || Author.of(remap.getClass()) != Author.LIBRARY) {
          ledger.write(key, value, false);
        }
        return value;
      }
    };
  }

  /** A loader in no zone may enter one to read its value, and needs a scope to remember that. */
  public static @Nullable Scope scopeForLoader() {
    Custody custody = Custody.current();
    return custody.hasZone() ? null : custody.resume(Tenure.CALLBACK);
  }

  private static @Nullable Label lacking(
      Object cache, @Nullable Object key, @Nullable Object value) {
    Ledger ledger = Ledger.find(cache);
    if (ledger == null || Custody.covers(ledger.whole())) {
      return null;
    }
    Label label = ofOneKey(ledger.labelOf(key, value));
    return Custody.covers(label) ? null : label;
  }

  /**
   * The label of what is found under one key, which is no aggregate. A service that needs consent
   * itself has had that data already, and could not read its own entries otherwise.
   */
  @SuppressWarnings("ReferenceEquality") // It only saves a check.
  public static Label ofOneKey(Label written) {
    Label single = written.singledOut();
    Zone zone = single == written ? null : Custody.peekZone();
    return zone == null
            || zone.gate().self().under(zone.gate().lastPolicy()).check(single) == Verdict.ALLOW
        ? single
        : written;
  }

  public static void require(Label label) {
    require(label, Ledger.ORIGIN);
  }

  private static void require(Label label, String origin) {
    if (!Custody.gain(label, origin)) {
      throw new RefusedException(
          RefusedException.Reason.NO_ZONE, "it read a cache's entry that has a label");
    }
  }

  private static boolean drops(Stream<StackFrame> stack) {
    return stack
        .takeWhile(
            frame ->
                Callers.isGoBetween(frame)
                    || frame.getClassName().startsWith("org.springframework.cache.concurrent."))
        .anyMatch(
            frame ->
                frame.getDescriptor().endsWith(")V") || frame.getMethodName().equals("loadAll"));
  }
}
