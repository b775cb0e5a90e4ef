package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Collections2;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Enumeration;
import java.util.Hashtable;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.Spliterator;
import java.util.Vector;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.springframework.util.ConcurrentReferenceHashMap;

/** Each way to walk each container that is made for sharing, while another request stores in it. */
@SuppressWarnings({"JdkObsolete", "ReturnValueIgnored", "CheckReturnValue"})
class RacingWalksTest extends MeshFixture {
  private static final List<String> KEYS = List.of("a", "b", "c", "d", "e", "f", "g", "h");

  /** No other request can store meanwhile. */
  private static final Pattern HOLDS_THE_LOCK =
      Pattern.compile(
          "a copying.*: removeIf|a (vector|table): the rest.*"
              + "|(properties|their entries|a vector|a table): (removeIf|forEach)");

  /** It takes out the entries first, and they have no way back to their map. */
  private static final String KEEPS_ENTRIES = "Spring's entries: halves";

  private final Keeper keeper = new Keeper();

  private record Shared(Collection<?> items, Consumer<String> store) {}

  private interface Walk {
    void over(Collection<?> items, Consumer<Object> each) throws Exception;
  }

  private static Shared values(
      Map<Object, Object> map, Function<Map<Object, Object>, Collection<?>> view) {
    KEYS.forEach(key -> map.put(key, "tea"));
    return new Shared(view.apply(map), value -> KEYS.forEach(key -> map.put(key, value)));
  }

  private static Shared adding(Collection<String> items, Collection<?> view) {
    items.addAll(KEYS);
    return new Shared(view, value -> KEYS.forEach(key -> items.add(key + value)));
  }

  private static Shared adding(Collection<String> items) {
    return adding(items, items);
  }

  private static Shared setting(List<String> items, Function<List<String>, Collection<?>> view) {
    items.addAll(KEYS);
    return new Shared(view.apply(items), value -> items.set(5, value));
  }

  private static <T> Collection<T> enumerated(Supplier<Enumeration<T>> items) {
    return new AbstractCollection<>() {
      @Override
      public Iterator<T> iterator() {
        return items.get().asIterator();
      }

      @Override
      public int size() {
        return KEYS.size();
      }
    };
  }

  private static Map<String, Supplier<Shared>> containers() {
    Map<String, Supplier<Shared>> all = new LinkedHashMap<>();
    all.put("a hash map", () -> values(new ConcurrentHashMap<>(), Map::values));
    all.put("its entries", () -> values(new ConcurrentHashMap<>(), Map::entrySet));
    all.put(
        "its view",
        () ->
            values(new ConcurrentHashMap<>(), map -> Collections.unmodifiableMap(map).entrySet()));
    all.put(
        "Guava's view",
        () ->
            values(
                new ConcurrentHashMap<>(),
                map -> Maps.transformValues(map, String::valueOf).values()));
    all.put(
        "Guava's filter",
        () ->
            values(
                new ConcurrentHashMap<>(), map -> Collections2.filter(map.values(), it -> true)));
    all.put("a skip list", () -> values(new ConcurrentSkipListMap<>(), Map::entrySet));
    all.put("in reverse", () -> values(new ConcurrentSkipListMap<>().descendingMap(), Map::values));
    all.put("properties", () -> values(new Properties(), Map::values));
    all.put("their entries", () -> values(new Properties(), Map::entrySet));
    all.put("Caffeine", () -> values(Caffeine.newBuilder().build().asMap(), Map::values));
    all.put(
        "a bounded Caffeine",
        () -> values(Caffeine.newBuilder().maximumSize(99).build().asMap(), Map::entrySet));
    all.put("Guava's cache", () -> values(CacheBuilder.newBuilder().build().asMap(), Map::values));
    all.put("Guava's map", () -> values(new MapMaker().weakKeys().makeMap(), Map::values));
    all.put("Spring's map", () -> values(new ConcurrentReferenceHashMap<>(), Map::values));
    all.put("a set of keys", () -> adding(ConcurrentHashMap.newKeySet()));
    all.put("a set from a map", () -> adding(Collections.newSetFromMap(new ConcurrentHashMap<>())));
    all.put("a sorted set", () -> adding(new ConcurrentSkipListSet<>()));
    all.put("a set in reverse", () -> adding(new ConcurrentSkipListSet<String>().descendingSet()));
    all.put("a queue", () -> adding(new ConcurrentLinkedQueue<>()));
    all.put("a deque", () -> adding(new ConcurrentLinkedDeque<>()));
    all.put("a copying set", () -> adding(new CopyOnWriteArraySet<>()));
    all.put("a copying list", () -> setting(new CopyOnWriteArrayList<>(), list -> list));
    all.put("a vector", () -> setting(new Vector<>(), list -> list));
    all.put(
        "its enumeration",
        () -> setting(new Vector<>(), list -> enumerated(((Vector<String>) list)::elements)));
    all.put("a table", () -> values(new Hashtable<>(), Map::values));
    all.put("a multiset", () -> adding(ConcurrentHashMultiset.create()));
    all.put(
        "a union",
        () -> {
          Set<String> set = ConcurrentHashMap.newKeySet();
          return adding(set, Sets.union(Set.of("z"), set));
        });
    all.put("Spring's entries", () -> values(new ConcurrentReferenceHashMap<>(), Map::entrySet));
    all.put(
        "Spring's set",
        () -> adding(Collections.newSetFromMap(new ConcurrentReferenceHashMap<>())));
    all.put(
        "Guava's set",
        () -> adding(Collections.newSetFromMap(new MapMaker().weakValues().makeMap())));
    all.put(
        "Caffeine's keys",
        () ->
            adding(
                Collections.newSetFromMap(Caffeine.newBuilder().<String, Boolean>build().asMap())));
    return all;
  }

  private static Map<String, Walk> walks() {
    Map<String, Walk> all = new LinkedHashMap<>();
    all.put(
        "a loop",
        (items, each) -> {
          for (Object item : items) {
            each.accept(item);
          }
        });
    all.put("forEach", Collection::forEach);
    all.put("the rest of an iterator", (items, each) -> items.iterator().forEachRemaining(each));
    all.put("a stream", (items, each) -> items.stream().forEach(each));
    all.put("a search", (items, each) -> items.stream().anyMatch(item -> isShown(each, item)));
    all.put(
        "a stream's iterator",
        (items, each) -> items.stream().map(String::valueOf).iterator().forEachRemaining(each));
    all.put(
        "an inner stream",
        (items, each) -> Stream.of(items).flatMap(Collection::stream).forEach(each));
    all.put(
        "removeIf",
        (items, each) -> {
          try {
            items.removeIf(item -> isShown(each, item));
          } catch (UnsupportedOperationException e) {
            items.forEach(each);
          }
        });
    all.put(
        "halves",
        (items, each) -> {
          Spliterator<?> rest = items.spliterator();
          Spliterator<?> half = rest.trySplit();
          if (half != null) {
            half.forEachRemaining(each);
          }
          rest.forEachRemaining(each);
        });
    all.put(
        "an enumeration",
        (items, each) -> Collections.enumeration(items).asIterator().forEachRemaining(each));
    return all;
  }

  private static boolean isShown(Consumer<Object> each, Object item) {
    each.accept(item);
    return false;
  }

  /** Says what the walk saw of the value, and whether it had religion by then. */
  private String race(Shared shared, Walk walk, Callable<String> value) throws Exception {
    keeper.keep("not begun");
    Consumer<Object> each =
        item -> {
          if (keeper.kept().equals("not begun")) {
            keeper.keep("missed");
            try {
              keeper.elsewhere(() -> request(() -> shared.store.accept(value.call() + "!")));
            } catch (Exception e) {
              throw new AssertionError(e);
            }
          } else if (keeper.kept().equals("missed") && item.toString().contains("!")) {
            keeper.keep(Zone.current().label().covers(religion) ? "raised" : "not raised");
          }
        };
    request(() -> walk.over(shared.items, each));
    return keeper.kept();
  }

  @Test
  void aWalkHasTheLabelOfEachItemThatItMeets() throws Exception {
    List<String> wrong = new ArrayList<>();
    int met = 0;
    for (var container : containers().entrySet()) {
      for (var walk : walks().entrySet()) {
        String name = container.getKey() + ": " + walk.getKey();
        if (HOLDS_THE_LOCK.matcher(name).matches() || name.equals(KEEPS_ENTRIES)) {
          continue;
        }
        String faith = race(container.getValue().get(), walk.getValue(), this::readReligion);
        String rain = race(container.getValue().get(), walk.getValue(), () -> "rain");
        met += faith.equals("missed") ? 0 : 1;
        if (faith.equals("not raised") || rain.equals("raised")) {
          wrong.add(name);
        }
      }
    }
    assertThat(wrong).isEmpty();
    assertThat(met).isGreaterThan(200);
  }
}
