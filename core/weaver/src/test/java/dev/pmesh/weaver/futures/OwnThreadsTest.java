package dev.pmesh.weaver.futures;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import dev.pmesh.weaver.Java25;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.FutureTask;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.core.task.SimpleAsyncTaskExecutor;

/** A task that no pool runs still gives its outcome the label of the zones that it has left. */
@Timeout(120)
class OwnThreadsTest extends OutcomesFixture {
  private static final Executor NEW_THREADS = task -> new Thread(task).start();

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
