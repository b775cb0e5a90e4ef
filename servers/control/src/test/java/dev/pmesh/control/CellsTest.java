package dev.pmesh.control;

import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.send;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import dev.pmesh.audit.query.AuditReader;
import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.CellRetirement;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.NodeStatus;
import io.grpc.StatusRuntimeException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class CellsTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void enforcersLeaveADeadCellAndARetiredCellLeavesItsAuditBehind() throws Exception {
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(3))) {
      plane.admin.apply(TIGHT);
      List<String> extra = plane.addCell("extra");
      Cell retired = plane.admin.cells().get(1);
      List<Enforcer> fleet = new ArrayList<>();
      while (plane.status(extra.get(0)).getAsWarden().getHoldersCount() == 0) {
        fleet.add(plane.enforcer("gateway"));
      }
      try (var viaWarden =
          new AdminClient(
              plane.credentials(Role.ADMIN, "admin"), List.of(plane.address(extra.get(0))))) {
        assertThat(viaWarden.policy().version()).isEqualTo(1);
        assertThat(viaWarden.registry().get("none")).isEmpty();
      }
      Set<AuditId> confirmed = new HashSet<>();
      fleet.forEach(enforcer -> confirmed.add(block(enforcer)));
      confirmed.add(largeBlock(fleet.get(0)));

      extra.forEach(warden -> plane.node(warden).kill());
      plane.admin.apply(TIGHT);
      await()
          .atMost(Plane.LONG)
          .until(() -> fleet.stream().allMatch(e -> send(e, "ranker") == Outcome.ALLOWED));
      extra.forEach(plane::start);

      assertThatThrownBy(() -> new CellRetirement(plane.admin, "extra", "extra").run(step -> {}))
          .hasMessageContaining("another cell");
      var retiring =
          CompletableFuture.runAsync(
              () -> new CellRetirement(plane.admin, "extra", "cell0").run(step -> {}));
      await()
          .atMost(Plane.LONG)
          .pollInterval(Duration.ofMillis(5))
          .until(
              () -> {
                fleet.forEach(enforcer -> confirmed.add(block(enforcer)));
                return retiring.isDone();
              });
      retiring.join();
      try (var stale =
          new AuditClient(plane.credentials(Role.SERVICE, "gateway"), () -> List.of(retired))) {
        var event =
            new AuditEvent(AuditEvent.Kind.BLOCK, null, "a", "b", "rule", 1, "", List.of(), 1);
        assertThat(stale.append(event))
            .as("a sealed cell confirms nothing")
            .failsWithin(Plane.LONG)
            .withThrowableOfType(ExecutionException.class);
      }
      extra.forEach(warden -> plane.node(warden).kill());

      assertThat(plane.admin.cells()).singleElement().matches(cell -> cell.name().equals("cell0"));
      assertThat(fleet).allMatch(enforcer -> send(enforcer, "ranker") == Outcome.ALLOWED);
      try (AuditReader reader =
          new AuditReader(plane.credentials(Role.AUDITOR, "auditor"), plane.admin::cells)) {
        Set<AuditId> found = new HashSet<>();
        await()
            .atMost(Plane.LONG)
            .until(() -> reader.find(confirmed, record -> found.add(record.id())).complete());
        assertThat(found).isEqualTo(confirmed);
      }

      for (int i = 0; i < extra.size(); i++) {
        Files.move(plane.folder(extra.get(i)), plane.folder("reused-" + i));
      }
      for (String warden : plane.addCell("reused")) {
        await().atMost(Plane.LONG).until(() -> isUnfit(plane.status(warden)));
      }
      assertThatThrownBy(
              () -> new CellRetirement(plane.impatient("c0"), "cell0", "reused").run(step -> {}))
          .isInstanceOf(StatusRuntimeException.class);
      assertThat(plane.admin.directory().getCells(0).getState()).isEqualTo(CellEntry.State.ACTIVE);
    }
  }

  private static boolean isUnfit(NodeStatus warden) {
    return warden.getAudit().getSealed() && !warden.getAudit().getWritable();
  }

  /**
   * Its record is too large for the connections of leases, so it goes as a frame from the start.
   */
  private static AuditId largeBlock(Enforcer enforcer) {
    var denial = enforcer.gate().reject("profile", "ads", "rule", "x".repeat(20_000));
    return ((BlockedException) denial.await()).auditId();
  }

  private static AuditId block(Enforcer enforcer) {
    // As a task of its own, so that this thread may go on to start nodes.
    try (Scope task = Custody.current().resume(Custody.Tenure.CALLBACK);
        Scope request = enforcer.enter("profile")) {
      var gate = enforcer.gate();
      return catchThrowableOfType(BlockedException.class, () -> gate.send(gate.target("ads")))
          .auditId();
    }
  }
}
