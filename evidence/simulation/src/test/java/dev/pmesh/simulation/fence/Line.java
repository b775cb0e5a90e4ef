package dev.pmesh.simulation.fence;

import dev.pmesh.protocol.internal.lease.Grantor;
import dev.pmesh.protocol.internal.lease.Holder;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.simulation.world.Network;
import dev.pmesh.simulation.world.Node;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A holder's connection to a grantor. It renews, and dials again after a silence. */
final class Line {
  /** A grantor, and the process that it runs in. */
  record End(Node node, Grantor grantor) {}

  private final Network network;
  private final Node node;
  private final Holder holder;
  private final Supplier<End> dial;
  private @Nullable Connection connection;

  Line(Network network, Node node, Holder holder, Supplier<End> dial) {
    this.network = network;
    this.node = node;
    this.holder = holder;
    this.dial = dial;
  }

  void start(long renewalPeriod) {
    renew();
    node.every(renewalPeriod, this::renew);
  }

  private void renew() {
    if (connection != null && connection.far.node.alive() && connection.unanswered++ < 8) {
      holder.renew(connection.id);
      return;
    }
    if (connection != null) {
      connection.hangUp();
    }
    connection = new Connection(dial.get());
    holder.connect(connection.id, connection::request);
  }

  private final class Connection {
    final String id = Long.toHexString(network.world().random().nextLong());
    final End far;
    Grantor.@Nullable Session session;
    int unanswered;

    Connection(End far) {
      this.far = far;
    }

    void request(LeaseRequest request) {
      network.send(node, far.node, () -> far.grantor.receive(session(), request));
    }

    void hangUp() {
      holder.disconnect(id);
      network.send(node, far.node, () -> far.grantor.close(session()));
    }

    private Grantor.Session session() {
      if (session == null) {
        session = far.grantor.open(node.address(), this::notice);
      }
      return session;
    }

    private void notice(LeaseNotice notice) {
      network.send(
          far.node,
          node,
          () -> {
            unanswered = 0;
            boolean late = node instanceof EnforcerProcess enforcer && enforcer.isFetching();
            holder.receive(id, late ? notice.toBuilder().clearUpdate().build() : notice);
          });
    }
  }
}
