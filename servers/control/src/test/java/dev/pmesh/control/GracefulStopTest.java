package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A root that stops in good order. */
class GracefulStopTest extends FenceFaults {
  @Test
  void anApplyOutlivesTheGracefulStopOfItsRoot() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM)) {
      plane.admin.apply(LOOSE);
      AtomicBoolean running = new AtomicBoolean(true);
      var applied =
          CompletableFuture.supplyAsync(
              () -> {
                long count = 0;
                for (; running.get(); count++) {
                  plane.admin.apply(TIGHT);
                }
                return count;
              });
      for (String root : plane.roots) {
        plane.node(root).stop();
        plane.start(root);
        plane.awaitWhole();
      }
      running.set(false);
      long count = applied.join();
      assertThat(plane.admin.policy().version()).as("each was committed once").isEqualTo(1 + count);
    }
  }
}
