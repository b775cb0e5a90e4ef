package dev.pmesh.sidecar.kafka;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.label.LabelReader;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.sidecar.program.Door;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import java.io.Closeable;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;

/**
 * What the program has as its brokers: a port on loopback for each, and one to start from. It
 * connects as the Kafka adapter does, and labels and checks records with the adapter's code.
 */
public final class KafkaProxy implements Closeable {
  final Program program;
  final Guard guard;
  final Transactions transactions = new Transactions();

  /** The records at which partitions have stopped, once that is in the audit. */
  final Set<String> stops = ConcurrentHashMap.newKeySet();

  private final SSLContext tls;
  private final Owner owner;
  private final Door bootstrap;
  private final Map<HostAndPort, Door> doors = new HashMap<>();
  private boolean closed;

  /** Listens on a port, or a free one for 0, for brokers given as {@code host:port,...}. */
  public KafkaProxy(Credentials own, Program program, Owner owner, String brokers, int port)
      throws IOException {
    this.program = program;
    this.owner = owner;
    this.guard = new Guard(program.gate(), new Clients(own, brokers, Clients.Proof.MARK));
    this.tls = own.sslContext(peer -> peer.role() == Role.STORE);
    List<HostAndPort> all =
        Splitter.on(',').trimResults().splitToStream(brokers).map(HostAndPort::fromString).toList();
    Preconditions.checkArgument(
        all.stream().allMatch(HostAndPort::hasPort), "a broker in %s has no port", brokers);
    this.bootstrap = door(port, all);
  }

  private Door door(int port, List<HostAndPort> brokers) throws IOException {
    return new Door(
        port,
        owner,
        line -> {
          try (Socket broker = BrokerLine.connect(tls, brokers);
              LabelReader labels = guard.labelReader()) {
            new Conversation(this, line, new BrokerLine(broker), labels).run();
          }
        });
  }

  public int port() {
    return bootstrap.port();
  }

  /** The port on loopback that stands for a broker. */
  synchronized int portFor(String host, int port) throws IOException {
    if (closed) {
      throw new SocketException("the sidecar is closed");
    }
    if (port <= 0) {
      return port; // As in an answer that names no coordinator.
    }
    HostAndPort broker = HostAndPort.fromParts(host, port);
    Door door = doors.get(broker);
    if (door == null) {
      door = door(0, List.of(broker));
      doors.put(broker, door);
    }
    return door.port();
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    bootstrap.close();
    for (Door door : doors.values()) {
      door.close();
    }
  }
}
