package dev.pmesh.control.root;

import dev.pmesh.protocol.wire.RootReport;
import io.grpc.Status;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * An admin's order to found a new control plane. It lives in this process alone, until the root
 * first serves, so nothing in a file or on a command line can found a second one after a loss.
 */
final class FoundingOrder {
  private final Supplier<Incarnation> current;
  private final Runnable onGiven;
  private volatile boolean given;

  FoundingOrder(Supplier<Incarnation> current, Runnable onGiven) {
    this.current = current;
    this.onGiven = onGiven;
  }

  boolean isGiven() {
    return given;
  }

  /** Does nothing on a root that already runs with no policy, so it may be repeated. */
  synchronized void give() {
    RootReport root = current.get().report();
    String name = root.getSeat().getName();
    boolean member = root.getPhase() == RootReport.Phase.MEMBER;
    if (member ? !root.getBlank() : root.getDisk().getVersion() > 0) {
      throw Status.ALREADY_EXISTS
          .withDescription("root " + name + " has a control plane's policy, so none is founded")
          .asRuntimeException();
    }
    if (!member && root.getDisk().getUnreadable()) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "root %s has a state that it cannot read; start it with --restore, or move its folder away"
                  .formatted(name))
          .asRuntimeException();
    }
    given = !member;
    onGiven.run();
  }

  /** Makes the root a member, which uses the order up. */
  synchronized void serve() throws IOException {
    given = false;
    current.get().serve();
  }
}
