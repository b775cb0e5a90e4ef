package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Level;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.caches.CacheAccess;
import dev.pmesh.weaver.caches.CacheLibrary;
import dev.pmesh.weaver.runtime.Members;
import dev.pmesh.weaver.runtime.Reflected;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call of a cache or a memoizer that has no barriers of its own. Its first argument is taken for
 * the key. Any call may load a value, and is a write if labelled data was read meanwhile.
 */
record CacheUse(
    Call call, boolean stores, boolean shows, Optional<CacheLibrary> library, long viewed)
    implements Effect {
  private static final Pattern EDITS = Pattern.compile("(invoke|mutate|peekAnd).*");
  private static final Pattern MAY_LOAD = Pattern.compile("get(All|Entry)?|(re)?loadAll");
  private static final Pattern SHOWS_NO_ENTRY =
      Pattern.compile(
          "get(?!$|All|And|OrDefault|Attribute|Keys|Value|Entry|Quiet|Async|Nullable|Optional).*|is[A-Z].*|close|log");

  /** The calls under way on each cache. Others can get what they load before it is stamped. */
  private static final Map<Object, Set<Load>> LOADS = new MapMaker().weakKeys().makeMap();

  static @Nullable Effect effectOf(Call call, Class<?> cache) {
    if (call.isNamed(SHOWS_NO_ENTRY)) {
      return null;
    }
    boolean edits = call.isNamed(EDITS);
    boolean stores =
        edits || (call.isNamed(Effects.STORES) && !call.name().equals("computeIfAbsent"));
    return new CacheUse(
        call, stores, edits || call.takesAFunction(), CacheLibrary.of(cache), viewed(cache));
  }

  /** Where a map that is a view of a cache has that cache, or 0. */
  private static long viewed(Class<?> type) {
    return Members.instanceFields(Map.class.isAssignableFrom(type) ? type : Object.class).stream()
        .filter(field -> Role.CACHE.covers(field.getType()))
        .mapToLong(Memory.LINKED::offset)
        .findFirst()
        .orElse(0);
  }

  private Object cacheOf(Object receiver) {
    return viewed == 0
        ? receiver
        : Objects.requireNonNullElse(Memory.LINKED.reference(receiver, viewed), receiver);
  }

  private static boolean isKey(@Nullable Object first) {
    return first != null
        && !(first instanceof Iterable
            || first instanceof Map
            || first instanceof Object[]
            || first instanceof Consumer
            || first instanceof BiConsumer
            || first instanceof BiFunction);
  }

  @Override
  public Effect before(Object receiver, @Nullable Object first, @Nullable Object last) {
    Object cache = cacheOf(receiver);
    Object key = isKey(first) ? first : null;
    Load load = new Load(this, cache, key);
    if (shows) {
      load.read();
    }
    if (stores && first instanceof Map<?, ?> entries) {
      entries.keySet().forEach(each -> stamp(cache, each));
      Legends.storedFrom(entries);
    } else if (stores) {
      Legends.stored(last);
      stamp(cache, key);
    }
    if (library.isPresent() && call.isNamed(MAY_LOAD) && hasALoader(cache)) {
      Stamps.writeKeys(cache, call);
    }
    load.begin();
    return load;
  }

  /** Then to ask for a key stores it. These are cache2k's and Ehcache's names. */
  private static boolean hasALoader(Object cache) {
    return Stream.of("loader", "asyncLoader", "cacheLoaderWriter")
        .anyMatch(name -> Reflected.field(cache, name) != null);
  }

  private void stamp(Object cache, @Nullable Object key) {
    library.ifPresent(all -> all.store(Custody.held()));
    if (key == null) {
      Stamps.write(cache, call);
    } else {
      Stamps.writeKey(cache, key, call);
    }
  }

  /** One call. If it throws, it is taken to be under way until its request is over. */
  private static final class Load implements Effect {
    private final CacheUse use;
    private final Object cache;
    private final Set<Load> all;
    private final @Nullable Object key;
    private final @Nullable Zone zone = Custody.peekZone();
    private long threadsReads;
    private long zonesReads;

    Load(CacheUse use, Object cache, @Nullable Object key) {
      this.use = use;
      this.cache = cache;
      this.all = LOADS.computeIfAbsent(cache, same -> ConcurrentHashMap.newKeySet());
      this.key = key;
    }

    void begin() {
      threadsReads = Custody.reads();
      if (zone != null) {
        zonesReads = Custody.readsOf(zone);
        all.add(this);
      }
    }

    @Override
    public Effect before(Object receiver, @Nullable Object first, @Nullable Object last) {
      return this;
    }

    @Override
    public Object callback(Object function, Object receiver, @Nullable Object first) {
      return use.call.between(() -> read(), function, () -> use.stamp(cache, key));
    }

    @Override
    public void after(Object receiver, @Nullable Object first, @Nullable Object result) {
      if (Custody.reads() != threadsReads) {
        Legends.stored(result);
        use.stamp(cache, key);
      }
      all.remove(this);
      boolean onlyPreloads = use.call.name().endsWith("oadAll");
      if (!onlyPreloads && (result != null || use.call.isUsed())) {
        read();
      }
    }

    void read() {
      all.removeIf(other -> Level.of(requireNonNull(other.zone)).isOver());
      // These first, as each stamps before it leaves.
      for (Load other : all) {
        Zone loader = requireNonNull(other.zone);
        if (loader != zone
            && Custody.readsOf(loader) != other.zonesReads
            && (key == null || other.key == null || key.equals(other.key))) {
          Actor.take(new Stamp(other.use.call, loader.label(), Actor.request(loader), null));
        }
      }
      Stamp stamp = key == null ? Stamps.ofAll(cache) : Stamps.ofKey(cache, key);
      if (stamp != null
          && zone == null
          && use.library.isPresent()
          && !Actor.isExempt(stamp.site())) {
        CacheAccess.require(stamp.label());
      }
      Actor.take(stamp);
      use.library.ifPresent(
          own -> Actor.take(new Stamp(use.call, own.loadedApart(), Stamp.SEVERAL, null)));
    }
  }
}
