package dev.pmesh.weaver.zones;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.weaver.MeshFixture;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Schedulers;

/** Work that a request hands on and waits for, which reads data while it has no zone. */
@Timeout(60)
class WorkInNoZoneTest extends MeshFixture {
  private final Cache<String, String> cache = Caffeine.newBuilder().build();
  private final ExecutorService pool = Executors.newCachedThreadPool();

  private interface Way {
    void readAndWait(String key) throws Exception;
  }

  @BeforeEach
  void fill() throws Exception {
    request(() -> cache.put("faith", readReligion()));
    request(() -> cache.put("city", "Oslo"));
  }

  @AfterEach
  void stopPool() {
    pool.shutdownNow();
  }

  private void raisesByWhatItReads(Way way) throws Exception {
    assertRaises(() -> way.readAndWait("faith"));
    assertDoesNotRaise(() -> way.readAndWait("city"));
  }

  private void onAThread(Runnable read) throws InterruptedException {
    Thread thread = new Thread(read);
    thread.start();
    thread.join();
  }

  @Test
  void aThreadThatTakesItsWorkFromAQueue() throws Exception {
    raisesByWhatItReads(
        key -> {
          Queue<String> keys = new ConcurrentLinkedQueue<>(List.of(key));
          onAThread(() -> assertThat(cache.getIfPresent(keys.poll())).isNotNull());
        });
  }

  @Test
  void aTaskThatTakesFromAQueueAndCountsALatchDown() throws Exception {
    raisesByWhatItReads(
        key -> {
          Queue<String> keys = new ConcurrentLinkedQueue<>(List.of(key));
          CountDownLatch done = new CountDownLatch(1);
          pool.execute(
              () -> {
                assertThat(cache.getIfPresent(keys.poll())).isNotNull();
                done.countDown();
              });
          done.await();
        });
  }

  @Test
  void aStreamOnAnExecutor() throws Exception {
    raisesByWhatItReads(
        key ->
            Mono.fromCallable(() -> cache.getIfPresent(key))
                .subscribeOn(Schedulers.fromExecutor(task -> pool.execute(task)))
                .block());
  }

  @Test
  void aStreamOnATimer() throws Exception {
    raisesByWhatItReads(
        key -> Flux.interval(Duration.ofMillis(5)).map(i -> cache.getIfPresent(key)).blockFirst());
  }

  @Test
  void aThreadOfATaskThatOutlivesItsRequest() throws Exception {
    CountDownLatch replied = new CountDownLatch(1);
    Future<?> task;
    try (Scope request = enforcer.enter("home")) {
      task =
          pool.submit(
              () -> {
                replied.await();
                onAThread(() -> assertThat(cache.getIfPresent("city")).isNotNull());
                assertHoldsOnlyBasics();
                onAThread(() -> assertThat(cache.getIfPresent("faith")).isNotNull());
                assertHoldsReligion();
                return null;
              });
    }
    replied.countDown();
    task.get();
  }
}
