package dev.pmesh.weaver.caches;

import dev.pmesh.enforcer.Level;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.marks.Users;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a library of caches with no advice of its own does on its own threads. A listener or a
 * loader there must enter a zone to send or read, and nothing tells for which entry.
 */
public final class CacheLibrary {
  private static final Map<String, CacheLibrary> BY_PACKAGE = new ConcurrentHashMap<>();

  /** Until then, entering a zone costs no look at the stack. */
  private static volatile boolean anyInUse;

  private final Mark stored = new Mark(Label.PUBLIC, null);
  private final Users callbacks = new Users();

  private CacheLibrary() {}

  /** It is known by its package, up to the part that is named for caches: {@code org.ehcache.}. */
  public static Optional<CacheLibrary> of(Class<?> cache) {
    String name = cache.getPackageName() + ".";
    int part = name.indexOf("cache");
    if (part < 0) {
      return Optional.empty();
    }
    anyInUse = true;
    return Optional.of(
        BY_PACKAGE.computeIfAbsent(
            name.substring(0, name.indexOf('.', part) + 1), home -> new CacheLibrary()));
  }

  /** Code in no zone has entered this one. Under such a library, it shares all of its caches. */
  public static void entered(Zone zone) {
    if (anyInUse) {
      BY_PACKAGE.forEach(
          (home, library) -> {
            if (Callers.walk(all -> all.anyMatch(frame -> frame.getClassName().startsWith(home)))) {
              zone.join(library.stored.settle(), Ledger.ORIGIN);
              library.callbacks.add(Level.current());
            }
          });
    }
  }

  public void store(Label label) {
    stored.join(label);
  }

  public Label loadedApart() {
    return callbacks.label();
  }
}
