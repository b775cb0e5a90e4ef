package dev.pmesh.weaver.caches;

import com.google.common.collect.MapMaker;
import com.google.common.reflect.TypeToken;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Custody.Tenure;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.authors.Author;
import dev.pmesh.weaver.authors.Callers;
import dev.pmesh.weaver.authors.Profile;
import dev.pmesh.weaver.marks.Mark;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call of a cache that {@link OtherCaches} follows. */
final class CacheCall {
  /** These hold data whoever calls them, such as Hibernate for its second level. */
  private static final Set<String> STANDARD =
      Set.of(
          "com.j256.ormlite.dao.ObjectCache",
          "javax.cache.Cache",
          "org.ehcache.Cache",
          "org.cache2k.Cache");

  private static final ClassValue<Boolean> IS_STANDARD =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return TypeToken.of(type).getTypes().rawTypes().stream()
              .anyMatch(above -> STANDARD.contains(above.getName()));
        }
      };

  private static final Map<Object, Followed> ALL = new MapMaker().weakKeys().makeMap();
  private static final Followed OF_A_LIBRARY = new Followed(new CacheLibrary(""));

  /** The calls that a library makes of its own caches within this one are not followed. */
  private static final ThreadLocal<@Nullable CacheCall> CURRENT = new ThreadLocal<>();

  /** Stands for a value that is not known yet, or is no argument by itself. */
  private static final Object SOME_VALUE = "";

  private static final class Followed {
    final Ledger ledger = new Ledger();

    /** The label of what was stored under keys that the agent did not see. */
    final Mark unkeyed = new Mark(Label.PUBLIC, null);

    /** Others can get what these load before it is recorded. */
    final Set<CacheCall> underWay = ConcurrentHashMap.newKeySet();

    final CacheLibrary library;

    Followed(CacheLibrary library) {
      this.library = library;
    }

    void record(@Nullable Object key, @Nullable Object value, Label writer, boolean conditional) {
      Label label = Profile.isBare(value) ? writer.join(SharedValue.hold(value)) : Label.PUBLIC;
      library.store(label);
      if (key == null) {
        unkeyed.join(label);
      } else {
        ledger.recordUnswept(key, value, label, conditional);
      }
    }
  }

  private enum Effect {
    /** It stores what it is given. Its answer, if any, tells of its key alone. */
    STORES,
    /** It loads a value only if the cache has a loader. */
    FETCHES,
    /** It fetches, and does not show what. */
    PRELOADS,
    /** It brings a function for a value that is missing. */
    LOADS,
    /** It brings a function that sees the entry and may change it. */
    EDITS;

    static Effect ofFetch(String method, int arguments) {
      if (method.endsWith("oadAll")) {
        return PRELOADS;
      }
      if (method.equals("computeIfAbsent") || (method.equals("get") && arguments > 1)) {
        return LOADS;
      }
      return Stream.of("compute", "invoke", "merge", "mutate").anyMatch(method::startsWith)
          ? EDITS
          : FETCHES;
    }
  }

  private final Object cache;
  private final Followed followed;
  private final @Nullable Object key;
  private final Effect effect;
  private final @Nullable CacheCall enclosing = CURRENT.get();
  private final Custody caller = Custody.current();

  /** Tells whether a loader has read anything. */
  private @Nullable Scope scope;

  private CacheCall(Object cache, Followed followed, @Nullable Object key, Effect effect) {
    this.cache = cache;
    this.followed = followed;
    this.key = key;
    this.effect = effect;
  }

  static @Nullable CacheCall store(Object cache, String method, @Nullable Object[] arguments) {
    Followed followed = find(cache, true);
    if (followed == OF_A_LIBRARY) {
      return null;
    }
    // A framework keeps its own parts among a servlet context's attributes, for all requests.
    boolean isAPart = method.equals("setAttribute") && !Callers.isApplicationCalling(cache);
    Label label = isAPart ? Label.PUBLIC : Custody.ofResults();
    Object key = arguments.length > 1 ? keyIn(arguments) : null;
    if (key != null) {
      Object value = arguments[method.equals("replace") ? arguments.length - 1 : 1];
      followed.record(key, value, label, !method.equals("put") && !method.equals("setAttribute"));
    } else if (arguments[0] instanceof Map<?, ?> entries) {
      entries.forEach((each, value) -> followed.record(each, value, label, true));
    } else {
      followed.record(null, arguments[0], label, true);
    }
    CacheCall call = new CacheCall(cache, followed, key, Effect.STORES);
    CURRENT.set(call);
    return call;
  }

  static @Nullable CacheCall fetch(Object cache, String method, @Nullable Object[] arguments) {
    Followed followed = find(cache, false);
    if (followed == OF_A_LIBRARY) {
      return null;
    }
    Object key = keyIn(arguments);
    CacheCall call = new CacheCall(cache, followed, key, Effect.ofFetch(method, arguments.length));
    if (call.effect == Effect.EDITS) {
      call.read(null);
    }
    call.scope = call.caller.resume(Tenure.CALLBACK);
    followed.underWay.add(call);
    CURRENT.set(call);
    return call;
  }

  private static @Nullable Object keyIn(@Nullable Object[] arguments) {
    Object first = arguments.length == 0 ? null : arguments[0];
    return first instanceof Iterable || first instanceof Map || first instanceof Object[]
        ? null
        : first;
  }

  /** A cache is the application's if that is the first to call it, or ever stores data in it. */
  private static Followed find(Object cache, boolean stores) {
    CacheCall within = CURRENT.get();
    if (within != null
        && within.followed.library.has(cache.getClass())
        && !Callers.isApplicationCalling(cache)) {
      return OF_A_LIBRARY;
    }
    Followed known = ALL.get(cache);
    if (known != null
        && (known != OF_A_LIBRARY || !stores || Label.PUBLIC.covers(Custody.ofResults()))) {
      return known;
    }
    // The application's own class is code that keeps a value, or calls a cache that is followed.
    boolean follow =
        Author.of(cache.getClass()) == Author.LIBRARY
            && (IS_STANDARD.get(cache.getClass()) || Callers.isApplicationCalling(cache));
    Followed now = follow ? new Followed(CacheLibrary.of(cache.getClass())) : OF_A_LIBRARY;
    return ALL.merge(cache, now, (before, same) -> before == OF_A_LIBRARY ? now : before);
  }

  private boolean mayHaveStored() {
    return effect == Effect.LOADS
        || effect == Effect.EDITS
        || (scope != null && Custody.wasConsulted(scope));
  }

  void end(@Nullable Object result) {
    CURRENT.set(enclosing);
    if (scope != null) {
      boolean stored =
          mayHaveStored() && (effect == Effect.EDITS || !followed.ledger.holds(key, result));
      Label label = Custody.ofResults();
      scope.close();
      if (stored) {
        followed.record(key, Profile.isBare(result) ? result : SOME_VALUE, label, true);
      }
      followed.underWay.remove(this);
    }
    boolean tells =
        switch (effect) {
          case STORES -> key != null && !(result instanceof Boolean) && result != cache;
          case PRELOADS -> false;
          default -> !Boolean.FALSE.equals(result);
        };
    if (result != null && tells) {
      read(result);
    }
  }

  /** Without a result, only of an entry that is known to be there. */
  private void read(@Nullable Object result) {
    Label label = SharedValue.hold(result).join(followed.library.loadedApart());
    // These first, as each is recorded before it is taken out.
    for (CacheCall other : followed.underWay) {
      if (other.mayHaveStored() && (key == null || other.key == null || key.equals(other.key))) {
        label = label.join(other.caller.label());
      }
    }
    label = label.join(followed.unkeyed.settle());
    if (key == null) {
      label = label.join(followed.ledger.browse());
    } else if (result != null || followed.ledger.mayKnow(key)) {
      label = label.join(followed.ledger.labelOf(key, result));
    }
    if (!Custody.covers(label)
        && !Custody.gain(label, Ledger.ORIGIN)
        && Callers.isApplicationCalling(cache)) {
      CacheAccess.require(label);
    }
  }
}
