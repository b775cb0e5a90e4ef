package dev.pmesh.weaver.guava;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.eventbus.AllowConcurrentEvents;
import com.google.common.eventbus.AsyncEventBus;
import com.google.common.eventbus.EventBus;
import com.google.common.eventbus.Subscribe;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.weaver.MeshFixture;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** On Guava's buses, one poster may hand on another's event. */
@Timeout(60)
class EventBusTest extends MeshFixture {
  private record Handled(String event, Label label) {}

  private final List<Handled> handled = Collections.synchronizedList(new ArrayList<>());
  private final Handled faith = new Handled("a faith", mesh.label("basics", "religion"));
  private final Handled weather = new Handled("weather", mesh.label("basics"));

  final class Subscriber {
    @Subscribe
    @AllowConcurrentEvents
    public void on(String event) {
      try (Scope job = enforcer.enter("home")) {
        handled.add(new Handled(event, job.zone().label()));
      }
    }
  }

  @Test
  void anEventThatAnotherRequestHandsToThePoolHasItsPostersLabel() throws Exception {
    ExecutorService pool = Executors.newSingleThreadExecutor();
    Thread test = Thread.currentThread();
    CountDownLatch stalled = new CountDownLatch(1);
    CountDownLatch overtaken = new CountDownLatch(1);
    EventBus bus =
        new AsyncEventBus(
            task -> {
              if (!Thread.currentThread().equals(test)) {
                stalled.countDown();
                Uninterruptibles.awaitUninterruptibly(overtaken);
              }
              pool.execute(task);
            });
    bus.register(new Subscriber());
    bus.register(new Subscriber());

    // It stalls at the first subscriber, with its event for the second still in the bus's queue.
    Thread poster = new Thread(newZone().wrap(() -> bus.post(readReligion())));
    poster.start();
    stalled.await();
    assertDoesNotRaise(() -> bus.post("weather"));
    overtaken.countDown();
    poster.join();
    pool.shutdown();
    assertThat(pool.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    assertThat(handled).containsExactly(faith, weather, weather, faith);
  }

  @Test
  void anEventThatASubscriberPostsKeepsTheZoneThatItWasPostedIn() {
    EventBus bus = new EventBus();
    bus.register(new Subscriber());
    bus.register(
        new Object() {
          @Subscribe
          public void on(Integer member) {
            try (Scope job = enforcer.enter("home")) {
              bus.post(member == 1 ? readReligion() : "weather");
            }
          }
        });
    bus.post(1);
    bus.post(2);
    assertThat(handled).containsExactly(faith, weather);
  }
}
