package dev.pmesh.weaver.caches;

import dev.pmesh.enforcer.Level;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.marks.Mark;
import dev.pmesh.weaver.marks.Users;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a library with caches that {@link OtherCaches} follows does on its own threads. A listener
 * or a loader there must enter a zone to send or read, and nothing tells for which entry.
 */
public final class CacheLibrary {
  private static final Map<String, CacheLibrary> BY_PACKAGE = new ConcurrentHashMap<>();

  /** Until then, entering a zone costs no look at the stack. */
  private static volatile boolean anyInUse;

  private final Mark stored = new Mark(Label.PUBLIC, null);
  private final Users callbacks = new Users();

  private final String home;

  CacheLibrary(String home) {
    this.home = home;
  }

  static CacheLibrary of(Class<?> cache) {
    anyInUse = true;
    return BY_PACKAGE.computeIfAbsent(home(cache), CacheLibrary::new);
  }

  /**
   * The package up to the part that is named for caches, such as {@code org.ehcache.}, or else the
   * class.
   */
  private static String home(Class<?> cache) {
    String name = cache.getPackageName() + ".";
    int part = name.indexOf("cache");
    return part < 0 ? cache.getName() : name.substring(0, name.indexOf('.', part) + 1);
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

  boolean has(Class<?> type) {
    return type.getName().startsWith(home);
  }

  void store(Label label) {
    stored.join(label);
  }

  Label loadedApart() {
    return callbacks.label();
  }
}
