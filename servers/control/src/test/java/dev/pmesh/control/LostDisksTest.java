package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.local.Child;
import dev.pmesh.local.Ports;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.KnownCells;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Open bugs that take the loss of a disk, or of a part of one. */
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
      admin.commit(Policies.LOOSE);
      Path log;
      try (Stream<Path> files = Files.walk(plane.folder("lone").resolve("root"))) {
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

      boolean old = admin.version() == 1 && !admin.status().getSuspended();
      ExpectedFailure.of("torn-tail-hides-tightening", () -> assertThat(old).isFalse());
    }
  }

  @Test
  void aRestoreDoesNotVouchForCellsThatLackANewerOne() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.TIGHT);
      List<String> restore = backUp(plane);
      plane.addCell("extra").forEach(warden -> plane.node(warden).kill());
      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Plane.wipe(plane.folder(root));
      }
      startFrom(plane, restore);

      KnownCells known =
          await().atMost(Plane.LONG).until(plane.admin::knownCells, KnownCells::confirmed);
      ExpectedFailure.of("cell-lost-by-restore", () -> assertThat(known.cells()).hasSize(2));
    }
  }
}
