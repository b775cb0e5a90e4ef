package dev.pmesh.weaver.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.weaver.MeshFixture;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.scheduling.TaskScheduler;
import org.springframework.scheduling.concurrent.SimpleAsyncTaskScheduler;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;

/** A task of Spring's schedulers has the zone of the request that handed it in, and no other. */
@Timeout(60)
@SuppressWarnings("FutureReturnValueIgnored")
class SpringSchedulersTest extends MeshFixture {
  @Test
  void withATaskDecorator() throws Exception {
    var scheduler = new ThreadPoolTaskScheduler();
    scheduler.setTaskDecorator(task -> () -> task.run());
    scheduler.initialize();
    try {
      carriesZones(scheduler);
    } finally {
      scheduler.shutdown();
    }
  }

  @Test
  void withAThreadForEachTask() throws Exception {
    try (var scheduler = new SimpleAsyncTaskScheduler()) {
      carriesZones(scheduler);
    }
  }

  private void carriesZones(TaskScheduler scheduler) throws Exception {
    Consumer<Runnable> soon = task -> scheduler.schedule(task, Instant.now());
    for (int i = 0; i < 2; i++) {
      var own = new CompletableFuture<Zone>();
      var over = new CompletableFuture<Void>();
      var found = new CompletableFuture<Optional<Zone>>();
      request(
          () -> {
            own.complete(Zone.current());
            soon.accept(
                () -> {
                  over.join();
                  found.complete(Zone.find());
                });
          });
      over.complete(null);
      assertThat(found.join()).containsSame(own.join());
    }
    var found = new CompletableFuture<Optional<Zone>>();
    soon.accept(() -> found.complete(Zone.find()));
    assertThat(found.join()).isEmpty();
  }
}
