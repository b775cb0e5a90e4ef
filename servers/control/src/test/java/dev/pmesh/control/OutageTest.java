package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.send;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.protocol.HolderClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Work without the control plane. */
class OutageTest extends FenceFaults {
  @Test
  void allowedWorkOutlastsAFrozenAndAKilledControlPlaneAndItsReturn() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM, ENDLESS)) {
      plane.admin.apply(LOOSE);
      Enforcer gateway = plane.enforcer("gateway");
      Registry registry = gateway.gate().registry();
      long copied = HolderClock.nanos();
      assertThat(registry.get("key", Duration.ZERO)).isEmpty();
      await().atMost(Plane.LONG).until(() -> registry.isReserved("key", copied));
      AtomicBoolean running = new AtomicBoolean(true);
      var traffic = CompletableFuture.supplyAsync(() -> failures(List.of(gateway), running));
      try {
        plane.roots.forEach(node -> plane.node(node).pause());
        awaitReserve(registry);
        assertThat(send(gateway, "ads")).isEqualTo(Outcome.ALLOWED);
        plane.roots.forEach(node -> plane.node(node).resume());
        plane.admin.apply(TIGHT);
        assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);

        plane.roots.forEach(node -> plane.node(node).kill());
        awaitReserve(registry);
        assertThat(registry.isReserved("key", copied)).isTrue();
        assertThat(registry.isReserved("not followed", copied)).isFalse();
        assertThat(send(gateway, "ads")).as("a block needs the audit").isEqualTo(Outcome.REFUSED);
        plane.roots.forEach(plane::start);
        plane.admin.apply(TIGHT);
        assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      } finally {
        running.set(false);
      }
      assertThat(traffic.join()).isZero();

      BooleanSupplier heard = plane.enforcer("ranker").gate().registry().announce("key");
      await().atMost(Plane.LONG).until(heard::getAsBoolean);
      assertThat(registry.isReserved("key", copied)).isFalse();
    }
  }
}
