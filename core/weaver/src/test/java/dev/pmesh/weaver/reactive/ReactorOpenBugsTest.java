package dev.pmesh.weaver.reactive;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.TransferContract.Step;
import dev.pmesh.weaver.MeshFixture;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import reactor.core.publisher.Sinks;
import reactor.core.scheduler.Scheduler;
import reactor.core.scheduler.Schedulers;

/** Open bugs on Reactor's {@code boundedElastic}, each beside the flow that works. */
@Timeout(120)
class ReactorOpenBugsTest extends MeshFixture {
  private final Scheduler scheduler = Schedulers.newBoundedElastic(1, 100, "elastic");

  @AfterEach
  void dispose() {
    scheduler.dispose();
  }

  @Test
  void aSealedItemDoesNotGainTheLabelOfTheOneBefore() throws Exception {
    Label basics = mesh.label("basics");
    assertThat(labelsOfTwoJobs(() -> {})).containsExactly(basics, basics);

    List<Label> jobs = labelsOfTwoJobs(this::readReligion);
    assertThat(jobs.get(0)).isEqualTo(basics.join(religion));
    ExpectedFailure.of(
        "reactor-sealed-worker-blocked", () -> assertThat(jobs.get(1)).isEqualTo(basics));
  }

  /** Two requests emit an item each, and the second is queued before the first is done. */
  private List<Label> labelsOfTwoJobs(Step inTheFirstRequest) throws Exception {
    Sinks.Many<Sealed<String>> sink = Sinks.many().unicast().onBackpressureBuffer();
    CountDownLatch bothQueued = new CountDownLatch(1);
    List<Label> labels = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> done =
        sink.asFlux()
            .publishOn(scheduler)
            .doOnNext(
                item -> {
                  Uninterruptibles.awaitUninterruptibly(bothQueued);
                  try (Scope job = enforcer.enter("home")) {
                    assertThat(item.open()).isEqualTo("an item");
                    labels.add(Zone.current().label());
                  }
                })
            .take(2, false)
            .then()
            .toFuture();
    // Subscribing starts a drain in no zone, which must end first. The scheduler has one thread.
    CountDownLatch idle = new CountDownLatch(1);
    scheduler.schedule(idle::countDown);
    idle.await();
    request(
        () -> {
          inTheFirstRequest.run();
          sink.tryEmitNext(Sealed.of("an item")).orThrow();
        });
    request(() -> sink.tryEmitNext(Sealed.of("an item")).orThrow());
    bothQueued.countDown();
    request(done::get);
    return labels;
  }
}
