package dev.pmesh.weaver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ehcache.config.builders.CacheConfigurationBuilder.newCacheConfigurationBuilder;
import static org.ehcache.config.builders.CacheManagerBuilder.newCacheManagerBuilder;
import static org.ehcache.config.builders.ResourcePoolsBuilder.heap;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import io.smallrye.mutiny.Uni;
import io.vavr.Function1;
import io.vavr.Function2;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import javax.cache.Caching;
import javax.cache.configuration.MutableConfiguration;
import org.apache.commons.lang3.concurrent.LazyInitializer;
import org.apache.tomcat.util.threads.TaskQueue;
import org.cache2k.Cache2kBuilder;
import org.cache2k.event.CacheEntryCreatedListener;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Caches, lazy values and futures of libraries that the agent has no advice of their own for. */
@SuppressWarnings({"CheckReturnValue", "ReturnValueIgnored", "FutureReturnValueIgnored"})
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OtherLibrariesTest extends MeshFixture {
  private final BlockingQueue<Zone> jobs = new LinkedBlockingQueue<>();

  private void job() {
    try (Scope job = enforcer.enter("home")) {
      jobs.add(job.zone());
    }
  }

  private String load(String key) {
    Zone.current().join(key.equals("ann") ? religion : mesh.label("basics"), "a table");
    return key;
  }

  private String readInAZone() {
    try (Scope job = enforcer.enter("home")) {
      return readReligion();
    }
  }

  private void assertLabelsEachEntry(BiConsumer<String, String> put, Function<String, ?> get)
      throws Exception {
    request(() -> put.accept("ann", readReligion()));
    assertDoesNotRaise(() -> put.accept("weather", "rain"));
    request(() -> List.of(readReligion(), get.apply("weather")));
    assertDoesNotRaise(() -> assertThat(get.apply("weather")).isEqualTo("rain"));
    assertDoesNotRaise(() -> assertThat(get.apply("nobody")).isNull());
    assertRaises(() -> assertThat(get.apply("ann")).isEqualTo("a faith"));
  }

  private static Cache2kBuilder<String, String> cache2k() {
    return Cache2kBuilder.of(String.class, String.class);
  }

  @Test
  void ehcache() throws Exception {
    try (var manager = newCacheManagerBuilder().build(true)) {
      var settings = newCacheConfigurationBuilder(String.class, String.class, heap(9));
      var cache = manager.createCache("one", settings);
      assertLabelsEachEntry(cache::put, cache::get);
      assertRaises(() -> cache.getAll(Set.of("ann")));
      assertRaises(() -> cache.forEach(entry -> {}));
      assertRaises(() -> cache.putIfAbsent("ann", "other"));
      assertRefused(RefusedException.Reason.NO_ZONE, () -> cache.get("ann"));
      var bulk = manager.createCache("bulk", settings);
      assertLabelsEachEntry((key, value) -> bulk.putAll(Map.of(key, value)), bulk::get);
    }
  }

  @Test
  void aJCacheThatCopiesItsValues() throws Exception {
    try (var manager = Caching.getCachingProvider().getCacheManager()) {
      var cache = manager.createCache("one", new MutableConfiguration<String, String>());
      assertLabelsEachEntry(cache::put, cache::get);
      request(
          () ->
              cache.invoke(
                  "bob",
                  (entry, none) -> {
                    entry.setValue(readReligion());
                    return null;
                  }));
      assertRaises(() -> cache.get("bob"));
    }
  }

  @Test
  void cache2kAlsoAsAMapAndWithALoader() throws Exception {
    try (var cache = cache2k().build();
        var viewed = cache2k().build();
        var loading = cache2k().loader(this::load).build()) {
      assertLabelsEachEntry(cache::put, cache::get);
      assertLabelsEachEntry(viewed.asMap()::put, viewed.asMap()::get);
      request(
          () -> {
            String faith = readReligion();
            cache.computeIfAbsent("bob", key -> faith);
          });
      assertRaises(() -> cache.peek("bob"));
      request(() -> loading.get("ann"));
      assertRaises(() -> loading.get("ann"));
      assertDoesNotRaise(() -> loading.get("weather"));
    }
  }

  @Test
  void aLoadIsRecordedAlsoIfAKeyWithTheSameHashHasThatValue() throws Exception {
    try (var cache = cache2k().build()) {
      request(() -> cache.put("Aa", "a faith"));
      request(() -> List.of(readReligion(), cache.computeIfAbsent("Aa", key -> "unused")));
      assertDoesNotRaise(() -> cache.peek("Aa"));
      request(() -> cache.computeIfAbsent("BB", key -> readReligion()));
      assertRaises(() -> cache.peek("BB"));
    }
  }

  /** It comes last, as it raises every later read of that library's caches in this process. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aZoneEnteredOnACachesOwnThreadSharesItsLabels() throws Exception {
    ExecutorService own = Executors.newSingleThreadExecutor();
    try (var cache =
        cache2k()
            .loader(key -> readInAZone())
            .loaderExecutor(task -> CachesThread.run(own, task))
            .asyncListenerExecutor(task -> CachesThread.run(own, task))
            .addAsyncListener((CacheEntryCreatedListener<String, String>) (same, entry) -> job())
            .build()) {
      request(() -> cache.put("bob", readReligion()));
      assertThat(jobs.take().label().covers(religion)).isTrue();
      cache.loadAll(List.of("ann")).join();
      assertRaises(() -> cache.peek("ann"));
    }
    own.shutdown();
  }

  private static final class CachesThread {
    static void run(ExecutorService pool, Runnable task) {
      try (Scope none = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
        pool.execute(task);
      }
    }
  }

  @Test
  void aLazyValueHasALabelIfItWasRead() throws Exception {
    var read = LazyInitializer.<String>builder().setInitializer(this::readReligion).get();
    var constant = LazyInitializer.<String>builder().setInitializer(() -> "pattern").get();
    request(() -> List.of(read.get(), constant.get()));
    assertRaises(read::get);
    assertDoesNotRaise(constant::get);
  }

  @Test
  void nettysFutures() throws Exception {
    EventExecutor loop = new DefaultEventExecutor();
    loop.submit(() -> {}).get();
    Promise<String> faith = loop.newPromise();
    Promise<String> weather = loop.newPromise();
    faith.addListener(done -> job(done.getNow()));
    weather.addListener(done -> job(done.getNow()));
    request(() -> faith.setSuccess(readReligion()));
    assertThat(jobs.take().label().covers(religion)).isTrue();
    request(() -> weather.trySuccess("rain"));
    assertThat(jobs.take().label().covers(religion)).isFalse();
    assertRaises(faith::get);
    assertRaises(faith::getNow);
    assertDoesNotRaise(weather::get);
    assertRaises(() -> loop.submit(this::readInAZone).get());
    assertDoesNotRaise(() -> loop.submit(() -> "rain").get());
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void aTaskOfAnyLibrarysExecutorIsInTheZoneThatHandedItIn() throws Exception {
    EventExecutor netty = new DefaultEventExecutor();
    var tomcat =
        new org.apache.tomcat.util.threads.ThreadPoolExecutor(
            1, 1, 9, TimeUnit.SECONDS, new TaskQueue());
    Vertx vertx = Vertx.vertx();
    for (Executor executor :
        List.<Executor>of(
            netty,
            task -> netty.schedule(task, 1, TimeUnit.MILLISECONDS),
            tomcat,
            tomcat::submit,
            task -> vertx.runOnContext(none -> task.run()),
            task -> vertx.setTimer(1, id -> task.run()))) {
      assertRaises(
          () -> {
            executor.execute(() -> job(readReligion()));
            assertThat(jobs.take()).isSameAs(Zone.current());
          });
      request(() -> executor.execute(this::job));
      assertThat(jobs.take().label().covers(religion)).isFalse();
      executor.execute(this::job);
      assertThat(jobs.take().label().covers(religion)).isFalse();
    }
    assertRaises(() -> vertx.executeBlocking(this::readInAZone).await());
    netty.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    tomcat.shutdown();
    vertx.close().await();
  }

  @Test
  void vavrsMemoizedFunctions() throws Exception {
    var faith = Function2.of((String member, Integer year) -> readReligion()).memoized();
    var length = Function1.of((String word) -> word.length()).memoized();
    request(() -> List.of(faith.apply("ann", 1), length.apply("rain")));
    assertRaises(() -> faith.apply("ann", 1));
    assertDoesNotRaise(() -> length.apply("rain"));
  }

  @Test
  void mutinysMemoizedValue() throws Exception {
    Uni<String> faith = Uni.createFrom().item(this::readReligion).memoize().indefinitely();
    Uni<String> weather = Uni.createFrom().item("rain").memoize().indefinitely();
    request(() -> List.of(weather.await().indefinitely(), faith.await().indefinitely()));
    assertRaises(faith.await()::indefinitely);
    assertDoesNotRaise(weather.await()::indefinitely);
  }

  private void job(Object input) {
    assertThat(input).isNotNull();
    job();
  }

  @Test
  void aResultTakenInNoZoneRaisesTheZonesEnteredAfterIt() throws Exception {
    ExecutorService pool = Executors.newSingleThreadExecutor();
    Callable<Sealed<String>> sealing =
        () -> {
          try (Scope job = enforcer.enter("home")) {
            return Sealed.of(readReligion());
          }
        };
    pool.submit((Runnable) this::readInAZone).get();
    pool.submit(sealing).get();
    assertDoesNotRaise(() -> {});
    pool.submit(this::readInAZone).get();
    assertRaises(() -> {});
    pool.shutdown();
  }
}
