package dev.pmesh.weaver.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.enforcer.Zones;
import dev.pmesh.weaver.MeshFixture;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A correct program does the same under the agent, in bounded memory. */
@Timeout(120)
class SameResultsTest extends MeshFixture {
  private void poll(ExecutorService pool, int rounds, CompletableFuture<String> end) {
    try {
      if (rounds == 0) {
        end.complete(readReligion());
      } else {
        Zones.detach(() -> pool.execute(() -> poll(pool, rounds - 1, end)));
      }
    } catch (StackOverflowError e) {
      end.completeExceptionally(e);
    }
  }

  @Test
  void aTaskThatDetachesItsOwnNextRound() throws Exception {
    ExecutorService pool =
        Executors.newSingleThreadExecutor(task -> new Thread(null, task, "poller", 256 << 10));
    try {
      assertRaises(
          () -> {
            CompletableFuture<String> end = new CompletableFuture<>();
            poll(pool, 10_000, end);
            assertThat(end.get()).isEqualTo("a faith");
          });
    } finally {
      pool.shutdownNow();
    }
  }

  @Test
  void aSmallMapKeepsNoStampForEachKeyThatItEverHad() throws Exception {
    for (Map<Integer, String> small :
        List.<Map<Integer, String>>of(new ConcurrentHashMap<>(), new HashMap<>())) {
      request(
          () -> {
            small.put(-1, readReligion());
            for (int id = 0; id < 20_000; id++) {
              small.put(id, "running");
              small.remove(id);
            }
          });
      request(() -> assertThat(Cells.of(small).stampedKeys()).isLessThan(1000));
      assertDoesNotRaise(() -> assertThat(small.get(-2)).isNull());
      assertRaises(() -> assertThat(small.get(-1)).isEqualTo("a faith"));
    }
    Map<Integer, String> large = new ConcurrentHashMap<>(Map.of(-1, "tea"));
    request(() -> IntStream.range(0, 20_000).forEach(id -> large.put(id, readReligion())));
    assertDoesNotRaise(() -> assertThat(large.get(-1)).isEqualTo("tea"));
  }

  /** It cannot give a hash code, as a lazy proxy outside its session cannot. */
  private static final class Entity {

    @Override
    public int hashCode() {
      throw new IllegalStateException("no session");
    }

    @Override
    public boolean equals(Object other) {
      return this == other;
    }
  }

  @Test
  void aCacheWithWeakKeysAsksForNoHashCode() throws Exception {
    Entity ann = new Entity();
    Entity bob = new Entity();
    for (Map<Object, Object> cache :
        List.of(
            Caffeine.newBuilder().weakKeys().build().asMap(),
            CacheBuilder.newBuilder().weakKeys().build().asMap())) {
      request(() -> cache.put(bob, "tea"));
      request(() -> cache.put(ann, readReligion()));
      assertDoesNotRaise(() -> assertThat(cache.get(bob)).isEqualTo("tea"));
      assertRaises(() -> assertThat(cache.get(ann)).isEqualTo("a faith"));
    }
  }
}
