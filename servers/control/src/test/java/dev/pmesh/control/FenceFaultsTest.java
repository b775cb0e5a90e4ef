package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Transfer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.LeaseInfo;
import dev.pmesh.stores.Child;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

/** Enforcers that freeze or leave. */
class FenceFaultsTest extends FenceFaults {
  @Test
  void aFrozenEnforcerDeliversNothingForbiddenAfterTheAcknowledgement() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM)) {
      plane.admin.apply(LOOSE);
      Child sender = sender(plane);

      sender.pause();
      plane.admin.apply(TIGHT);
      assertSendsNothingMore(plane, sender);
    }
  }

  @Test
  void theFenceNamesAndAwaitsATransferInFlightButNotAnEnforcerThatLeft() throws Exception {
    // Far longer than the test waits, so that only reports and hand-backs can end the fence.
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(60))) {
      plane.admin.apply(LOOSE);
      plane.enforcer("ranker").close();
      Enforcer gateway = plane.enforcer("gateway");
      List<FenceProgress> seen = new CopyOnWriteArrayList<>();
      CompletableFuture<?> applying;
      try (Scope request = gateway.enter("profile");
          Transfer inFlight = gateway.gate().begin(Zone.current(), gateway.gate().target("ads"))) {
        applying = CompletableFuture.runAsync(() -> plane.admin.apply(TIGHTEN, seen::add));
        await()
            .atMost(Plane.LONG)
            .until(() -> seen.size() >= 2 && last(seen).getWaitingForCount() > 0);
        assertThat(applying).isNotDone();
        assertThat(last(seen).getWaitingForList())
            .extracting(LeaseInfo::getHolder)
            .containsOnly("gateway");
      }
      assertThat(applying).succeedsWithin(Duration.ofSeconds(25));
      assertThat(send(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(send(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  private static FenceProgress last(List<FenceProgress> seen) {
    return seen.get(seen.size() - 1);
  }
}
