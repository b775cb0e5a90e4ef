package dev.pmesh.weaver.zones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.tuple;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import dev.pmesh.weaver.MeshFixture;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutcomesTest extends MeshFixture {

  @Test
  void aBlockNamesItsRecordAndTheRecordNamesTheRead() {
    try (Scope request = enforcer.enter("home")) {
      assertThat(sendTo("ads")).containsExactly("basics");
      readReligion();

      var blocked = catchThrowableOfType(BlockedException.class, () -> sendTo("ads"));

      AuditEvent event = mesh.audit(blocked.auditId()).orElseThrow();
      assertThat(event.destination()).isEqualTo("ads");
      assertThat(event.reference()).isEqualTo(request.zone().id());
      assertThat(event.trail())
          .extracting(AuditEvent.Entry::origin)
          .containsExactly("home", "profiles.religion");
      assertThat(blocked.getMessage()).doesNotContain("religion");
    }
  }

  @Test
  void codeInNoZoneIsRefused() {
    assertRefused(Reason.NO_ZONE, () -> sendTo("ranker"));
  }

  @Test
  void unknownRoutesAndDestinationsAreBlocked() {
    assertBlocked(() -> enforcer.enter("unlisted"));
    try (Scope request = enforcer.enter("home")) {
      assertBlocked(() -> sendTo("Ranker"));
    }
  }

  @Test
  void nobodyLearnsOfABlockBeforeItIsDurable() {
    mesh.stallAudit();
    Denial denial = gate.tryCheck(religion, gate.target("ads"), "gateway", "r1");
    assertThat(denial.settled()).isNotDone();
    assertThat(gate.tryCheck(religion, gate.target("ranker"), "gateway", "r1")).isNull();

    mesh.restoreAudit();
    assertThat(denial.await()).isInstanceOf(BlockedException.class);
  }

  @Test
  void aBlockThatCannotBeRecordedIsARefusal() {
    mesh.failAudit();
    assertRefused(Reason.NO_AUDIT, () -> gate.check(religion, gate.target("ads"), "gateway", ""));
  }

  @Test
  void withoutALeaseNothingPassesAndTheRefusalsAreCounted() {
    try (Scope request = enforcer.enter("home")) {
      mesh.dropLeases();
      assertRefused(Reason.NO_LEASE, () -> sendTo("ranker"));
      mesh.restoreLeases();
      assertThat(sendTo("ranker")).containsExactly("basics");
    }
    enforcer.close();
    assertThat(mesh.tallies()).anyMatch(tally -> tally.refusals().containsKey("no_lease"));
  }

  @Test
  void aLabelNewerThanThePolicyIsRefusedNotBlocked() {
    Label newer =
        mesh.policy()
            .next(POLICY.replace("categories:", "categories:\n  height: {owner: x, allow: [ads]}"))
            .label(List.of("height"));
    assertRefused(Reason.STALE_POLICY, () -> gate.check(newer, gate.self(), "ranker", ""));
    assertThat(mesh.audit()).isEmpty();
  }

  @Test
  void aHandOverIsCountedOnceByItsFinalVerdictWhateverThePeersKind() {
    mesh.apply(
        POLICY.replace("  ad-log:", "  vault: {kind: table, purposes: [matchmaking]}\n  ad-log:"));
    try (Scope request = enforcer.enter("home")) {
      readReligion();
      handOver("ranker");
      assertBlocked(() -> handOver("gateway"));
      assertBlocked(() -> handOver("vault"));
    }
    enforcer.close();

    assertThat(mesh.tallies().stream().flatMap(tally -> tally.flows().stream()))
        .filteredOn(flow -> flow.label().covers(religion))
        .extracting(FlowCount::destination, FlowCount::outcome, FlowCount::count)
        .containsExactlyInAnyOrder(
            tuple("ranker", Outcome.ALLOWED, 1L),
            tuple("gateway", Outcome.BLOCKED, 1L),
            tuple("vault", Outcome.BLOCKED, 1L));
    assertThat(mesh.audit()).hasSize(2).allMatch(event -> event.label().covers(religion));
  }

  private void handOver(String peer) {
    Zone zone = Zone.current();
    try (HandOver bytes = HandOver.begin(gate, zone, zone.label(), gate.target(peer), stop -> {})) {
      bytes.require();
    }
  }

  @Test
  void aShadowCandidateIsCountedButNotEnforced() {
    mesh.shadow(NO_BASICS_FOR_ADS);
    try (Scope request = enforcer.enter("home")) {
      sendTo("ad-log");
      sendTo("ad-log");
    }
    enforcer.close();

    List<FlowCount> flows = mesh.tallies().stream().flatMap(t -> t.flows().stream()).toList();
    for (Outcome outcome : List.of(Outcome.ALLOWED, Outcome.SHADOW_BLOCKED)) {
      assertThat(
              flows.stream()
                  .filter(flow -> flow.destination().equals("ad-log") && flow.outcome() == outcome)
                  .mapToLong(FlowCount::count)
                  .sum())
          .isEqualTo(2);
    }
    assertThat(flows)
        .extracting(FlowCount::source, FlowCount::destination)
        .contains(tuple("home", "gateway"));
  }
}
