package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChoicesOfANewPlaneTest extends Restores {
  private static final String TEXT = "{purposes: [ads], categories: {}, destinations: {}%s}";

  @Test
  void noPolicyBringsOptOutInUntilAnAdminSaysThatAllChoicesAreImported() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      for (String root : plane.roots) {
        plane.node(root).kill();
        Plane.wipe(plane.folder(root));
      }
      plane.roots.forEach(plane::start);
      plane.found();
      AdminClient admin = plane.client(Role.ADMIN, "admin");
      String optOut = TEXT.formatted(", consent: {ads: opt_out}");
      for (String earlier : List.of("", ", consent: {ads: opt_in}")) {
        admin.commit(TEXT.formatted(earlier));
        assertThatThrownBy(() -> admin.commit(optOut)).hasMessageContaining("import --complete");
      }
      var unused = admin.consent().commit(List.of(Choice.withdraw("7", "ads")));
      assertThatThrownBy(() -> admin.commit(optOut)).hasMessageContaining("import --complete");

      admin.consent().declareComplete();
      powerCut(plane);
      admin.commit(optOut);
      var screen = admin.consent().inForce().consent().screenFor(List.of("ads"));
      assertThat(List.of(7L, 8L)).filteredOn(screen::admits).containsExactly(8L);
    }
  }
}
