package dev.pmesh.weaver.heap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import io.netty.util.AttributeKey;
import io.netty.util.DefaultAttributeMap;
import java.beans.PropertyChangeSupport;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.Serializable;
import java.io.StringWriter;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Hashtable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.mutable.MutableObject;
import org.junit.jupiter.api.Test;
import org.springframework.core.env.StandardEnvironment;
import org.springframework.util.CollectionUtils;
import org.springframework.util.LinkedCaseInsensitiveMap;

/** Places in the heap that one request writes and another reads. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored"})
class SharedPlacesTest extends PlacesFixture {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static String lastSeen = "";

  static class Bean implements Cloneable, Serializable {
    static final AtomicReferenceFieldUpdater<Bean, String> NOTE =
        AtomicReferenceFieldUpdater.newUpdater(Bean.class, String.class, "note");

    public final List<String> items = new ArrayList<>();
    public final String[] tags = {""};
    private final String[] words = {""};
    public volatile String note = "";
    String town = "York";
    long count;

    public String[] getWords() {
      return words;
    }

    Bean copy() throws CloneNotSupportedException {
      return (Bean) super.clone();
    }

    Bean twin() throws CloneNotSupportedException {
      return (Bean) clone();
    }
  }

  @Test
  void fields() throws Exception {
    assertCarries(Bean::new, (bean, faith) -> bean.note = faith, bean -> bean.note);
    assertCarries(Bean::new, (bean, faith) -> bean.count = faith.length(), bean -> bean.count);
    assertCarries(Bean::new, (bean, faith) -> bean.note = faith, Bean::copy);
    assertCarries(Bean::new, (bean, faith) -> bean.note = faith, Bean::twin);
    assertCarries(MutableObject<String>::new, MutableObject::setValue, Object::toString);
    request(() -> lastSeen = readReligion());
    assertRaises(() -> assertThat(lastSeen).isEqualTo("a faith"));
  }

  @Test
  void aFieldsNeighbourAndACountThatNobodyReadsRaiseNobody() throws Exception {
    Bean bean = new Bean();
    AtomicLong views = new AtomicLong();
    long[] buckets = new long[1];
    List<String> log = new ArrayList<>();
    Runnable count =
        () -> {
          bean.count++;
          buckets[0] += 2;
          views.incrementAndGet();
          log.add(bean.town);
        };
    request(
        () -> {
          bean.note = readReligion();
          count.run();
        });
    assertDoesNotRaise(count::run);
    assertRaises(() -> assertThat(bean.count).isEqualTo(2));
    assertRaises(() -> assertThat(buckets[0]).isEqualTo(4));
    assertRaises(() -> assertThat(views.get()).isEqualTo(2));
    assertRaises(() -> assertThat(log.get(0)).isEqualTo("York"));
  }

  @Test
  void reflectionAndHandles() throws Exception {
    Field note = Bean.class.getField("note");
    VarHandle handle = MethodHandles.lookup().unreflectVarHandle(note);
    @SuppressWarnings("unchecked") // The JDK calls the handle, as a framework would.
    Function<Object, Object> getter =
        MethodHandleProxies.asInterfaceInstance(
            Function.class, MethodHandles.lookup().unreflectGetter(note));
    assertCarries(
        Bean::new, (bean, faith) -> bean.note = faith, bean -> Optional.of(bean).map(getter));
    assertCarries(Bean::new, note::set, bean -> bean.note);
    assertCarries(Bean::new, (bean, faith) -> bean.note = faith, note::get);
    assertCarries(Bean::new, Bean.NOTE::set, bean -> bean.note);
    assertCarries(Bean::new, (bean, faith) -> handle.set(bean, faith), bean -> handle.get(bean));
  }

  @Test
  void arrays() throws Exception {
    assertCarries(() -> new String[1], (array, faith) -> array[0] = faith, array -> array[0]);
    assertCarries(
        () -> new char[3],
        (array, faith) -> faith.getChars(0, 3, array, 0),
        array -> new String(array));
    assertCarries(
        () -> new String[1], (array, faith) -> Arrays.fill(array, faith), Arrays::toString);
    assertCarries(
        () -> new byte[9],
        (array, faith) -> ByteBuffer.wrap(array).put(faith.getBytes(UTF_8)),
        array -> array[0]);
  }

  @Test
  void containersAndTheirViews() throws Exception {
    Supplier<List<String>> list = () -> new ArrayList<>(List.of("tea"));
    Supplier<Map<String, String>> map = () -> new HashMap<>(Map.of("ann", ""));
    assertCarries(list, List::add, all -> Collections.unmodifiableList(all).get(0));
    assertCarries(
        list, (all, faith) -> all.subList(0, 1).set(0, faith), all -> String.join(",", all));
    assertCarries(list, (all, faith) -> Stream.of(faith).forEach(all::add), List::size);
    assertCarries(
        list,
        (all, faith) -> Stream.of(faith).collect(Collectors.toCollection(() -> all)),
        List::size);
    assertCarries(
        list, (all, faith) -> Collections.addAll(all, faith), all -> all.stream().count());
    assertCarries(list, (all, faith) -> all.clear(), List::isEmpty);
    assertCarries(map, (all, faith) -> all.put(faith, ""), Map::keySet);
    assertCarries(map, (all, faith) -> all.keySet().remove("ann"), all -> all.get("ann"));
    assertCarries(
        map,
        (all, faith) -> all.entrySet().forEach(entry -> entry.setValue(faith)),
        all -> all.get("ann"));
    assertCarries(
        StringWriter::new, (text, faith) -> new PrintWriter(text).print(faith), Object::toString);
    assertCarries(
        AtomicReference<String>::new,
        (box, faith) -> box.updateAndGet(old -> faith),
        AtomicReference::get);
  }

  @Test
  void frameworksObjects() throws Exception {
    AttributeKey<String> key = AttributeKey.valueOf("faith");
    assertCarries(
        DefaultAttributeMap::new,
        (all, faith) -> all.attr(key).set(faith),
        all -> all.attr(key).get());
    PropertyChangeSupport events = new PropertyChangeSupport(this);
    request(() -> events.firePropertyChange("faith", "", readReligion()));
    assertDoesNotRaise(() -> events.firePropertyChange("town", "", "York"));
    assertCarries(
        ArrayList<String>::new,
        (all, faith) -> CollectionUtils.mergeArrayIntoCollection(new String[] {faith}, all),
        List::size);
    assertCarries(
        HashMap<String, String>::new,
        (all, faith) -> JSON.readerForUpdating(all).readValue("{\"" + faith + "\": 1}"),
        Map::size);
    assertCarries(
        ArrayListMultimap::<String, String>create,
        (all, faith) -> all.get("ann").add(faith),
        all -> all.values());
    assertCarries(
        HashBasedTable::<String, String, String>create,
        (all, faith) -> all.row("ann").put("faith", faith),
        all -> all.get("ann", "faith"));
    assertCarries(
        LinkedCaseInsensitiveMap<String>::new,
        (all, faith) -> all.put("ANN", faith),
        all -> all.get("ann"));
    assertCarries(
        StandardEnvironment::new,
        StandardEnvironment::addActiveProfile,
        StandardEnvironment::getActiveProfiles);
    assertCarries(
        () -> JSON.createObjectNode().<ObjectNode>set("ann", JSON.createObjectNode()),
        (root, faith) -> ((ObjectNode) root.get("ann")).put("faith", faith),
        Object::toString);
  }

  @Test
  void whatASerialiserWalksOver() throws Exception {
    Supplier<List<Bean>> nested = () -> List.of(new Bean());
    for (Read<List<Bean>> serialiser :
        List.<Read<List<Bean>>>of(JSON::writeValueAsString, SharedPlacesTest::serialise)) {
      assertCarries(nested, (beans, faith) -> beans.get(0).items.add(faith), serialiser);
      assertCarries(nested, (beans, faith) -> beans.get(0).note = faith, serialiser);
      assertCarries(nested, (beans, faith) -> beans.get(0).tags[0] = faith, serialiser);
      assertCarries(nested, (beans, faith) -> beans.get(0).words[0] = faith, serialiser);
    }
  }

  private static Object serialise(Object value) throws IOException {
    try (ObjectOutputStream out = new ObjectOutputStream(OutputStream.nullOutputStream())) {
      out.writeObject(value);
      return out;
    }
  }

  @Test
  void aHashMapHasALabelForEachKey() throws Exception {
    Map<String, String> bounded =
        new LinkedHashMap<>(16, 0.75f, true) {
          @Override
          protected boolean removeEldestEntry(Map.Entry<String, String> eldest) {
            return size() > 9;
          }
        };
    for (Map<String, String> map :
        List.of(
            new HashMap<String, String>(),
            new ConcurrentHashMap<String, String>(),
            Collections.synchronizedMap(bounded))) {
      request(() -> map.put("ann", readReligion()));
      assertDoesNotRaise(() -> map.put("weather", "rain"));
      request(() -> List.of(readReligion(), map.computeIfAbsent("weather", key -> "snow")));
      assertDoesNotRaise(() -> assertThat(map.get("weather")).isEqualTo("rain"));
      assertRaises(() -> assertThat(map.get("ann")).isEqualTo("a faith"));
    }
  }

  @Test
  void eachKeyOfALargeMapHasItsOwnLabel() throws Exception {
    int size = 3 * Cell.SPARE_KEYS;
    for (Map<Integer, String> map :
        List.<Map<Integer, String>>of(new HashMap<>(), new ConcurrentHashMap<>())) {
      request(() -> IntStream.range(0, size).forEach(key -> map.put(key, readReligion())));
      request(() -> map.put(size, "tea"));
      assertDoesNotRaise(() -> assertThat(map.get(-1)).isNull());
      assertDoesNotRaise(() -> assertThat(map.get(size)).isEqualTo("tea"));
      assertRaises(() -> assertThat(map.get(0)).isEqualTo("a faith"));
      assertRaises(() -> assertThat(map.get(size - 1)).isEqualTo("a faith"));
    }
  }

  @Test
  @SuppressWarnings("JdkObsolete") // It forgets no key's stamp.
  void aMapThatTooManyLabelledKeysHaveLeftHasOneLabel() throws Exception {
    Map<Integer, String> map = new Hashtable<>();
    request(
        () ->
            IntStream.range(0, Cell.SPARE_KEYS + 100)
                .forEach(
                    key -> {
                      map.put(key, readReligion());
                      map.remove(key - 1);
                    }));
    for (int key : new int[] {-2, 0, Cell.SPARE_KEYS + 99}) {
      assertRaises(() -> String.valueOf(map.get(key)));
    }
  }

  @Test
  void aLoadedValueHasItsLabelBeforeAnyoneCanReadIt() throws Exception {
    List<Boolean> raised = new CopyOnWriteArrayList<>();
    Map<String, String> map =
        new LinkedHashMap<>() {
          /** It runs after the store, and before the call that stored returns. */
          @Override
          protected boolean removeEldestEntry(Map.Entry<String, String> eldest) {
            Zone reader = newZone();
            try (Scope other = reader.bind()) {
              assertThat(get("ann")).isEqualTo("a faith");
            }
            return !raised.add(reader.label().covers(religion));
          }
        };
    request(() -> map.computeIfAbsent("ann", key -> readReligion()));
    request(() -> assertThat(raised).containsExactly(true));
  }

  @Test
  void aBatchThatRequestsShareHasTheLabelOfEachKey() throws Exception {
    Map<String, CompletableFuture<Integer>> batch = new LinkedHashMap<>();
    Runnable dispatch = () -> batch.forEach((key, result) -> result.complete(key.length()));
    CompletableFuture<Integer> weather = new CompletableFuture<>();
    request(() -> batch.put("tea", new CompletableFuture<>()));
    assertDoesNotRaise(dispatch::run);
    request(() -> batch.put(readReligion(), new CompletableFuture<>()));
    assertDoesNotRaise(() -> batch.put("rain", weather));
    assertRaises(dispatch::run);
    assertRaises(weather::join);
  }

  @Test
  void aSealedValueRaisesOnlyWhoOpensIt() throws Exception {
    Map<String, Sealed<String>> map = new HashMap<>();
    List<Sealed<String>> list = new ArrayList<>();
    request(() -> map.put("ann", Sealed.of(readReligion())));
    request(() -> list.add(Sealed.of(readReligion())));
    assertDoesNotRaise(() -> assertThat(map.get("ann")).isNotSameAs(list.get(0)));
    assertRaises(() -> list.get(0).open());
    assertRaises(() -> assertThat(map.keySet()).hasSize(1));
  }

  @Test
  void aDeclassifierReleasesOnlyItsOwnRequestsWrites() throws Exception {
    Bean bean = new Bean();
    request(
        () -> {
          bean.note = readReligion();
          enforcer.declassify("order", () -> bean.note + sendTo("ads"));
        });
    request(
        () -> {
          readReligion();
          assertBlocked(() -> enforcer.declassify("order", () -> bean.note + sendTo("ads")));
        });
  }

  @Test
  void aCallbackHasTheLabelOfWhatItCapturedOnAnyThread() throws Exception {
    CompletableFuture<String> byLambda = new CompletableFuture<>();
    CompletableFuture<String> byClass = new CompletableFuture<>();
    CompletableFuture<String> weather = new CompletableFuture<>();
    request(() -> onForeignThread(() -> weather.complete("rain")));
    request(
        () -> {
          String faith = readReligion();
          onForeignThread(() -> byLambda.complete(faith));
          onForeignThread(
              new Runnable() {
                @Override
                public void run() {
                  byClass.complete(faith);
                }
              });
        });
    assertRaises(byLambda::join);
    assertRaises(byClass::join);
    assertDoesNotRaise(weather::join);
  }
}
