package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.Member;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Roots that are added to a control plane at work. */
class GrowthTest extends FenceFaults {
  @Test
  void threeRootsBecomeFiveWithNoReserveLostAndStayFiveUnderTheirOldFlags() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM, ENDLESS)) {
      plane.admin.apply(LOOSE);
      Enforcer gateway = plane.enforcer("gateway");
      Registry registry = gateway.gate().registry();
      await()
          .atMost(Plane.LONG)
          .ignoreExceptions()
          .until(
              () ->
                  registry.get("key", Duration.ZERO).isEmpty()
                      && registry.isReserved("key", HolderClock.nanos()));

      List<String> added = List.of("c3", "c4");
      added.forEach(plane::relocate);
      List<Member> members =
          added.stream().map(name -> new Member(name, plane.address(name))).toList();
      plane.roots.addAll(added);
      plane.start("c3");
      await()
          .atMost(Plane.LONG)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> plane.impatient("c0").addRoots(members))
                      .hasMessageContaining("c4 is not"));
      plane.start("c4");

      plane.admin.addRoots(members);

      assertThat(registry.isReserved("key", HolderClock.nanos())).isTrue();
      plane.roots.removeAll(added);
      plane.node("c0").kill();
      Plane.wipe(plane.folder("c0"));
      plane.start("c0");
      plane.awaitWhole("c0");
      assertThat(plane.status("c0").getRoot().getRoster().getSeatsCount()).isEqualTo(5);
      plane.node("c1").kill();
      plane.node("c2").kill();
      assertThat(plane.admin.apply(TIGHT).getVersion()).isEqualTo(2);
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
      assertThat(Policies.send(gateway, "ads")).isNotEqualTo(Outcome.ALLOWED);
    }
  }
}
