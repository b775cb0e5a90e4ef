package dev.pmesh.cli.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.wire.ClusterStatus;
import dev.pmesh.protocol.wire.NodeStatus;
import org.junit.jupiter.api.Test;

class StatusTextTest {
  @Test
  void aFencedPolicyIsNotHealthyIfNoWardenCanGrant() {
    assertThat(StatusText.healthy(withGrants(0, 0))).isFalse();
    assertThat(StatusText.of(withGrants(0, 0))).contains("No warden can grant");
    assertThat(StatusText.healthy(withGrants(0, 4_000))).isTrue();
  }

  @Test
  void wardensThatNeverReachedTheRootsAreNotHealthy() {
    assertThat(StatusText.healthy(withGrants())).isFalse();
    ClusterStatus.Builder status = withGrants(0, 4_000).toBuilder();
    status.getNodesBuilder(0).getAsWardenBuilder().setVersion(0);
    assertThat(StatusText.healthy(status.build())).isFalse();
    assertThat(StatusText.of(status.build())).contains("check its --roots");
    assertThat(StatusText.healthy(status.setVersion(0).setFenced(0).build())).isTrue();
  }

  @Test
  void aWardenThatIsCatchingUpIsNotHealthy() {
    ClusterStatus.Builder status = withGrants(4_000, 4_000).toBuilder();
    assertThat(StatusText.healthy(status.build())).isTrue();
    status.getNodesBuilder(0).getAuditBuilder().setCaughtUp(false);
    assertThat(StatusText.healthy(status.build())).isFalse();
  }

  @Test
  void aWardenThatHasStoppedCopyingIsNotHealthy() {
    ClusterStatus.Builder status = withGrants(4_000, 4_000).toBuilder();
    status.getNodesBuilder(0).getAuditBuilder().setRepairLagMillis(3_000);
    assertThat(StatusText.healthy(status.build())).isTrue();
    status.getNodesBuilder(0).getAuditBuilder().setRepairLagMillis(39_000);
    assertThat(StatusText.healthy(status.build())).isFalse();
    assertThat(StatusText.of(status.build())).contains("is behind with the audit");
  }

  @Test
  void itSaysForHowManyEnforcersAFenceWouldWaitOutTheReserve() {
    ClusterStatus.Builder status = withGrants(4_000).toBuilder();
    assertThat(StatusText.of(status.build())).doesNotContain("a fence waits");
    status.getNodesBuilder(0).getRootBuilder().setLeader(true);
    status.getNodesBuilder(0).getAsRootBuilder().getPanelsBuilder().setZone(9).setUnsigned(2);
    assertThat(StatusText.of(status.build()))
        .contains("for 9: seconds", "for 2: the whole reserve, since too few signers")
        .doesNotContain("PMESH_MACHINE");
  }

  private static ClusterStatus withGrants(long... millis) {
    ClusterStatus.Builder status = ClusterStatus.newBuilder().setVersion(2).setFenced(2);
    for (long grant : millis) {
      NodeStatus.Builder node = status.addNodesBuilder().setReachable(true);
      node.getAsWardenBuilder().setVersion(2).setGrantMillis(grant);
      node.getAuditBuilder().setWritable(true).setCaughtUp(true);
    }
    return status.build();
  }
}
