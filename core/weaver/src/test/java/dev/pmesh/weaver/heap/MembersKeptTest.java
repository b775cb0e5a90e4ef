package dev.pmesh.weaver.heap;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A request shares an object, and only then learns its member and fills it. So nothing but the
 * object's own header says whose data it has.
 */
// Each case is one line of a table.
@SuppressWarnings({"ArrayRecordComponent", "ReturnValueIgnored", "CheckReturnValue"})
class MembersKeptTest extends MeshFixture {
  private static final int READER = 5;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** The routes that keep no request's members. */
  private static final Set<String> UNSEEN =
      Set.of(
          "Collections.addAll",
          "a collector",
          "a framework",
          "a future",
          "a list that a later request has copied",
          "a set field",
          "arraycopy");

  private final Keeper keeper = new Keeper();
  private final List<Step> laterRequests = new ArrayList<>();
  private int othersEach;
  private int nextMember = 100;

  /** A way in which one request leaves an object for others. */
  private record Route(Give give, Callable<Object> take) {}

  private interface Give {
    void accept(Object value) throws Exception;
  }

  private interface Use<T, R> {
    R on(T value) throws Exception;
  }

  private interface Fill<T> {
    void with(T value, int member) throws Exception;
  }

  private record Shape<T>(Callable<T> make, Fill<T> fill, Use<T, Object> read) {
    @SuppressWarnings("unchecked") // It is one that this has made.
    String show(Object made) throws Exception {
      return String.valueOf(read.on((T) made));
    }
  }

  private record Case(String name, int member, Route route, Shape<?> shape) {}

  private record Profile(String city, Object likes) {}

  private static final class Session {
    Object cart = "";
  }

  private static final Shape<int[]> NUMBERS =
      new Shape<>(() -> new int[4], MembersKeptTest::fill, MembersKeptTest::most);

  @BeforeEach
  void askConsent() throws Exception {
    mesh.apply(POLICY + "consent: {ads: opt_out}\nsubjects: {home: none}\n");
    letRequestsPass(1, 1);
  }

  private static void fill(int[] items, int value) {
    for (int i = 0; i < items.length; i++) {
      items[i] = value;
    }
  }

  private static int most(int[] items) {
    int most = 0;
    for (int item : items) {
      most = Math.max(most, item);
    }
    return most;
  }

  private static Object last(Iterable<?> items) {
    Object last = "";
    for (Object item : items) {
      last = item;
    }
    return last;
  }

  private static int copied(int[] items) {
    int[] copy = new int[items.length];
    for (int i = 0; i < items.length; i++) {
      copy[i] = items[i];
    }
    return copy[1];
  }

  private static int underItsLock(int[] items) {
    synchronized (items) {
      return most(items);
    }
  }

  private static void fillUnderItsLock(int[] items, int value) {
    synchronized (items) {
      fill(items, value);
      items.notifyAll();
    }
  }

  private static Shape<int[]> numbers(Use<int[], Object> read) {
    return new Shape<>(NUMBERS.make, NUMBERS.fill, read);
  }

  private static Shape<List<Integer>> list(Use<List<Integer>, Object> read) {
    return new Shape<>(ArrayList::new, List::add, read);
  }

  private static Shape<Map<String, Integer>> map(
      Callable<Map<String, Integer>> make, Use<Map<String, Integer>, Object> read) {
    return new Shape<>(make, (map, member) -> map.put("id", member), read);
  }

  private static Shape<Collection<Integer>> items(Callable<Collection<Integer>> make) {
    return new Shape<>(make, Collection::add, MembersKeptTest::last);
  }

  private Map<String, Shape<?>> shapes() {
    Map<String, Shape<?>> all = new LinkedHashMap<>();
    all.put("a loop", NUMBERS);
    all.put("an item", numbers(items -> items[2]));
    all.put("a loop that copies", numbers(MembersKeptTest::copied));
    all.put("a clone", numbers(items -> items.clone()[0]));
    all.put("a stream of numbers", numbers(items -> Arrays.stream(items).max().orElseThrow()));
    all.put("an array as JSON", numbers(items -> JSON.writeValueAsString(List.of(items))));
    all.put("a read under a lock", numbers(MembersKeptTest::underItsLock));
    all.put(
        "a write under a lock",
        new Shape<>(NUMBERS.make, MembersKeptTest::fillUnderItsLock, NUMBERS.read));
    all.put("Arrays.fill", new Shape<>(NUMBERS.make, Arrays::fill, Arrays::toString));
    all.put(
        "a row",
        new Shape<>(() -> new int[3][3], (rows, id) -> fill(rows[1], id), Arrays::deepToString));
    all.put(
        "a write by another thread",
        new Shape<>(
            NUMBERS.make,
            (items, id) -> CompletableFuture.runAsync(() -> fill(items, id)).join(),
            NUMBERS.read));
    all.put(
        "a write in an inner zone",
        new Shape<>(
            NUMBERS.make, (items, id) -> enforcer.subZone(() -> items[0] = id), NUMBERS.read));
    all.put(
        "a write after another member's",
        new Shape<>(
            NUMBERS.make,
            (items, id) -> {
              items[0] = id;
              Zone.current().join(enforcer.consent().of(READER), "a row");
              items[1] = READER;
            },
            NUMBERS.read));
    all.put("a list's item", list(items -> items.get(0)));
    all.put("a list's iterator", list(MembersKeptTest::last));
    all.put("a list's stream", list(items -> items.stream().toList()));
    all.put("a part of a list", list(items -> items.subList(0, 1)));
    all.put("a list's copy", list(items -> List.copyOf(items)));
    all.put("a list's view", list(items -> Collections.unmodifiableList(items).get(0)));
    all.put("a reference to get", list(items -> Stream.of(0).map(items::get).toList()));
    all.put("reflection", list(items -> List.class.getMethod("get", int.class).invoke(items, 0)));
    all.put("a list as JSON", list(items -> JSON.writeValueAsString(Map.of("ids", items))));
    all.put(
        "a list's size",
        new Shape<List<Integer>>(
            ArrayList::new, (items, id) -> items.addAll(Collections.nCopies(id, 0)), List::size));
    all.put("a key", map(HashMap::new, map -> requireNonNull(map.get("id"))));
    all.put("a key or a default", map(LinkedHashMap::new, map -> map.getOrDefault("id", 0)));
    all.put("a map's values", map(HashMap::new, map -> last(map.values())));
    all.put("a map's entries", map(HashMap::new, map -> last(map.entrySet())));
    all.put("a sorted map", map(TreeMap::new, Map::toString));
    all.put("a set", items(HashSet::new));
    all.put("a sorted set", items(TreeSet::new));
    all.put("a deque", items(ArrayDeque::new));
    all.put("bits", new Shape<>(BitSet::new, BitSet::set, bits -> bits.nextSetBit(0)));
    all.put("a text", new Shape<>(StringBuilder::new, StringBuilder::append, text -> text + ""));
    all.put(
        "a buffer",
        new Shape<>(
            () -> ByteBuffer.allocate(4), (out, id) -> out.putInt(0, id), in -> in.getInt(0)));
    all.put(
        "a stream of bytes",
        new Shape<>(
            ByteArrayOutputStream::new,
            (out, id) -> out.writeBytes(ByteBuffer.allocate(4).putInt(id).array()),
            out -> ByteBuffer.wrap(out.toByteArray()).getInt()));
    all.put(
        "a tree of JSON",
        new Shape<>(
            () -> JSON.createObjectNode(), (node, id) -> node.put("id", id), Object::toString));
    return all;
  }

  private static <T> Route route(T place, Put<T> put, Use<T, Object> take) {
    return new Route(value -> put.in(place, value), () -> take.on(place));
  }

  private interface Put<T> {
    void in(T place, Object value) throws Exception;
  }

  private static Route field() {
    return route(new Session(), (session, value) -> session.cart = value, session -> session.cart);
  }

  private static Route byKey(Map<Integer, Object> place, Put<Map<Integer, Object>> put) {
    return route(place, put, map -> requireNonNull(map.get(1)));
  }

  private static Route queue(Queue<Object> place) {
    return route(place, Queue::add, queue -> requireNonNull(queue.peek()));
  }

  private static Route inAList(List<Object> place, Put<List<Object>> put) {
    return route(place, put, list -> list.get(0));
  }

  private static Route inAField(Function<Object, Object> wrap, Use<Object, Object> unwrap) {
    return wrapped(field(), wrap, unwrap);
  }

  private static Route inARecord(Route place) {
    return wrapped(place, it -> new Profile("Oslo", it), it -> ((Profile) it).likes());
  }

  private static Route wrapped(
      Route place, Function<Object, Object> wrap, Use<Object, Object> unwrap) {
    return new Route(
        value -> place.give.accept(wrap.apply(value)), () -> unwrap.on(place.take.call()));
  }

  private Map<String, Supplier<Route>> routes() {
    Map<String, Supplier<Route>> all = new LinkedHashMap<>();
    all.put("a field", MembersKeptTest::field);
    all.put("an array", () -> route(new Object[1], (row, it) -> row[0] = it, row -> row[0]));
    all.put("put", () -> byKey(new HashMap<>(), (map, it) -> map.put(1, it)));
    all.put("putAll", () -> byKey(new HashMap<>(), (map, it) -> map.putAll(Map.of(1, it))));
    all.put("putIfAbsent", () -> byKey(new TreeMap<>(), (map, it) -> map.putIfAbsent(1, it)));
    all.put(
        "merge",
        () -> byKey(new ConcurrentHashMap<>(), (map, it) -> map.merge(1, it, (a, b) -> b)));
    all.put(
        "compute",
        () -> byKey(new ConcurrentHashMap<>(), (map, it) -> map.compute(1, (id, old) -> it)));
    all.put(
        "a locked map",
        () -> byKey(Collections.synchronizedMap(new HashMap<>()), (map, it) -> map.put(1, it)));
    all.put(
        "Caffeine's map",
        () ->
            byKey(
                Caffeine.newBuilder().<Integer, Object>build().asMap(),
                (map, it) -> map.put(1, it)));
    all.put(
        "Caffeine's loader",
        () ->
            route(
                Caffeine.newBuilder().<Integer, Object>build(),
                (cache, it) -> cache.get(1, id -> it),
                cache -> requireNonNull(cache.getIfPresent(1))));
    all.put(
        "Guava's loader",
        () ->
            route(
                CacheBuilder.newBuilder().<Integer, Object>build(),
                (cache, it) -> cache.get(1, () -> it),
                cache -> requireNonNull(cache.getIfPresent(1))));
    all.put(
        "a multimap",
        () ->
            route(
                ArrayListMultimap.<Integer, Object>create(),
                (map, it) -> map.put(1, it),
                map -> map.get(1).get(0)));
    all.put("add", () -> inAList(new CopyOnWriteArrayList<>(), List::add));
    all.put(
        "Collections.addAll",
        () -> inAList(new ArrayList<>(), (list, it) -> Collections.addAll(list, it)));
    all.put(
        "forEach", () -> inAList(new ArrayList<>(), (list, it) -> List.of(it).forEach(list::add)));
    all.put(
        "a collector",
        () ->
            inAList(
                new ArrayList<>(),
                (list, it) -> Stream.of(it).collect(Collectors.toCollection(() -> list))));
    all.put(
        "arraycopy",
        () ->
            route(
                new Object[1],
                (row, it) -> System.arraycopy(new Object[] {it}, 0, row, 0, 1),
                row -> row[0]));
    all.put(
        "a blocking queue",
        () ->
            route(
                new LinkedBlockingQueue<>(),
                LinkedBlockingQueue::put,
                queue -> requireNonNull(queue.peek())));
    all.put("a concurrent queue", () -> queue(new ConcurrentLinkedQueue<>()));
    all.put("a plain queue", () -> queue(new ArrayDeque<>()));
    all.put(
        "a reference",
        () -> route(new AtomicReference<Object>(""), AtomicReference::set, AtomicReference::get));
    all.put(
        "compareAndSet",
        () ->
            route(
                new AtomicReference<Object>(""),
                (ref, it) -> ref.compareAndSet("", it),
                AtomicReference::get));
    all.put(
        "updateAndGet",
        () ->
            route(
                new AtomicReference<Object>(""),
                (ref, it) -> ref.updateAndGet(old -> it),
                AtomicReference::get));
    all.put(
        "references",
        () ->
            route(
                new AtomicReferenceArray<>(1), (refs, it) -> refs.set(0, it), refs -> refs.get(0)));
    all.put(
        "a future",
        () ->
            route(new CompletableFuture<>(), CompletableFuture::complete, CompletableFuture::join));
    all.put("a record", () -> inARecord(field()));
    all.put(
        "a lambda", () -> inAField(it -> (Supplier<?>) () -> it, it -> ((Supplier<?>) it).get()));
    all.put("a sealed value", () -> inAField(Sealed::of, it -> ((Sealed<?>) it).open()));
    all.put("a frozen list", () -> inAField(ImmutableList::of, it -> ((List<?>) it).get(0)));
    all.put(
        "a set field",
        () ->
            route(
                new Session(),
                (session, it) -> Session.class.getDeclaredField("cart").set(session, it),
                session -> session.cart));
    all.put("a thread local", () -> route(new ThreadLocal<>(), ThreadLocal::set, ThreadLocal::get));
    all.put("a profile that a later request has changed", this::changedLater);
    all.put("a list that a later request has copied", this::copiedLater);
    all.put(
        "a sealed value in a queue",
        () ->
            wrapped(queue(new LinkedBlockingQueue<>()), Sealed::of, it -> ((Sealed<?>) it).open()));
    all.put(
        "addAll to a queue",
        () ->
            route(
                new LinkedBlockingQueue<>(),
                (queue, it) -> queue.addAll(List.of(it)),
                queue -> requireNonNull(queue.peek())));
    all.put("a framework", () -> route(new Keeper(), Keeper::keep, Keeper::kept));
    return all;
  }

  private Route changedLater() {
    Map<Integer, Profile> profiles = new ConcurrentHashMap<>();
    laterRequests.add(
        () -> profiles.put(1, new Profile("Bergen", requireNonNull(profiles.get(1)).likes())));
    return route(
        profiles,
        (map, it) -> map.put(1, new Profile("Oslo", it)),
        map -> requireNonNull(map.get(1)).likes());
  }

  private Route copiedLater() {
    AtomicReference<List<Object>> history = new AtomicReference<>(List.of());
    laterRequests.add(
        () -> history.set(Stream.concat(history.get().stream(), Stream.of("more")).toList()));
    return route(history, (ref, it) -> ref.set(List.of(it)), ref -> ref.get().get(0));
  }

  /** A result that left the scope in a variable would take its label to the next request. */
  private boolean reachesAds(Step work) throws Exception {
    request(
        () -> {
          Zone.current().join(enforcer.consent().of(READER), "a row");
          work.run();
          keeper.keep(gate.trySend(Zone.current(), gate.target("ad-log")) == null);
        });
    return keeper.kept();
  }

  private <T> Case leave(String name, Route route, Shape<T> shape) throws Exception {
    int member = nextMember++;
    request(() -> shareAndFill(route, shape, member));
    return new Case(name, member, route, shape);
  }

  private <T> void shareAndFill(Route route, Shape<T> shape, int member) throws Exception {
    T made = shape.make.call();
    route.give.accept(made);
    Zone.current().join(enforcer.consent().of(member), "a row");
    for (int i = 0; i < othersEach; i++) {
      Zone.current().join(enforcer.consent().of(2_000_000 + i), "a row");
    }
    shape.fill.with(made, member);
  }

  private static void read(Case each) throws Exception {
    assertThat(each.shape.show(each.route.take.call())).as(each.name).contains("" + each.member);
  }

  private void letRequestsPass(int count, int membersEach) throws Exception {
    System.gc();
    for (int i = 0; i < count; i++) {
      request(() -> scan(membersEach));
    }
    System.gc();
  }

  private void scan(int members) {
    for (int i = 0; i < members; i++) {
      Zone.current().join(enforcer.consent().of(1_000_000 + i), "a row");
      int[] likes = new int[4];
      keeper.keep(likes);
      fill(likes, i);
    }
  }

  /** Gives the names of the cases in which the member who allows ads was blocked. */
  private Set<String> blockedNeedlessly(Step meanwhile) throws Exception {
    List<Case> cases = new ArrayList<>();
    for (var route : routes().entrySet()) {
      cases.add(leave(route.getKey(), route.getValue().get(), NUMBERS));
      cases.add(leave(route.getKey(), route.getValue().get(), NUMBERS));
    }
    for (var shape : shapes().entrySet()) {
      cases.add(leave(shape.getKey(), field(), shape.getValue()));
      cases.add(leave(shape.getKey(), field(), shape.getValue()));
    }
    for (Step step : laterRequests) {
      reachesAds(step);
    }
    meanwhile.run();

    for (int i = 1; i < cases.size(); i += 2) {
      mesh.withdraw(cases.get(i).member, "ads");
    }
    Set<String> blocked = new TreeSet<>();
    Set<String> leaked = new TreeSet<>();
    for (int i = 0; i < cases.size(); i += 2) {
      Case allows = cases.get(i);
      Case withdrew = cases.get(i + 1);
      if (!reachesAds(() -> read(allows))) {
        blocked.add(allows.name);
      }
      // The twin has the same number, and the hash codes next to hers.
      Step both =
          () -> {
            read(allows);
            read(withdrew);
          };
      if (reachesAds(both) || reachesAds(() -> read(withdrew))) {
        leaked.add(withdrew.name);
      }
    }
    assertThat(leaked).isEmpty();
    return blocked;
  }

  @Test
  void eachObjectHasItsOwnMember() throws Exception {
    assertThat(blockedNeedlessly(System::gc)).isEmpty();
  }

  @Test
  void manyLaterRequestsGiveNoObjectAnotherMember() throws Exception {
    assertThat(blockedNeedlessly(() -> letRequestsPass(RecentLegends.SLOTS, 1))).isSubsetOf(UNSEEN);
  }

  @Test
  void norDoesALongScanAfterRequestsOfManyMembers() throws Exception {
    othersEach = 20;
    assertThat(blockedNeedlessly(() -> letRequestsPass(1, 1100))).isSubsetOf(UNSEEN);
  }
}
