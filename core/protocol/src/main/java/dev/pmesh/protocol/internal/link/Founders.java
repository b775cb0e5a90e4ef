package dev.pmesh.protocol.internal.link;

import com.google.protobuf.Empty;
import dev.pmesh.protocol.internal.lease.ColdStart;
import dev.pmesh.protocol.wire.AdminGrpc;
import dev.pmesh.protocol.wire.ClusterStatus;
import dev.pmesh.protocol.wire.NodeStatus;
import dev.pmesh.protocol.wire.RootReport;
import java.time.Duration;
import java.util.List;

/** How empty roots are told to found a control plane. Each of them must be told. */
public final class Founders {
  /** For whoever finds that the roots wait. */
  public static final String ADVICE =
      "The roots' folders have no policy. If this mesh has had a control plane, start them on their"
          + " real folders, or with --restore. To found a new one, run 'pmesh control found'.";

  private static final Duration EACH = Duration.ofSeconds(5);

  private Founders() {}

  /** Tells one root. It fails with ALREADY_EXISTS if that has a policy. */
  public static void tell(Channels channels, String address, Duration patience) {
    var unused =
        new Failover(channels, () -> List.of(address))
            .call(
                EACH,
                patience,
                (root, deadline) ->
                    AdminGrpc.newBlockingStub(root)
                        .withDeadline(deadline)
                        .found(Empty.getDefaultInstance()));
  }

  /** Whether all roots run, and wait to be told. */
  public static boolean areWaiting(ClusterStatus status) {
    List<RootReport> roots =
        status.getNodesList().stream()
            .filter(NodeStatus::hasRoot)
            .map(NodeStatus::getRoot)
            .toList();
    return !roots.isEmpty() && ColdStart.awaitsOrder(roots.get(0).getRoots(), roots);
  }
}
