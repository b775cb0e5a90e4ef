package dev.pmesh.grpc;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Decision;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.policy.Label;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The hand-over of one call's bytes to a peer without an enforcer. It lasts as long as the call,
 * and has its timer only while the socket is written.
 */
final class PlainExit {
  private final Link peer;

  /** More than one only if a client retries or hedges. */
  private final Set<Connection> connections = new HashSet<>();

  private @Nullable HandOver handOver;
  private @Nullable Denial deniedAtStart;
  private boolean finished;

  PlainExit(Link peer) {
    this.peer = peer;
  }

  synchronized void use(Connection connection) {
    connections.add(connection);
    if (handOver != null) {
      handOver.leavesBy(connection.outlet());
    }
  }

  /** Checks a label, and widens the hand-over to it. Earlier bytes may still be queued. */
  synchronized @Nullable Denial cover(Zone zone, Label label) {
    if (handOver != null) {
      return handOver.widen(zone, label).denial();
    }
    if (deniedAtStart != null) {
      return deniedAtStart;
    }
    if (finished) {
      return peer.boundary().refuse(RefusedException.Reason.PEER);
    }
    Decision<HandOver> begun = peer.exit().beginResting(zone, label, this::abort);
    if (!(begun instanceof Decision.Allowed<HandOver> allowed)) {
      deniedAtStart = begun.denial();
      return deniedAtStart;
    }
    handOver = allowed.value();
    for (Connection connection : connections) {
      handOver.leavesBy(connection.outlet());
    }
    return handOver.denial();
  }

  /** Why the hand-over was denied or the connection cut, if it was. */
  synchronized @Nullable Denial aborted() {
    return handOver == null ? deniedAtStart : handOver.denial();
  }

  /** Ends the hand-over when gRPC has reported the call's last byte as written. */
  synchronized void written() {
    finished = true;
    if (handOver != null) {
      handOver.close();
    }
  }

  /** Ends the hand-over of a call that is over, once nothing of it is queued. */
  synchronized void finish() {
    finished = true;
    if (handOver != null) {
      closeAfter(Connection::flush, handOver);
    }
  }

  private synchronized void abort(HandOver aborted) {
    closeAfter(Connection::cut, aborted);
  }

  private void closeAfter(BiConsumer<Connection, Runnable> action, HandOver ending) {
    AtomicInteger left = new AtomicInteger(connections.size());
    for (Connection connection : connections) {
      action.accept(
          connection,
          () -> {
            if (left.decrementAndGet() == 0) {
              ending.close();
            }
          });
    }
  }
}
