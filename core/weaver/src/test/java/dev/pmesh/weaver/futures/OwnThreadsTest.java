package dev.pmesh.weaver.futures;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.weaver.Java25;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Exchanger;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.SynchronousQueue;
import java.util.function.Supplier;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.function.FailableRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import reactor.core.publisher.Sinks;

/** A task that no pool runs still gives its outcome the label of the zones that it has left. */
@Timeout(120)
class OwnThreadsTest extends OutcomesFixture {
  private static final Executor NEW_THREADS = task -> new Thread(task).start();

  private static Thread start(FailableRunnable<Exception> work) {
    Thread thread = new Thread(Failable.asRunnable(work));
    thread.start();
    return thread;
  }

  @Test
  void aFutureTaskOnANewThread() throws Exception {
    assertCarries(
        task -> {
          FutureTask<String> future = new FutureTask<>(task);
          NEW_THREADS.execute(future);
          return future::get;
        });
  }

  @Test
  void aFutureTaskOnItsMakersThread() throws Exception {
    assertCarries(task -> MoreExecutors.newDirectExecutorService().submit(task)::get);
  }

  @Test
  void librariesFutures() throws Exception {
    assertCarries(task -> Futures.submit(task, NEW_THREADS)::get);
    assertCarries(task -> new SimpleAsyncTaskExecutor().submit(task)::get);
    assertCarries(task -> new ExecutorCompletionService<String>(NEW_THREADS).submit(task)::get);
  }

  @Test
  void aStage() throws Exception {
    assertCarries(
        task -> CompletableFuture.supplyAsync(() -> Failable.call(task::call), NEW_THREADS)::get);
  }

  @Test
  void aFutureThatAThreadCompletesItself() throws Exception {
    assertCarries(
        task -> {
          var future = new CompletableFuture<String>();
          NEW_THREADS.execute(() -> future.complete(Failable.call(task::call)));
          return future::get;
        });
  }

  @Test
  void aQueueThatAThreadFillsItself() throws Exception {
    List<Supplier<BlockingQueue<String>>> kinds =
        List.of(
            () -> new ArrayBlockingQueue<>(1),
            LinkedBlockingQueue::new,
            LinkedTransferQueue::new,
            SynchronousQueue::new);
    for (var kind : kinds) {
      assertCarries(
          task -> {
            BlockingQueue<String> queue = kind.get();
            start(() -> queue.put(task.call()));
            return queue::take;
          });
    }
  }

  @Test
  void anExchanger() throws Exception {
    assertCarries(
        task -> {
          var exchanger = new Exchanger<String>();
          start(() -> exchanger.exchange(task.call()));
          return () -> exchanger.exchange("");
        });
  }

  @Test
  void aPublisher() throws Exception {
    assertCarries(
        task -> {
          var publisher = new SubmissionPublisher<String>(NEW_THREADS, 4);
          var first = new CompletableFuture<String>();
          var unused = publisher.consume(first::complete);
          start(() -> publisher.submit(task.call()));
          return first::get;
        });
  }

  @Test
  void aCache() throws Exception {
    assertCarries(
        task -> {
          Cache<String, String> cache = Caffeine.newBuilder().build();
          start(() -> cache.put("last", task.call())).join();
          return () -> cache.getIfPresent("last");
        });
  }

  @Test
  void aSinkTakesOnlyASealedResult() throws Exception {
    Sinks.Many<Object> sink = Sinks.many().replay().all();
    Callable<Object> bare = () -> inAZone(this::readReligion);
    Callable<Object> sealed =
        () -> {
          try (Scope member = enforcer.enter("home")) {
            return Sealed.of(readReligion());
          }
        };
    var refusals = new LinkedBlockingQueue<RefusedException.Reason>();
    start(
            () -> {
              for (Callable<Object> task : List.of(bare, sealed)) {
                try {
                  sink.tryEmitNext(task.call()).orThrow();
                } catch (RefusedException refused) {
                  refusals.add(refused.reason());
                }
              }
            })
        .join();
    sink.tryEmitComplete().orThrow();
    request(
        () -> {
          assertThat(sink.asFlux().toIterable()).singleElement().isInstanceOf(Sealed.class);
          assertThat(refusals).containsExactly(RefusedException.Reason.UNTRACEABLE);
        });
  }

  @Test
  void aForkJoinTaskOutsideItsPool() throws Exception {
    assertCarries(
        task -> {
          ForkJoinTask<String> fork = ForkJoinTask.adapt(task);
          NEW_THREADS.execute(fork::quietlyInvoke);
          return fork::get;
        });
  }

  @Test
  void aThreadThatRunsSeveralKeepsThemApart() throws Exception {
    assertCarries(
        task -> {
          FutureTask<String> earlier = new FutureTask<>(() -> inAZone(this::readReligion));
          FutureTask<String> future = new FutureTask<>(task);
          NEW_THREADS.execute(() -> List.of(earlier, future).forEach(Runnable::run));
          return future::get;
        });
  }

  @Test
  void virtualThreadsAndTaskScopes() throws Exception {
    Java25.assertPasses("VirtualTasks.java");
  }
}
