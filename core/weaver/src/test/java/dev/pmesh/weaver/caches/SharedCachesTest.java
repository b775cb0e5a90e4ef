package dev.pmesh.weaver.caches;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.MeshFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.cache.annotation.EnableCaching;
import org.springframework.cache.concurrent.ConcurrentMapCache;
import org.springframework.cache.concurrent.ConcurrentMapCacheManager;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;

/** Stock caches that one request fills and another reads. Only the key "ann" is sensitive. */
@Timeout(120)
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "FutureReturnValueIgnored"})
class SharedCachesTest extends MeshFixture {
  private static final List<Supplier<ConcurrentMap<String, String>>> MAPS =
      List.of(
          () -> Caffeine.newBuilder().<String, String>build().asMap(),
          () -> Caffeine.newBuilder().maximumSize(100).<String, String>build().asMap(),
          () ->
              Caffeine.newBuilder()
                  .maximumSize(9)
                  .<String, String>buildAsync()
                  .synchronous()
                  .asMap(),
          () -> CacheBuilder.newBuilder().<String, String>build().asMap());

  private final AtomicLong nanos = new AtomicLong();

  /** The same object for every key. */
  private String load(String key) {
    if (key.equals("ann")) {
      readReligion();
    }
    return "yes";
  }

  private void assertLabelsEachKey(Consumer<String> write, Consumer<String> read) throws Exception {
    request(() -> write.accept("ann"));
    assertDoesNotRaise(() -> write.accept("weather"));
    assertDoesNotRaise(() -> read.accept("weather"));
    assertRaises(() -> read.accept("ann"));
  }

  private void assertLabelsEachKey(Consumer<String> get) throws Exception {
    assertLabelsEachKey(get, get);
  }

  @Test
  void eachWayToWriteAndReadAnEntryKeepsItsLabel() throws Exception {
    interface Access {
      void on(ConcurrentMap<String, String> map, String key);
    }
    List<Access> writes =
        List.of(
            (map, key) -> map.put(key, load(key)),
            (map, key) -> map.putIfAbsent(key, load(key)),
            (map, key) -> map.putAll(Map.of(key, load(key))),
            (map, key) -> map.computeIfAbsent(key, this::load),
            (map, key) -> map.compute(key, (same, old) -> load(key)),
            (map, key) -> map.merge(key, load(key), String::concat));
    List<Access> reads =
        List.of(
            (map, key) -> map.get(key),
            (map, key) -> map.getOrDefault(key, ""),
            (map, key) -> map.containsKey(key),
            (map, key) -> map.remove(key),
            (map, key) -> map.put(key, "other"),
            (map, key) -> map.putIfAbsent(key, "other"),
            (map, key) -> map.replace(key, "other"),
            (map, key) -> map.replace(key, "yes", "other"),
            (map, key) -> map.computeIfAbsent(key, same -> "other"),
            (map, key) -> map.computeIfPresent(key, (same, old) -> old + "!"),
            (map, key) -> map.merge(key, "!", String::concat));
    for (var make : MAPS) {
      for (Access write : writes) {
        for (Access read : reads) {
          ConcurrentMap<String, String> map = make.get();
          assertLabelsEachKey(key -> write.on(map, key), key -> read.on(map, key));
        }
      }
    }
  }

  @Test
  void aViewOfTheWholeCacheHasTheLabelOfAllOfIt() throws Exception {
    for (var make : MAPS) {
      ConcurrentMap<String, String> map = make.get();
      var keys = map.keySet();
      List<Runnable> views =
          List.of(
              () -> List.copyOf(keys),
              () -> map.values().stream().toList(),
              () -> map.entrySet().iterator().next(),
              () -> map.forEach((key, value) -> {}),
              () -> map.containsValue("yes"),
              map::toString,
              map::size);
      request(() -> map.put("weather", "fine"));
      for (Runnable view : views) {
        assertDoesNotRaise(view::run);
      }
      assertRaises(
          () -> {
            Iterator<String> begun = map.values().iterator();
            onForeignThread(
                () -> newZone().wrap((Runnable) () -> map.put("ann", load("ann"))).run());
            begun.forEachRemaining(value -> {});
          });
      for (Runnable view : views) {
        assertRaises(view::run);
      }
    }
  }

  @Test
  void loadersKeepTheirLabelsAlsoInBulkAndAsynchronously() throws Exception {
    Supplier<LoadingCache<String, String>> bounded =
        () -> Caffeine.newBuilder().maximumSize(10).build(this::load);
    assertLabelsEachKey(bounded.get()::get);
    LoadingCache<String, String> bulk = bounded.get();
    assertLabelsEachKey(key -> bulk.getAll(List.of(key)), key -> bulk.getAllPresent(List.of(key)));
    Cache<String, String> manual = Caffeine.newBuilder().build();
    assertLabelsEachKey(key -> manual.getAll(List.of(key), missing -> Map.of(key, load(key))));

    AsyncLoadingCache<String, String> async = Caffeine.newBuilder().buildAsync(this::load);
    assertLabelsEachKey(key -> async.get(key).join());
    assertLabelsEachKey(key -> async.getAll(List.of(key)).join());
    assertLabelsEachKey(async.synchronous()::get);
    assertRaises(() -> async.get("ann").thenRun(this::assertHoldsReligion).join());

    var guava = CacheBuilder.newBuilder().build(CacheLoader.from(this::load));
    assertLabelsEachKey(guava::getUnchecked);
    assertLabelsEachKey(key -> guava.getAllPresent(List.of(key)));
  }

  @Test
  void aRequestThatWaitsForAnothersLoadGainsItsLabel() throws Exception {
    CountDownLatch loading = new CountDownLatch(1);
    Thread waiter = Thread.currentThread();
    var cache =
        CacheBuilder.newBuilder()
            .build(
                CacheLoader.from(
                    (String key) -> {
                      loading.countDown();
                      await().until(() -> waiter.getState() == Thread.State.WAITING);
                      return load(key);
                    }));
    new Thread(new FutureTask<>(newZone().wrap(() -> cache.getUnchecked("ann")))).start();
    Uninterruptibles.awaitUninterruptibly(loading);
    assertRaises(() -> cache.getUnchecked("ann"));
  }

  @Test
  void overwritingOrInvalidatingAnEntryReadsNothing() throws Exception {
    Cache<String, String> caffeine = Caffeine.newBuilder().maximumSize(10).build();
    com.google.common.cache.Cache<String, String> guava = CacheBuilder.newBuilder().build();
    ConcurrentMapCache spring = new ConcurrentMapCache("members");
    Consumer<String> put =
        value -> {
          caffeine.put("ann", value);
          guava.put("ann", value);
          spring.put("ann", value);
        };
    request(() -> put.accept(readReligion()));
    assertDoesNotRaise(() -> put.accept("withheld"));
    assertDoesNotRaise(
        () -> List.of(caffeine.getIfPresent("ann"), guava.getIfPresent("ann"), spring.get("ann")));
    request(() -> put.accept(readReligion()));
    assertDoesNotRaise(
        () -> {
          caffeine.invalidate("ann");
          guava.invalidateAll(List.of("ann"));
          spring.evict("ann");
        });
  }

  @Test
  void aRefreshHasTheLabelOfItsEntryAndNotOfTheRequestThatSetItOff() throws Exception {
    Map<String, Label> reloads = new ConcurrentHashMap<>();
    UnaryOperator<String> loader =
        key -> {
          reloads.put(key, Zone.current().label());
          return load(key) + nanos.get();
        };
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return nanos.get();
          }
        };
    Duration period = Duration.ofSeconds(1);
    for (UnaryOperator<String> cache :
        List.<UnaryOperator<String>>of(
            Caffeine.newBuilder()
                    .ticker(nanos::get)
                    .refreshAfterWrite(period)
                    .executor(Runnable::run)
                    .build(loader::apply)
                ::get,
            CacheBuilder.newBuilder()
                    .ticker(ticker)
                    .refreshAfterWrite(period)
                    .build(CacheLoader.from(loader::apply))
                ::getUnchecked)) {
      assertLabelsEachKey(cache::apply);
      nanos.addAndGet(period.toNanos() * 2);
      assertRaises(() -> cache.apply("ann"));
      assertThat(reloads.get("ann").covers(religion)).isTrue();
      request(() -> List.of(readReligion(), cache.apply("weather")));
      assertDoesNotRaise(() -> assertThat(cache.apply("weather")).isEqualTo("yes" + nanos.get()));
    }
  }

  @Test
  void aRemovalListenerHasTheEntrysLabelAndLeavesTheRequestAsItWas() throws Exception {
    List<List<String>> sent = new CopyOnWriteArrayList<>();
    Runnable listener = () -> sent.add(sendTo("ranker"));
    for (Map<String, String> cache :
        List.<Map<String, String>>of(
            Caffeine.newBuilder()
                .<String, String>removalListener((k, v, why) -> listener.run())
                .build()
                .asMap(),
            CacheBuilder.newBuilder()
                .<String, String>removalListener(gone -> listener.run())
                .build()
                .asMap())) {
      sent.clear();
      request(() -> cache.put("ann", load("ann")));
      assertDoesNotRaise(cache::clear);
      await().until(() -> !sent.isEmpty());
      assertThat(sent).containsExactly(List.of("basics", "religion"));
    }
  }

  @Test
  void keysWithOneHashKeepTheirLabelsWhenTheyShareAValue() throws Exception {
    assertThat(List.of("AaBB".hashCode(), "BBBB".hashCode())).containsOnly("AaAa".hashCode());
    for (var kind : MAPS) {
      ConcurrentMap<String, String> map = kind.get();
      request(() -> map.put("AaAa", load("ann")));
      request(() -> map.put("AaBB", "no"));
      assertDoesNotRaise(() -> map.get("AaBB"));
      request(() -> map.put("BBBB", "yes"));
      request(() -> map.put("weather", "yes"));
      assertRaises(() -> map.get("AaAa"));
      assertDoesNotRaise(() -> map.get("weather"));
    }
  }

  @Test
  void codeInNoZoneReadsOnlyEntriesWithoutALabel() throws Exception {
    Cache<String, String> cache = Caffeine.newBuilder().build();
    cache.put("weather", "fine");
    request(() -> cache.put("ann", load("ann")));
    assertThat(cache.getIfPresent("weather")).isEqualTo("fine");
    assertThat(cache.estimatedSize()).isEqualTo(2);
    assertRefused(Reason.NO_ZONE, () -> cache.getIfPresent("ann"));
    assertRefused(Reason.NO_ZONE, () -> List.copyOf(cache.asMap().values()));
  }

  @Test
  void aCachedValueIsJudgedByThePolicyInForce() throws Exception {
    Cache<String, String> cache = Caffeine.newBuilder().build();
    request(() -> cache.put("name", "Ann"));
    Runnable serve =
        gate.open(Label.PUBLIC, "home", null)
            .wrap(
                () -> {
                  cache.getIfPresent("name");
                  sendTo("ads");
                });
    serve.run();
    mesh.apply(NO_BASICS_FOR_ADS);
    assertBlocked(serve::run);
  }

  @Test
  void labelsStayRightWhileManyKeysPassThroughAndInALargeCache() throws Exception {
    for (int size : List.of(100, 200_000)) {
      Cache<Object, Boolean> cache =
          Caffeine.newBuilder().executor(Runnable::run).maximumSize(size).build();
      for (int i = 0; i < 200_000; i += 100) {
        int from = i;
        request(() -> IntStream.range(from, from + 100).forEach(key -> cache.put(key, true)));
      }
      request(() -> cache.put("ann", !readReligion().isEmpty()));
      assertRaises(() -> assertThat(cache.getIfPresent("ann")).isTrue());
      request(() -> cache.put("weather", true));
      assertDoesNotRaise(() -> assertThat(cache.getIfPresent("weather")).isTrue());
    }
  }

  @Test
  void springsCachesKeepTheLabel() throws Exception {
    ConcurrentMapCache simple = new ConcurrentMapCache("members");
    assertLabelsEachKey(key -> simple.get(key, () -> load(key)));
    assertLabelsEachKey(key -> simple.retrieve(key).join());
    assertRaises(() -> new ArrayList<>(simple.getNativeCache().values()));

    try (var spring = new AnnotationConfigApplicationContext()) {
      spring.register(Caching.class);
      spring.registerBean(CacheManager.class, () -> new ConcurrentMapCacheManager());
      spring.registerBean(Members.class, () -> new Members(this::load));
      spring.refresh();
      assertLabelsEachKey(spring.getBean(Members.class)::find);
    }
  }

  @EnableCaching
  static class Caching {}

  static class Members {
    private final UnaryOperator<String> store;

    Members(UnaryOperator<String> store) {
      this.store = store;
    }

    @Cacheable("members")
    public String find(String key) {
      return store.apply(key);
    }
  }
}
