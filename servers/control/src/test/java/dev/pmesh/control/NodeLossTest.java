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
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Control nodes that are killed. */
class NodeLossTest extends FenceFaults {
  @Test
  void losingAnyOneNodeRefusesNothing() throws Exception {
    // A reserve would hide a gap between grants.
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(5))) {
      plane.admin.apply(LOOSE);
      List<Enforcer> fleet =
          List.of(plane.enforcer("gateway"), plane.enforcer("gateway"), plane.enforcer("gateway"));
      AtomicBoolean running = new AtomicBoolean(true);
      var traffic = CompletableFuture.supplyAsync(() -> failures(fleet, running));
      try {
        for (String node : plane.roots) {
          plane.node(node).kill();
          // The fence lasts until the dead warden's own grants have run out.
          plane.admin.apply(TIGHT);
          assertThat(fleet).allMatch(enforcer -> send(enforcer, "ads") == Outcome.BLOCKED);
          plane.start(node);
          plane.awaitWhole();
          await()
              .atMost(Plane.LONG)
              .until(() -> plane.status(node).getAsWarden().getGrantMillis() > 0);
        }
        String frozen = plane.leader();
        plane.node(frozen).pause();
        plane.admin.apply(TIGHT);
        plane.node(frozen).resume();
      } finally {
        running.set(false);
      }
      assertThat(traffic.join()).isZero();
    }
  }

  @Test
  void killingEverythingLosesNoCommit() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM)) {
      plane.admin.apply(LOOSE);
      Enforcer gateway = plane.enforcer("gateway");
      Registry registry = gateway.gate().registry();
      var religion = gateway.label("religion");
      plane.admin.commit(TIGHTEN);
      registry.raise("table/profiles", religion);
      assertThat(registry.compareAndSet("token", null, new byte[] {7})).isTrue();

      plane.roots.forEach(node -> plane.node(node).kill());
      await().atMost(Plane.LONG).until(() -> send(gateway, "ranker") == Outcome.REFUSED);
      plane.roots.forEach(plane::start);

      await().atMost(Plane.LONG).until(() -> send(gateway, "ranker") == Outcome.ALLOWED);
      plane.admin.fence(2, progress -> {});
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(registry.labels("table/"))
          .containsOnlyKeys("table/profiles")
          .containsValue(religion);
      assertThat(registry.get("token").orElseThrow()).containsExactly(7);
    }
  }
}
