package dev.pmesh.weaver.zones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException.Reason;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Sealed;
import dev.pmesh.enforcer.Work;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.weaver.MeshFixture;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InnerZonesTest extends MeshFixture {

  @Test
  void aReplyThatReachesTheOuterZoneMeanwhileRaisesTheInnerOne() {
    try (Scope request = enforcer.enter("home")) {
      Sealed<String> early = enforcer.subZone(() -> "before the reply");
      Work<String, RuntimeException> takeReply =
          () -> {
            request.zone().join(religion, "profiles");
            assertHoldsReligion();
            return "a faith";
          };
      Sealed<String> late = enforcer.subZone(() -> enforcer.subZone(takeReply).open());

      assertThat(late.label().covers(religion)).isTrue();
      assertThat(early.label().covers(religion)).isFalse();
    }
  }

  @Test
  void aDeclassificationDoesNotCoverWhatArrivesAfterIt() {
    try (Scope request = enforcer.enter("home")) {
      enforcer.declassify(
          "order",
          () -> {
            request.zone().join(religion, "profiles");
            assertHoldsReligion();
            return "a faith";
          });
    }
  }

  @Test
  void aSubZoneTaintsOnlyWhoeverOpensItsResult() {
    Sealed<String> cached;
    try (Scope first = enforcer.enter("home")) {
      cached = enforcer.subZone(this::readReligion);
      assertThat(sendTo("ads")).containsExactly("basics");
    }
    assertRefused(Reason.NO_ZONE, cached::open);
    try (Scope second = enforcer.enter("home")) {
      assertThat(cached.open()).isEqualTo("a faith");
      assertHoldsReligion();
    }
  }

  @Test
  void anErrorFromASubZoneCarriesItsLabel() {
    try (Scope request = enforcer.enter("home")) {
      assertThatThrownBy(() -> enforcer.subZone(() -> Integer.parseInt(readReligion())))
          .hasMessageContaining("a faith");
      assertHoldsReligion();
    }
  }

  @Test
  void aDeclassificationIsRecordedFirstAndLeavesTheOuterLabel() {
    try (Scope request = enforcer.enter("home")) {
      readReligion();
      var sent =
          enforcer.declassify(
              "order",
              () -> {
                assertThat(mesh.audit())
                    .extracting(AuditEvent::kind)
                    .containsExactly(AuditEvent.Kind.DECLASSIFY);
                return sendTo("ads");
              });
      assertThat(sent.open()).containsExactly("affinity", "basics");
      assertHoldsReligion();
    }
  }

  @Test
  void nothingIsDeclassifiedUnloggedOrByAnotherService() {
    Enforcer ranker = mesh.enforcer("ranker");
    try (Scope request = ranker.enter("home")) {
      assertBlocked(() -> ranker.declassify("order", () -> fail("ran")));
    }
    mesh.failAudit();
    try (Scope request = enforcer.enter("home")) {
      assertRefused(Reason.NO_AUDIT, () -> enforcer.declassify("order", () -> fail("ran")));
    }
  }

  @Test
  void aDeclassifierRevokedWhileItsRecordIsWrittenReleasesNothing() {
    try (Scope request = enforcer.enter("home")) {
      readReligion();
      mesh.stallAudit();
      CompletableFuture<Zone> lowered = enforcer.declassifyAsync("order");

      mesh.apply(POLICY.substring(0, POLICY.indexOf("declassifiers:")));
      mesh.restoreAudit();

      assertThatThrownBy(lowered::join).hasCauseInstanceOf(BlockedException.class);
    }
  }

  @Test
  void whatAnInnerZoneReadsAfterItsWorkReturnedIsNotLost() {
    CompletableFuture<Void> reply = new CompletableFuture<>();
    Sealed<CompletableFuture<String>> call;
    try (Scope request = enforcer.enter("home")) {
      call = enforcer.subZone(() -> Zone.current().adopt(reply).thenApply(r -> readReligion()));
      var unused = call.open();
      assertThat(sendTo("ads")).containsExactly("basics");
      reply.complete(null);
      assertHoldsReligion();
    }
    try (Scope later = enforcer.enter("home")) {
      var unused = call.open();
      assertHoldsReligion();
    }
  }
}
