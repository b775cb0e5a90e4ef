package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.TreeMultiset;
import dev.pmesh.enforcer.Zone;
import java.io.ByteArrayOutputStream;
import java.io.NotSerializableException;
import java.io.ObjectOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.springframework.util.LinkedCaseInsensitiveMap;

/** Pairs each way to write a container that has no barriers with each way to read it. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "JdkObsolete", "IdentityHashMapUsage"})
class ContainersTest extends PlacesFixture {
  private static final ObjectMapper JSON = new ObjectMapper();
  private final List<String> wrong = new ArrayList<>();
  private int shown;

  record Page(Object items) {}

  record Kept(Map<String, String> map, Page keys, Page values, Page entries) {}

  /** None of these makes a call of its own to the container. */
  private static <T> List<Read<T>> withWalkers(List<Read<T>> own) {
    List<Read<T>> all = new ArrayList<>(own);
    all.add(items -> JSON.writeValueAsString(new Page(items)));
    all.add(items -> JSON.writeValueAsString(Collections.singletonList(items)));
    all.add(items -> new Page(items).toString());
    all.add(
        items -> {
          ByteArrayOutputStream bytes = new ByteArrayOutputStream();
          new ObjectOutputStream(bytes).writeObject(Collections.singletonList(items));
          return bytes.toString(ISO_8859_1);
        });
    return all;
  }

  private <T> void tryAll(Supplier<T> make, List<Write<T>> writes, List<Read<T>> reads)
      throws Exception {
    for (Write<T> write : writes) {
      for (Read<T> read : reads) {
        T secret = make.get();
        T harmless = make.get();
        try {
          request(() -> write.to(secret, readReligion()));
          request(() -> write.to(harmless, "a hobby"));
          assertDoesNotRaise(() -> read.from(harmless));
          request(
              () -> {
                if (String.valueOf(read.from(secret)).contains("a faith")) {
                  assertThat(Zone.current().label().covers(religion)).isTrue();
                }
              });
          shown++;
        } catch (UnsupportedOperationException | ClassCastException | NotSerializableException e) {
          // This container does not offer that.
        } catch (AssertionError e) {
          wrong.add(
              "%s, writer %d, reader %d"
                  .formatted(
                      (secret instanceof Kept kept ? kept.map : secret).getClass().getName(),
                      writes.indexOf(write),
                      reads.indexOf(read)));
        }
      }
    }
  }

  private static List<UnaryOperator<Map<String, String>>> kindsOfMap() {
    return List.of(
        HashMap::new,
        LinkedHashMap::new,
        TreeMap::new,
        Hashtable::new,
        WeakHashMap::new,
        IdentityHashMap::new,
        ConcurrentHashMap::new,
        ConcurrentSkipListMap::new,
        HashBiMap::create,
        first -> new TreeMap<>(first).headMap("z"),
        first -> new TreeMap<>(first).descendingMap(),
        first -> new ConcurrentSkipListMap<>(first).headMap("z"),
        first -> Collections.synchronizedMap(new HashMap<>(first)),
        first -> {
          Map<String, String> headers = new LinkedCaseInsensitiveMap<>();
          headers.putAll(first);
          return headers;
        });
  }

  @Test
  void maps() throws Exception {
    List<Write<Map<String, String>>> writes =
        List.of(
            (map, value) -> map.put("ann", value),
            (map, value) -> map.put(value, ""),
            (map, value) -> map.putAll(Map.of("ann", value)),
            (map, value) -> map.replace("ann", value),
            (map, value) -> map.merge("ann", value, (old, next) -> next),
            (map, value) -> map.compute("ann", (key, old) -> value),
            (map, value) -> map.replaceAll((key, old) -> value),
            (map, value) -> map.entrySet().iterator().next().setValue(value),
            (map, value) -> map.entrySet().forEach(entry -> entry.setValue(value)));
    List<Read<Map<String, String>>> reads =
        withWalkers(
            List.of(
                map -> map.get("ann"),
                map -> map.getOrDefault("ann", ""),
                map -> map.put("ann", "x"),
                map -> map.putIfAbsent("ann", "x"),
                map -> map.replace("ann", "x"),
                map -> map.remove("ann"),
                map -> map.computeIfAbsent("ann", key -> "x"),
                map -> map.merge("ann", "x", String::concat),
                map -> map.containsValue("a faith") ? "a faith" : "",
                map -> new ArrayList<>(map.values()),
                map -> new ArrayList<>(map.keySet()),
                map -> map.values().stream().toList(),
                map -> map.entrySet().stream().map(Map.Entry::getValue).toList(),
                map -> new HashMap<>(map),
                map -> new TreeMap<>(map),
                ImmutableMap::copyOf,
                Object::toString));
    for (UnaryOperator<Map<String, String>> kind : kindsOfMap()) {
      tryAll(() -> kind.apply(Map.of("ann", "unknown")), writes, reads);
    }
    assertThat(wrong).isEmpty();
    assertThat(shown).isGreaterThan(2000);
  }

  /** The view is taken before the write, so only a barrier inside it can tell. */
  @Test
  void viewsThatAreKept() throws Exception {

    for (UnaryOperator<Map<String, String>> kind : kindsOfMap()) {
      this.<Kept>tryAll(
          () -> {
            Map<String, String> map = kind.apply(Map.of());
            return new Kept(
                map, new Page(map.keySet()), new Page(map.values()), new Page(map.entrySet()));
          },
          List.of((kept, value) -> kept.map.put(value, value)),
          List.of(
              kept -> kept.keys.toString(),
              kept -> JSON.writeValueAsString(kept.values),
              kept -> JSON.writeValueAsString(kept.entries)));
    }
    assertThat(wrong).isEmpty();
    assertThat(shown).isEqualTo(3 * kindsOfMap().size());
  }

  @Test
  void collections() throws Exception {
    List<UnaryOperator<Collection<String>>> kinds =
        List.of(
            ArrayList::new,
            LinkedList::new,
            Vector::new,
            ArrayDeque::new,
            PriorityQueue::new,
            HashSet::new,
            LinkedHashSet::new,
            TreeSet::new,
            CopyOnWriteArrayList::new,
            CopyOnWriteArraySet::new,
            ConcurrentSkipListSet::new,
            HashMultiset::create,
            TreeMultiset::create,
            first -> EvictingQueue.create(3),
            first -> Arrays.asList(first.toArray(String[]::new)),
            first -> new ArrayList<>(first).subList(0, 1),
            first -> new LinkedList<>(first).subList(0, 1),
            first -> new CopyOnWriteArrayList<>(first).subList(0, 1),
            first -> new TreeSet<>(first).descendingSet(),
            first -> Collections.synchronizedList(new ArrayList<>(first)),
            first -> Collections.newSetFromMap(new WeakHashMap<>()),
            first -> ConcurrentHashMap.newKeySet());
    List<Write<Collection<String>>> writes =
        List.of(
            Collection::add,
            (all, value) -> all.addAll(List.of(value)),
            Collections::addAll,
            (all, value) -> ((List<String>) all).set(0, value),
            (all, value) -> ((List<String>) all).replaceAll(old -> value),
            (all, value) -> ((List<String>) all).listIterator().add(value));
    List<Read<Collection<String>>> reads =
        withWalkers(
            List.of(
                all -> all.contains("a faith") ? "a faith" : "",
                all -> all.stream().toList(),
                all -> Arrays.toString(all.toArray()),
                all -> String.join(",", all),
                ArrayList::new,
                ImmutableList::copyOf,
                Object::toString));
    for (UnaryOperator<Collection<String>> kind : kinds) {
      tryAll(() -> kind.apply(List.of("unknown")), writes, reads);
    }
    assertThat(wrong).isEmpty();
    assertThat(shown).isGreaterThan(800);
  }
}
