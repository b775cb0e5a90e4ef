package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.KnownCells;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The loss of a disk, or of a part of one. */
class LostDisksTest extends Restores {
  @Test
  void aLoneRootWhoseLogHasLostItsTailServesNoOldPolicy() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.roots.forEach(root -> plane.node(root).kill());
      String address = "127.0.0.1:" + Ports.free();
      Child root = plane.startAlone("lone", address);
      AdminClient admin =
          plane.own(
              new AdminClient(
                  plane.credentials(Role.ADMIN, "admin"), List.of(address), Plane.LONG));
      admin.found();
      admin.commit(Policies.LOOSE);
      root.kill();
      root = plane.startAlone("lone", address);
      assertThat(admin.version()).isOne();
      assertThat(admin.status().getSuspended()).isFalse();
      Path store = plane.folder("lone").resolve("root");
      await()
          .atMost(Plane.LONG)
          .until(() -> store.toFile().list((in, name) -> !name.equals("pledge")).length == 1);
      Path log;
      try (Stream<Path> files = Files.walk(store)) {
        log =
            files
                .filter(file -> file.toString().contains("log_inprogress"))
                .findAny()
                .orElseThrow();
      }
      byte[] shorter = Files.readAllBytes(log);
      admin.commit(Policies.TIGHT);
      root.kill();
      Files.write(log, shorter);
      plane.startAlone("lone", address);

      assertThat(admin.version()).isOne();
      assertThat(admin.status().getSuspended()).isTrue();
    }
  }

  @Test
  void aRestoreDoesNotVouchForCellsThatLackANewerOne() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.TIGHT);
      List<String> restore = backUp(plane);
      List<String> extra = plane.addCell("extra");
      extra.forEach(warden -> plane.node(warden).kill());
      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Plane.wipe(plane.folder(root));
      }
      startFrom(plane, restore);

      await().atMost(Plane.LONG).until(() -> plane.admin.directory().getProvisional());
      assertThat(plane.admin.knownCells().confirmed()).isFalse();

      extra.forEach(plane::start);
      await().atMost(Plane.LONG).until(() -> plane.admin.cells().size() == 2);
      resume(plane);
      KnownCells known =
          await().atMost(Plane.LONG).until(plane.admin::knownCells, KnownCells::confirmed);
      assertThat(known.cells()).hasSize(2);
    }
  }
}
