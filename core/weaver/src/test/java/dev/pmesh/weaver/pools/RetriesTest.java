package dev.pmesh.weaver.pools;

import static org.assertj.core.api.Assertions.assertThat;
import static reactor.util.retry.Retry.fixedDelay;

import com.google.common.base.Preconditions;
import dev.failsafe.Bulkhead;
import dev.failsafe.Failsafe;
import dev.failsafe.RetryPolicy;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import io.github.resilience4j.bulkhead.ThreadPoolBulkhead;
import io.github.resilience4j.retry.Retry;
import io.github.resilience4j.retry.RetryConfig;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Scheduler;
import reactor.core.scheduler.Schedulers;

/** Work that a library runs, limits or repeats for a request stays in that request's zone. */
@Timeout(60)
class RetriesTest extends MeshFixture {
  private static final Duration PAUSE = Duration.ofMillis(1);

  private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(1);
  private final ExecutorService pool = Executors.newFixedThreadPool(1);

  @AfterEach
  void stopPools() {
    scheduler.shutdownNow();
    pool.shutdownNow();
  }

  private void assertKeepsTheZone(
      int failures, Function<Supplier<Zone>, CompletionStage<Zone>> library) throws Exception {
    for (boolean reads : List.of(true, false)) {
      AtomicInteger tries = new AtomicInteger();
      Supplier<Zone> work =
          () -> {
            Preconditions.checkState(tries.incrementAndGet() > failures);
            String unused = reads ? readReligion() : "";
            return Zone.current();
          };
      request(
          () -> {
            assertThat(library.apply(work).toCompletableFuture().get()).isSameAs(Zone.current());
            assertThat(Zone.current().label().covers(religion)).isEqualTo(reads);
          });
    }
  }

  @Test
  void failsafe() throws Exception {
    var retrying =
        Failsafe.with(RetryPolicy.<Zone>builder().withDelay(PAUSE).build()).compose(Bulkhead.of(1));
    assertKeepsTheZone(2, work -> retrying.getAsync(work::get));
    assertKeepsTheZone(2, work -> retrying.with(pool).getAsync(work::get));
    assertKeepsTheZone(2, work -> retrying.with(scheduler).getAsync(work::get));
  }

  @Test
  void resilience4j() throws Exception {
    Retry retry = Retry.of("retry", RetryConfig.custom().waitDuration(PAUSE).build());
    try (ThreadPoolBulkhead bulkhead = ThreadPoolBulkhead.ofDefaults("bulkhead")) {
      assertKeepsTheZone(0, bulkhead::executeSupplier);
      assertKeepsTheZone(
          2, work -> retry.executeCompletionStage(scheduler, () -> bulkhead.executeSupplier(work)));
    }
  }

  @Test
  void reactor() throws Exception {
    @SuppressWarnings("UnnecessaryMethodReference") // Reactor must not see that it is a pool.
    Executor plain = pool::execute;
    for (Scheduler threads :
        List.of(
            Schedulers.parallel(),
            Schedulers.boundedElastic(),
            Schedulers.fromExecutorService(pool),
            Schedulers.fromExecutor(plain))) {
      assertKeepsTheZone(0, work -> Mono.fromSupplier(work).subscribeOn(threads).toFuture());
      assertKeepsTheZone(
          2,
          work ->
              Flux.just(1)
                  .hide()
                  .publishOn(threads)
                  .map(one -> work.get())
                  .retryWhen(fixedDelay(2, PAUSE))
                  .last()
                  .toFuture());
    }
  }
}
