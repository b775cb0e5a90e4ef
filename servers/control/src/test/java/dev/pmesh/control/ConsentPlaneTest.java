package dev.pmesh.control;

import static dev.pmesh.control.Policies.CONSENTING;
import static dev.pmesh.control.Policies.MEMBER;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.FenceProgress;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Members' choices in a control plane of real processes. */
class ConsentPlaneTest extends FenceFaults {
  private static final List<Choice> WITHDRAW = List.of(Choice.withdraw(MEMBER, "ads"));

  @Test
  void aWithdrawalWaitsForAFrozenEnforcersReserveAlsoThroughAPowerCut() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM, ENDLESS)) {
      plane.admin.apply(CONSENTING);
      Enforcer gateway = plane.enforcer("ranker");
      ConsentClient consent = plane.admin.consent();
      consent.apply(List.of(Choice.withdraw("8", "ads")));
      Child frozen = senderWithReserve(plane);
      frozen.pause();
      long edition = consent.commit(WITHDRAW);
      Restores.powerCut(plane);

      List<FenceProgress> seen = new CopyOnWriteArrayList<>();
      var fenced = CompletableFuture.runAsync(() -> consent.fence(edition, seen::add));
      await().atMost(Plane.LONG).until(() -> verdict(gateway, "ads") == Outcome.BLOCKED);
      // Once the version is fenced again, only the reserve is in the way.
      await().atMost(Plane.LONG).until(() -> plane.admin.status().getFenced() == 1);
      seen.clear();
      await()
          .atMost(Plane.LONG)
          .until(
              () ->
                  fenced.isDone()
                      || seen.stream().filter(ConsentPlaneTest::namesAReserve).count() > 1);
      assertThat(fenced).isNotDone();
      await().atMost(Plane.LONG).until(() -> plane.admin.status().getFencingChoices());

      frozen.kill();
      fenced.join();
      await().atMost(Plane.LONG).until(() -> !plane.admin.status().getFencingChoices());
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
      repeating(() -> gateway.consent().grant(MEMBER, "ads"));
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.ALLOWED);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> repeating(() -> gateway.consent().withdraw(MEMBER, "matchmaking")))
          .withMessageContaining("not among the purposes under 'consent': [ads]");
      assertThatThrownBy(() -> plane.client(Role.AUDITOR, "ada").consent().apply(WITHDRAW))
          .hasMessageContaining("PERMISSION_DENIED");
    }
  }

  private static boolean namesAReserve(FenceProgress step) {
    return step.getWaitingForList().stream().anyMatch(lease -> lease.getHolder().equals("gateway"));
  }

  private static void repeating(Runnable change) {
    await().atMost(Plane.LONG).ignoreException(RefusedException.class).untilAsserted(change::run);
  }

  @Test
  void aRestoreTakesTheChoicesSinceItsBackupFromTheAudit() throws Exception {
    try (Plane plane = new Plane(dir, 3, SHORT_TERM)) {
      plane.admin.apply(Policies.LOOSE);
      var early = Files.write(dir.resolve("early"), plane.admin.backup().toByteArray());
      plane.admin.apply(CONSENTING);
      Enforcer running = plane.enforcer("ranker");
      ConsentClient consent = plane.admin.consent();
      consent.apply(
          LongStream.range(8, 3_000).mapToObj(id -> Choice.withdraw("" + id, "ads")).toList());
      var backup = Files.write(dir.resolve("backup"), plane.admin.backup().toByteArray());
      consent.apply(List.of(Choice.grant(MEMBER, "ads"), Choice.grant("8", "ads")));
      assertThat(plane.admin.apply(CONSENTING).getVersion()).isEqualTo(3);
      consent.apply(List.of(WITHDRAW.get(0), Choice.erase("03000")));

      restore(plane, backup);
      assertThatThrownBy(() -> consent.commit(WITHDRAW)).hasMessageContaining("--resume");
      Restores.resume(plane, CONSENTING);

      for (Enforcer enforcer : List.of(running, plane.enforcer("gateway"))) {
        assertThat(verdict(enforcer, "ads")).isEqualTo(Outcome.BLOCKED);
        Policy held = enforcer.gate().lastPolicy();
        assertThat(held.consent().screenFor(List.of("ads")).exceptions())
            .isEqualTo(
                LongStream.concat(
                        LongStream.of(Members.key("03000")),
                        LongStream.rangeClosed(7, 3_000).filter(id -> id != 8))
                    .toArray());
        assertThat(held.consent().isErased("03000")).isTrue();
      }
      var shown =
          await()
              .atMost(Plane.LONG)
              .until(() -> consent.show(7, false), all -> all.getGapsCount() == 0);
      assertThat(shown.getHistoryList())
          .map(step -> step.getChoice().getAction() + " by " + step.getBy())
          .containsExactly("GRANT by admin:admin", "WITHDRAW by admin:admin");

      restore(plane, early);
      Restores.resume(plane, Policies.LOOSE);
      plane.admin.apply(CONSENTING);
      assertThat(consent.inForce().consent().screenFor(List.of("ads")).exceptions()).hasSize(2_994);

      assertThatNewRootsAskForTheChoices(plane);
      List<FenceProgress> steps = new ArrayList<>();
      consent.fence(consent.commit(WITHDRAW), steps::add);
      assertThat(steps).as("an old client asks new roots about its fence").isNotEmpty();
    }
  }

  private static void assertThatNewRootsAskForTheChoices(Plane plane) throws IOException {
    for (String root : plane.roots) {
      plane.node(root).kill();
      Plane.wipe(plane.folder(root));
    }
    plane.roots.forEach(plane::start);
    plane.found();
    assertThatThrownBy(() -> plane.admin.apply(CONSENTING))
        .hasMessageContaining("pmesh consent import");
    plane.admin.commit(CONSENTING.replace("opt_out", "opt_in"));
    assertThat(plane.admin.consent().commit(WITHDRAW)).isGreaterThan(1);
  }

  static void restore(Plane plane, Path backup) throws IOException {
    for (String root : plane.roots) {
      plane.node(root).kill();
      Plane.wipe(plane.folder(root).resolve("root"));
    }
    Restores.startFrom(plane, List.of("--restore", backup.toString()));
  }
}
