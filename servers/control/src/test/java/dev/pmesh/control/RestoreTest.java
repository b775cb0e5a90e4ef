package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.Empty;
import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Verdict;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.CellRetirement;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.ApproveRequest;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.LeasesGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Cells and ids across a restore. */
class RestoreTest extends Restores {
  @Test
  void cellsThatWereAddedOrRetiredSinceTheBackupAreFoundAgain() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      List<String> gone = plane.addCell("gone");
      List<String> restore = backUp(plane);
      List<String> added = plane.addCell("added");
      new CellRetirement(plane.admin, "gone", "added").run(step -> {});
      await().atMost(Plane.LONG).until(() -> remembersTheRetirement(plane.folder(added.get(0))));
      gone.forEach(warden -> plane.node(warden).kill());
      for (String root : plane.roots) {
        plane.node(root).kill();
        Plane.wipe(plane.folder(root));
      }

      startFrom(plane, restore);
      assertKnowsTheCells(plane);

      // With the added cell down, the others' disks tell of it.
      await().atMost(Plane.LONG).until(() -> remembersTheRetirement(plane.folder("c0")));
      added.forEach(warden -> plane.node(warden).kill());
      restoreRoots(plane, restore);
      assertKnowsTheCells(plane);
      assertThat(plane.admin.cells()).extracting(Cell::name).containsOnly("cell0", "added");
    }
  }

  @Test
  void wardensThatSawARestoreGrantAgainOnceItIsGivenUp() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      List<String> wardens = plane.addCell("apart");
      List<String> restore = backUp(plane);
      plane.admin.apply(TIGHT);
      plane.roots.forEach(root -> plane.node(root).kill());
      plane.roots.forEach(root -> plane.start(root, dir.resolve(root + "-new"), restore));
      plane.awaitWhole();
      for (String warden : wardens) {
        await().atMost(Plane.LONG).until(() -> discover(plane, warden).getRestored() > 0);
      }

      powerCut(plane);
      for (String warden : wardens) {
        await()
            .atMost(Plane.LONG)
            .until(
                () ->
                    discover(plane, warden).getRestored() == 0
                        && plane.status(warden).getAsWarden().getGrantMillis() > 0);
      }
      Enforcer gateway = plane.enforcer("gateway");
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  @Test
  void aBackupThatIsRestoredTwiceGivesNoIdToASecondName() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      List<String> restore = backUp(plane);
      restoreRoots(plane, restore);
      resume(plane, adding("health"));
      plane.admin.apply(adding("health", "wealth"));
      Policy between = plane.admin.policy();
      await()
          .atMost(Plane.LONG)
          .until(() -> memoryIn(plane.folder("c0")).getResumedCategories() > 0);

      restoreRoots(plane, restore);
      await().atMost(Plane.LONG).until(() -> plane.admin.directory().getResumedCategories() > 0);
      resume(plane, adding("age", "health", "wealth"));
      Policy after = plane.admin.policy();
      assertThat(after.keepsIdsOf(between)).isTrue();
      Destination ranker = after.destination("ranker");
      for (String category : List.of("health", "wealth")) {
        assertThat(ranker.check(between.label(List.of(category)))).isNotEqualTo(Verdict.ALLOW);
        assertThat(ranker.check(after.label(List.of(category)))).isEqualTo(Verdict.ALLOW);
      }
    }
  }

  @Test
  void anApprovalThatWasTakenBackDoesNotReturnWithABackup() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      AdminClient privacy = plane.client(Role.OWNER, "privacy");
      privacy.approve(LOOSE);
      List<String> restore = backUp(plane);
      privacy.approve(ApproveRequest.newBuilder().setWithdraw(true).build());

      restoreRoots(plane, restore);
      assertThatThrownBy(() -> resume(plane, LOOSE)).hasMessageContaining("privacy");

      privacy.approve(LOOSE);
      resume(plane, LOOSE);
      assertThat(verdict(plane.enforcer("gateway"), "ads")).isEqualTo(Outcome.ALLOWED);
    }
  }

  private static String adding(String... categories) {
    return TIGHT.replace(
        "categories:\n",
        Stream.of(categories)
            .map("  %s: {owner: privacy, allow: [matchmaking]}\n"::formatted)
            .collect(Collectors.joining("", "categories:\n", "")));
  }

  private static void restoreRoots(Plane plane, List<String> restore) throws IOException {
    for (String root : plane.roots) {
      plane.node(root).kill();
      Plane.wipe(plane.folder(root).resolve("root"));
    }
    startFrom(plane, restore);
  }

  private static Directory discover(Plane plane, String node) {
    try (Channels channels = new Channels(plane.credentials(Role.ADMIN, "admin"))) {
      return LeasesGrpc.newBlockingStub(channels.to(plane.address(node)))
          .withWaitForReady()
          .withDeadlineAfter(Plane.LONG.toSeconds(), TimeUnit.SECONDS)
          .discover(Empty.getDefaultInstance());
    }
  }

  private static void assertKnowsTheCells(Plane plane) {
    await()
        .atMost(Plane.LONG)
        .untilAsserted(
            () ->
                assertThat(plane.admin.directory().getCellsList())
                    .extracting(CellEntry::getName, CellEntry::getState, CellEntry::getHeir)
                    .containsOnly(
                        tuple("cell0", CellEntry.State.ACTIVE, ""),
                        tuple("added", CellEntry.State.ACTIVE, ""),
                        tuple("gone", CellEntry.State.RETIRED, "added")));
  }

  private static boolean remembersTheRetirement(Path folder) throws IOException {
    return memoryIn(folder).getCellsList().stream()
        .anyMatch(cell -> cell.getState() == CellEntry.State.RETIRED);
  }

  private static Directory memoryIn(Path folder) throws IOException {
    try (var files = Files.newDirectoryStream(folder, "cells-*[0-9a-f]")) {
      for (Path file : files) {
        return StateFile.read(file).getDirectory();
      }
      return Directory.getDefaultInstance();
    }
  }
}
