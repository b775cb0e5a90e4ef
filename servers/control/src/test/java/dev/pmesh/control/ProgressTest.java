package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ImmutableList;
import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.CellRetirement;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.AdminGrpc;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.protocol.wire.FenceRequest;
import io.grpc.StatusRuntimeException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that are connected and still of no use, while others could do their work. */
class ProgressTest {
  private static final Duration TERM = Duration.ofSeconds(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void aLeaderThatNobodyCanCallIsReplacedAndSaysThatItIsStalled() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(LOOSE);
      plane.roots.forEach(root -> plane.node(root).kill());
      Map<String, Doorway> doors = new HashMap<>();
      for (String root : plane.roots) {
        doors.put(root, plane.own(new Doorway(plane.address(root))));
        plane.start(root, plane.folder(root), List.of("--listen", Doorway.BEHIND));
      }
      plane.awaitWhole();
      String deaf = plane.leader();
      doors.get(deaf).turnDeaf();

      String other =
          plane.roots.stream().filter(root -> !root.equals(deaf)).findAny().orElseThrow();
      assertThat(plane.patient(other).apply(TIGHT).getVersion()).isEqualTo(2);
      var credentials = plane.credentials(Role.ADMIN, "admin");
      var inside = plane.own(new AdminClient(credentials, List.of(doors.get(deaf).behind())));
      await()
          .atMost(Plane.LONG)
          .until(() -> inside.describe().getStalled() && !plane.status(other).getStalled());
    }
  }

  @Test
  void anEnforcerWhoseTwoWardensHangUsesTheThirdAndFourRootsOfFiveStartAnew() throws Exception {
    try (Plane plane = new Plane(dir, 5, TERM)) {
      plane.admin.apply(LOOSE);
      Enforcer gateway = plane.enforcer("gateway");
      List<String> wardens = plane.roots.subList(0, 3);
      List<String> used =
          await()
              .atMost(Plane.LONG)
              .until(
                  () -> wardens.stream().filter(w -> hasHolders(plane, w)).toList(),
                  found -> found.size() == 2);
      String third = wardens.stream().filter(w -> !used.contains(w)).findAny().orElseThrow();

      used.forEach(warden -> plane.node(warden).pause());
      await().atMost(Plane.BEFORE_A_SILENT_LINE_ENDS).until(() -> hasHolders(plane, third));
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);

      used.forEach(warden -> plane.node(warden).kill());
      plane.node("c4").kill();
      used.forEach(plane::start);
      assertThat(plane.admin.apply(TIGHT).getVersion()).isEqualTo(2);
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  @Test
  void anAdminGivenOneRootOutlivesItAndRetiresNoCellThatLacksAWarden() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.addCell("heir");
      AdminClient admin = plane.patient("c0");
      admin.apply(LOOSE);
      plane.node("c0").kill();
      assertThat(admin.apply(TIGHT).getVersion()).isEqualTo(2);

      AdminClient impatient = plane.impatient("c1");
      await()
          .atMost(Plane.LONG)
          .untilAsserted(
              () ->
                  assertThatThrownBy(
                          () -> new CellRetirement(impatient, "cell0", "heir").run(step -> {}))
                      .isInstanceOf(StatusRuntimeException.class)
                      .hasMessageContaining("no answer from c0"));
      assertThat(admin.directory().getCellsList())
          .extracting(CellEntry::getState)
          .containsOnly(CellEntry.State.ACTIVE);
    }
  }

  @Test
  void aRootThatHearsNoMajoritySendsAFencesFollowerElsewhere() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM);
        Channels channels = new Channels(plane.credentials(Role.ADMIN, "admin"))) {
      var fence = FenceRequest.newBuilder().setVersion(plane.admin.apply(LOOSE).getVersion());
      var root = AdminGrpc.newBlockingStub(channels.to(plane.address("c0")));
      Callable<List<FenceProgress>> follow = () -> ImmutableList.copyOf(root.fence(fence.build()));
      await().atMost(Plane.LONG).ignoreExceptions().until(follow, ProgressTest::fenced);

      plane.node("c1").pause();
      plane.node("c2").pause();
      // They may answer for a moment yet.
      assertThatThrownBy(() -> await().atMost(Plane.LONG).until(follow, steps -> !fenced(steps)))
          .hasMessageContaining("UNAVAILABLE");
    }
  }

  private static boolean fenced(List<FenceProgress> steps) {
    return steps.stream().anyMatch(FenceProgress::getFenced);
  }

  private static boolean hasHolders(Plane plane, String warden) {
    return plane.status(warden).getAsWarden().getHoldersCount() > 0;
  }
}
