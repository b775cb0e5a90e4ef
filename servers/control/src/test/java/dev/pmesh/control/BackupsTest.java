package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.send;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.CommitRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Enforcers across a restore from a backup. */
class BackupsTest extends Operations {
  @Test
  void aBackupNeverRevivesItsPolicy() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      plane.admin.registry().compareAndSet("kept", null, new byte[] {1});
      assertThat(plane.admin.registry().mayBeOutdated("absent")).isFalse();
      Path backup = Files.write(dir.resolve("backup"), plane.admin.backup().toByteArray());
      List<String> restore = List.of("--restore", backup.toString());
      plane.admin.apply(withCategory(TIGHT, "health"));
      Label health = plane.admin.policy().label(List.of("health"));
      Enforcer gateway = plane.enforcer("gateway");

      plane.roots.forEach(root -> plane.node(root).kill());
      plane.roots.forEach(root -> plane.start(root, plane.folder(root), restore));
      assertThat(plane.admin.policy().version()).as("the disks are newer").isEqualTo(2);

      for (String root : plane.roots) {
        plane.node(root).kill();
        Plane.wipe(plane.folder(root));
      }
      plane.start("c0", plane.folder("c0"), restore);
      plane.start("c1");
      plane.start("c2");
      plane.awaitWhole();
      assertThat(plane.admin.status().getSuspended()).isTrue();
      assertThatThrownBy(() -> plane.admin.apply(TIGHT)).hasMessageContaining("--resume");
      assertThatThrownBy(() -> plane.admin.registry().get("kept")).hasMessageContaining("--resume");
      await().atMost(Plane.LONG).until(() -> send(gateway, "ranker") == Outcome.REFUSED);
      assertThat(plane.status("c0").getAsRoot().getGrantMillis()).isZero();

      var change = AdminClient.change(withCategory(TIGHT, "weather"));
      plane.admin.apply(
          CommitRequest.newBuilder().setChange(change).setResume(true).build(), step -> {});
      await().atMost(Plane.LONG).until(() -> send(gateway, "ranker") == Outcome.ALLOWED);
      Policy resumed = plane.admin.policy();
      assertThat(gateway.gate().policy().fingerprint()).isEqualTo(resumed.fingerprint());
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(resumed.destination("ads").check(health))
          .as("the id of a lost category is not given to a new one")
          .isNotEqualTo(Verdict.ALLOW);
      var registry = plane.admin.registry();
      assertThat(registry.get("kept")).isPresent();
      assertThat(registry.mayBeOutdated("kept")).isTrue();
      assertThat(registry.mayBeOutdated("absent")).isTrue();
      assertThat(registry.compareAndSetIfCurrent("kept", new byte[] {1}, new byte[] {3})).isFalse();
      registry.compareAndSet("kept", new byte[] {1}, new byte[] {2});

      plane.roots.forEach(root -> plane.node(root).kill());
      plane.roots.forEach(plane::start);
      plane.admin.policy();
      assertThat(registry.mayBeOutdated("kept")).isFalse();
      assertThat(registry.compareAndSetIfCurrent("kept", new byte[] {2}, new byte[] {3})).isTrue();
      assertThat(registry.mayBeOutdated("absent")).isTrue();
    }
  }

  @Test
  void anEnforcerWhoseIdsAreGivenOutAgainGetsNoLease() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      Path backup = Files.write(dir.resolve("backup"), plane.admin.backup().toByteArray());
      restore(plane, backup, withCategory(TIGHT, "health"));
      Enforcer survivor = plane.enforcer("gateway");
      Policy lost = survivor.gate().policy();
      Label health = lost.label(List.of("health"));

      restore(plane, backup, withCategory(TIGHT, "weather"));
      Policy resumed = plane.enforcer("gateway").gate().policy();
      assertThat(resumed.label(List.of("weather"))).isEqualTo(health);
      assertThat(resumed.keepsMeaning(health, lost.meaning(health))).isFalse();
      await()
          .during(TERM)
          .atMost(Plane.LONG)
          .until(() -> send(survivor, "ranker") == Outcome.REFUSED);
    }
  }

  private static void restore(Plane plane, Path backup, String policy) throws IOException {
    for (String root : plane.roots) {
      plane.node(root).kill();
      Plane.wipe(plane.folder(root));
    }
    plane.roots.forEach(
        root -> plane.start(root, plane.folder(root), List.of("--restore", backup.toString())));
    var resume = CommitRequest.newBuilder().setChange(AdminClient.change(policy)).setResume(true);
    plane.admin.apply(resume.build(), step -> {});
  }

  private static String withCategory(String policy, String name) {
    return policy.replace(
        "destinations:", "  " + name + ": {owner: geo, allow: [\"*\"]}\ndestinations:");
  }
}
