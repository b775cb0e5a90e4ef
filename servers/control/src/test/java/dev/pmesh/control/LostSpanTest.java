package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.admin.CellRetirement;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.RootState;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What happened between a backup and its restore, and is only in the audit. */
class LostSpanTest extends Restores {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [%s]}
      destinations:
        app: {kind: service, carrier: true}
        cache: {kind: sink, purposes: [ads]}
        other: {kind: sink, purposes: [ads]}
      """;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerKeepsWhatOnlyALostVersionLetItHave(boolean cellIsLate) throws Exception {
    String tight = POLICY.formatted("matchmaking");
    String loose = POLICY.formatted("matchmaking, ads");
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(tight);
      List<String> late = cellIsLate ? plane.addCell("extra") : List.of();
      if (cellIsLate) {
        new CellRetirement(plane.admin, "cell0", "extra").run(step -> {});
      }
      List<String> restore = backUp(plane);
      plane.client(Role.OWNER, "privacy").approve(loose);
      plane.admin.apply(loose);
      Enforcer app = plane.enforcer("app");
      Label religion = app.label("religion");
      Gate writer = app.gate();
      await()
          .atMost(Plane.LONG)
          .ignoreException(RefusedException.class)
          .untilAsserted(
              () ->
                  writer
                      .begin(writer.open(religion, "test", null), writer.target("cache").asPeer())
                      .close());
      awaitCounts(plane);
      app.close();

      late.forEach(warden -> plane.node(warden).kill());
      loseRootsAndRestore(plane, restore);
      if (cellIsLate) {
        resumeWithoutAudit(plane, tight);
        late.forEach(plane::start);
        awaitAllCellsRead(plane);
      } else {
        awaitCounts(plane);
        resume(plane, tight);
      }
      Gate reader = plane.enforcer("app").gate();
      await()
          .atMost(Plane.LONG)
          .ignoreException(RefusedException.class)
          .untilAsserted(
              () -> {
                assertThat(reader.heldBy(reader.target("cache").asPeer()).covers(religion))
                    .isTrue();
                assertThat(
                        reader
                            .lastPolicy()
                            .categories(reader.heldBy(reader.target("other").asPeer())))
                    .isEmpty();
              });
    }
  }

  @Test
  void aBackupFromBeforeTheAuditsRetentionIsResumedOnlyOnAnAdminsWord() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.CONSENTING);
      List<String> restore = backUp(plane);
      Path backup = Path.of(restore.get(1));
      RootState.Builder old = StateFile.read(backup).toBuilder();
      assertThat(old.getBackedUpMillis()).isPositive();
      old.setBackedUpMillis(1).getHistoryBuilder(0).getInfoBuilder().setCommittedMillis(1);
      StateFile.write(backup, old.build());

      loseRootsAndRestore(plane, restore);
      assertThatThrownBy(() -> resume(plane, Policies.CONSENTING))
          .hasMessageContaining("past the audit's retention");
      resumeWithoutAudit(plane, Policies.CONSENTING);
      assertThat(plane.admin.status().getSuspended()).isFalse();
    }
  }

  @Test
  void aResumeGoesOnWithoutASilentCellAndTakesItsWithdrawalsWhenItReturns() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(Policies.CONSENTING);
      List<String> extra = plane.addCell("extra");
      new CellRetirement(plane.admin, "cell0", "extra").run(step -> {});
      List<String> restore = backUp(plane);
      plane.admin.consent().apply(List.of(Choice.withdraw(Policies.MEMBER, "ads")));
      extra.forEach(warden -> plane.node(warden).kill());

      loseRootsAndRestore(plane, restore);
      resumeWithoutAudit(plane, Policies.CONSENTING);
      assertThat(plane.admin.directory().getAbsentWardensList()).isEqualTo(extra);

      extra.forEach(plane::start);
      awaitAllCellsRead(plane);
      plane.admin.apply(Policies.CONSENTING);
      Enforcer gateway = plane.enforcer("gateway");
      assertThat(Policies.verdict(gateway, "ranker")).isEqualTo(Policies.Outcome.ALLOWED);
      assertThat(Policies.verdict(gateway, "ads")).isEqualTo(Policies.Outcome.BLOCKED);
    }
  }

  private static void awaitAllCellsRead(Plane plane) {
    await()
        .atMost(Plane.LONG)
        .until(
            plane.admin::directory,
            now -> now.getAbsentWardensCount() + now.getUnreadCellsCount() == 0);
  }

  private static void awaitCounts(Plane plane) {
    try (var audit =
        new AuditReader(plane.credentials(Role.AUDITOR, "auditor"), plane.admin::cells)) {
      await()
          .atMost(Plane.LONG)
          .ignoreExceptions()
          .until(
              () -> audit.flows(Instant.EPOCH, Instant.now()),
              report ->
                  report.completeness().complete()
                      && report.total().flows().stream()
                          .anyMatch(flow -> flow.destination().equals("cache")));
    }
  }
}
