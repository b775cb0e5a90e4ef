package dev.pmesh.control;

import static dev.pmesh.control.Policies.TIGHT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.control.raft.StateFile;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.DiskCount;
import dev.pmesh.protocol.wire.RecordedCount;
import dev.pmesh.protocol.wire.WitnessGrpc;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UpgradeWithoutTest extends Upgrades {
  @Test
  void aStoreAndASilentNodeHoldBackUntilTheyAreSaidToBeGone() throws Exception {
    Format keepers = Format.KEEPER_MESSAGES;
    Path later = buildThatReadsOneMore(keepers);
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(TIGHT);
      Channels store = plane.own(new Channels(plane.credentials(Role.STORE, "keeper")));
      DiskCount.Builder count = DiskCount.newBuilder().setDisk("keeper");
      count.setLineage(compare(plane, store, count).getLineage());
      assertThat(compare(plane, store, count.setNext(1)).getCount()).isOne();
      plane.useBuild(later);
      powerCut(plane);
      Enforcer gateway = plane.enforcer("gateway");
      plane.node("c2").kill();
      assertHeldBack(plane, keepers, "c2 (silent)", "keeper");

      plane.admin.upgrade(Set.of("c2", "keeper"), step -> {});

      assertThatThrownBy(() -> compare(plane, store, count)).hasMessageContaining("too old");
      // That format is no concern of a service.
      assertThat(Policies.verdict(gateway, "ranker")).isEqualTo(Policies.Outcome.ALLOWED);
      powerCut(plane);
      assertThat(
              StateFile.decode(plane.admin.backup(), "backup")
                  .getDirectory()
                  .getFormats()
                  .getWrittenMap())
          .containsEntry(keepers.id(), keepers.newest() + 1);
    }
  }

  private static RecordedCount compare(Plane plane, Channels store, DiskCount.Builder count) {
    return WitnessGrpc.newBlockingStub(store.to(plane.address(plane.leader())))
        .withDeadlineAfter(Plane.LONG)
        .compare(count.build());
  }
}
