package dev.pmesh.cluster;

import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.Founders;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;

/** One machine's part in founding a control plane. Its roots must be listening. */
record Founding(ClusterFolder folder, List<Place> ownRoots) {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration A_LOOK = Duration.ofSeconds(10);

  /** Other machines' roots are theirs to tell, so one new machine cannot found for old ones. */
  void tell() {
    try (Channels channels = new Channels(folder.credentials(Role.ADMIN))) {
      ownRoots.forEach(root -> Founders.tell(channels, root.address(), PATIENCE));
    } catch (StatusRuntimeException e) {
      // A machine that replaces another has joined the running roots.
      if (e.getStatus().getCode() != Status.Code.ALREADY_EXISTS) {
        throw e;
      }
    }
    folder.noteFounded();
  }

  /** Whether all roots of an old folder have come up empty. */
  boolean hasLostAll() {
    if (ownRoots.isEmpty()) {
      return false;
    }
    List<String> addresses = ownRoots.stream().map(Place::address).toList();
    try (AdminClient admin = new AdminClient(folder.credentials(Role.ADMIN), addresses, A_LOOK)) {
      return Founders.areWaiting(admin.status());
    } catch (StatusRuntimeException unknown) {
      // They wait all the same, and their logs and a later status say why.
      return false;
    }
  }
}
