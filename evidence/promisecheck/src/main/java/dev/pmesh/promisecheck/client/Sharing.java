package dev.pmesh.promisecheck.client;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Throwables;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Requests that share data through stock pools, futures and a cache, with no wrapper. One request
 * makes a value, and the next takes it and sends it on from a pool, so that both a lost category
 * and a needless one show.
 */
// The stages and tasks record their own outcomes, and a flow that ends counts as a stall.
@SuppressWarnings("FutureReturnValueIgnored")
final class Sharing {
  private final Service service;
  private final Calls calls;
  private final ExecutorService pool = Executors.newFixedThreadPool(2);
  private final ScheduledExecutorService scheduler = Executors.newScheduledThreadPool(2);
  private final List<Executor> pools = List.of(pool, scheduler, ForkJoinPool.commonPool());
  private final Cache<Long, String> cache = Caffeine.newBuilder().maximumSize(100).build();

  Sharing(Service service, Calls calls) {
    this.service = service;
    this.calls = calls;
  }

  void start() {
    service.trickle("cache", this::throughCache);
    service.trickle("stage", this::throughStage);
    service.trickle("task", this::throughTask);
  }

  private void throughCache(SplittableRandom random) {
    long key = random.nextLong();
    request(
        random,
        lookUp -> {
          if (random.nextBoolean()) {
            cache.put(key, lookUp.get());
          } else {
            String unused = cache.get(key, absent -> lookUp.get());
          }
        });
    borrow(
        Hop.CACHE,
        random,
        use -> {
          String entry =
              switch (random.nextInt(3)) {
                case 0 -> cache.getIfPresent(key);
                case 1 -> cache.asMap().get(key);
                default -> cache.getAllPresent(List.of(key)).get(key);
              };
          if (entry != null) {
            use.accept(entry);
          }
        });
  }

  /** The future is completed just before or just after the second request attaches its stage. */
  private void throughStage(SplittableRandom random) {
    CompletableFuture<String> future = new CompletableFuture<>();
    request(
        random,
        lookUp ->
            scheduler.schedule(
                () -> future.complete(lookUp.get()), random.nextInt(3), TimeUnit.MILLISECONDS));
    borrow(
        Hop.FUTURE,
        random,
        use -> {
          switch (random.nextInt(5)) {
            case 0 -> future.thenAccept(use);
            case 1 -> future.thenAcceptAsync(use, pool);
            case 2 -> CompletableFuture.anyOf(future).thenAccept(any -> use.accept((String) any));
            case 3 -> CompletableFuture.allOf(future).thenRun(() -> use.accept(future.join()));
            default -> use.accept(future.join());
          }
        });
  }

  /** Half of the tasks fail, with their data in the exception. */
  private void throughTask(SplittableRandom random) {
    boolean fails = random.nextBoolean();
    int truth = Rules.draw(random);
    Future<String> task;
    try (Scope request = service.enter(truth)) {
      Supplier<String> lookUp = lookUp(truth, random);
      task =
          pool.submit(
              () -> {
                if (fails) {
                  throw new IllegalStateException(lookUp.get());
                }
                return lookUp.get();
              });
    }
    borrow(
        Hop.FUTURE,
        random,
        use -> {
          try {
            use.accept(task.get());
          } catch (ExecutionException e) {
            use.accept(String.valueOf(Throwables.getRootCause(e).getMessage()));
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        });
  }

  private void request(SplittableRandom random, Consumer<Supplier<String>> work) {
    int truth = Rules.draw(random);
    try (Scope request = service.enter(truth)) {
      work.accept(lookUp(truth, random));
    }
  }

  /** Reads more data on the thread that calls it, and gives a value made of all of it. */
  private Supplier<String> lookUp(int truth, SplittableRandom random) {
    int more = random.nextBoolean() ? 0 : Rules.draw(random);
    return () -> {
      service.read(more);
      return Payload.of(truth | more).text();
    };
  }

  /** Runs a second request, which has data of its own, and gives it the use of a shared value. */
  private void borrow(Hop hop, SplittableRandom random, Consumer<Consumer<String>> take) {
    int own = random.nextBoolean() ? 0 : Rules.draw(random);
    String destination = random.nextInt(4) == 0 ? Rules.MATCH : Rules.ADS;
    Executor sender = pools.get(random.nextInt(pools.size()));
    try (Scope request = service.enter(own)) {
      take.accept(
          value -> {
            Payload data = Payload.of(own | Payload.parse(value).truth());
            service.shared(hop, data);
            sender.execute(
                () -> {
                  service.shared(Hop.POOL, data);
                  calls.send(destination, data);
                });
          });
    }
  }
}
