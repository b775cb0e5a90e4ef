package dev.pmesh.weaver.logs;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A future's text shows the fields of its task. */
@Timeout(60)
class TaskTextTest {
  private final ExecutorService pool = new ForkJoinPool(1);
  private GuardedProcess app;

  private record Job(String about) implements Callable<String> {
    @Override
    public String call() {
      return about;
    }
  }

  private record Chore(String about) implements Runnable {
    @Override
    public void run() {}
  }

  @BeforeEach
  void start() throws Exception {
    app = new GuardedProcess();
  }

  @AfterEach
  void stop() {
    pool.shutdownNow();
    app.close();
  }

  private List<Future<?>> futuresAbout(String about) throws Exception {
    List<Future<?>> all = new ArrayList<>();
    all.add(pool.submit(new Job(about)));
    all.add(pool.submit(new Chore(about)));
    all.add(pool.submit(new Chore(about), "done"));
    all.addAll(pool.invokeAll(List.of(new Job(about))));
    for (Future<?> submitted : all) {
      submitted.get();
    }
    all.add(new FutureTask<>(new Job(about)));
    all.add(ForkJoinTask.adapt(new Job(about)));
    all.add(ForkJoinTask.adapt(new Chore(about)));
    all.add(ForkJoinTask.adapt(new Chore(about), "done"));
    if (pool instanceof ScheduledExecutorService sinceJava25) {
      all.add(sinceJava25.schedule(new Job(about), 1, TimeUnit.DAYS));
    }
    return all;
  }

  private void assertShown(List<Future<?>> futures, String about, boolean isPublic)
      throws Exception {
    for (Future<?> future : futures) {
      app.inPublic(
          () -> {
            assertThat(future.toString()).contains(about);
            assertThat(Label.PUBLIC.covers(Zone.current().label()))
                .as(future.getClass().getName())
                .isEqualTo(isPublic);
          });
    }
  }

  private List<Future<?>> waitingFuturesAbout(String about) {
    var service = new ExecutorCompletionService<String>(pool);
    return List.of(
        pool.submit(new Job(about)),
        pool.submit(new Chore(about)),
        service.submit(new Job(about)),
        service.submit(new Chore(about), "done"));
  }

  @Test
  void theTextOfAForkJoinTaskThatWaits() throws Exception {
    Semaphore busy = new Semaphore(0);
    Semaphore release = new Semaphore(0);
    pool.execute(
        () -> {
          busy.release();
          release.acquireUninterruptibly();
        });
    try {
      busy.acquire();
      List<Future<?>> secret = new ArrayList<>();
      List<Future<?>> open = new ArrayList<>();
      app.withFaith(() -> secret.addAll(waitingFuturesAbout(FAITH)));
      app.inPublic(() -> open.addAll(waitingFuturesAbout("home")));
      assertShown(secret, FAITH, false);
      assertShown(open, "home", true);
    } finally {
      release.release();
    }
  }

  @Test
  void theTextOfAForkJoinTask() throws Exception {
    List<Future<?>> secret = new ArrayList<>();
    List<Future<?>> open = new ArrayList<>();
    app.withFaith(() -> secret.addAll(futuresAbout(FAITH)));
    app.inPublic(() -> open.addAll(futuresAbout("home")));
    assertShown(secret, FAITH, false);
    assertShown(open, "home", true);
  }
}
