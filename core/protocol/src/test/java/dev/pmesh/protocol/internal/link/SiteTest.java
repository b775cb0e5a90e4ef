package dev.pmesh.protocol.internal.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SiteTest {
  @Test
  void anInstanceThatDeclaresNothingHasNoSite() {
    assertThat(Site.declaredIn(Map.of(Site.MACHINE, " "))).isEmpty();
    assertThatThrownBy(() -> Site.declaredIn(Map.of(Site.ZONE, "eu-west-1a")))
        .hasMessage("PMESH_AVAILABILITY_ZONE is set, so PMESH_MACHINE must be too");
  }

  @Test
  void portsAreOneOrARange() {
    assertThat(withPorts("7400").ports()).containsExactly(7400);
    assertThat(withPorts(" 7400-7402\n").ports()).containsExactly(7400, 7401, 7402);
    for (String bad : List.of("0", "7402-7400", "70000", "7400-", "http", "1,2")) {
      assertThatThrownBy(() -> withPorts(bad)).hasMessageContaining("PMESH_PANEL_PORTS must be");
    }
  }

  @Test
  void itsAddressIsTheOneThatLeadsToTheControlNodes() {
    assertThat(withPorts("").address(List.of("127.0.0.1:1")).getHostAddress())
        .isEqualTo("127.0.0.1");
  }

  private static Site withPorts(String ports) {
    return Site.declaredIn(Map.of(Site.MACHINE, "node-7", Site.PORTS, ports)).orElseThrow();
  }
}
