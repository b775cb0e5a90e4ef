package dev.pmesh.sidecar.kafka;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.kafka.internal.label.ClosedTopics;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.label.LabelReader;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.sidecar.program.Door;
import dev.pmesh.sidecar.program.Owner;
import dev.pmesh.sidecar.program.Program;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.slf4j.LoggerFactory;

/**
 * What the program has as its brokers: an address on loopback for each, and one to start from. It
 * connects as the Kafka adapter does, and labels and checks records with the adapter's code.
 */
public final class KafkaProxy implements Closeable {
  /** 127.128.0.0, to which a broker's id is added. So a later sidecar has the same addresses. */
  private static final int FIRST_ADDRESS = 0x7f800000;

  private static final int MAX_ID = 0x7ffffe;
  private static final short METADATA_VERSION = 12;

  final Program program;
  final Guard guard;
  final Transactions transactions;
  final ClosedTopics closedTopics;
  final Sequences sequences = new Sequences();
  final Splits splits = new Splits();

  /** The records at which partitions have stopped, once that is in the audit. */
  final Set<String> stops = ConcurrentHashMap.newKeySet();

  private final SSLContext tls;
  private final Owner owner;
  private final Door bootstrap;
  private final Map<Integer, Door> doors = new HashMap<>();
  private final Map<Integer, HostAndPort> brokersById = new ConcurrentHashMap<>();
  private volatile boolean closed;

  /** Listens on a port, or a free one for 0, for brokers given as {@code host:port,...}. */
  public KafkaProxy(Credentials own, Program program, Owner owner, String brokers, int port)
      throws IOException {
    this.program = program;
    this.owner = owner;
    this.transactions = new Transactions(program.boundary());
    this.closedTopics = new ClosedTopics(program.boundary());
    this.guard = new Guard(program.boundary(), new Clients(own, brokers, Clients.Proof.MARK));
    this.tls = own.sslContext(peer -> peer.role() == Role.STORE);
    List<HostAndPort> all =
        Splitter.on(',').trimResults().splitToStream(brokers).map(HostAndPort::fromString).toList();
    Preconditions.checkArgument(
        all.stream().allMatch(HostAndPort::hasPort), "a broker in %s has no port", brokers);
    this.bootstrap = door(Door.loopback(port), () -> all);
    if (port != 0) {
      Thread opener = new Thread(() -> openKnownDoors(all), "pmesh-sidecar-brokers");
      opener.setDaemon(true);
      opener.start();
    }
  }

  /** A client that has the brokers' addresses from an earlier sidecar may never ask again. */
  private void openKnownDoors(List<HostAndPort> all) {
    var header = new RequestHeader(ApiKeys.METADATA, METADATA_VERSION, "pmesh-sidecar", 0);
    for (int seconds = 1; !closed && brokersById.isEmpty(); seconds = Math.min(2 * seconds, 8)) {
      try (Socket any = BrokerLine.connect(tls, all)) {
        var cluster =
            (MetadataResponseData) new BrokerLine(any).ask(header, new MetadataRequestData());
        for (var node : cluster.brokers()) {
          var unused = hostFor(node.nodeId(), node.host(), node.port());
        }
      } catch (IOException e) {
        LoggerFactory.getLogger(KafkaProxy.class)
            .warn("The brokers are not known yet: {}", e.getMessage());
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(seconds));
    }
  }

  private Door door(InetSocketAddress address, Supplier<List<HostAndPort>> brokers)
      throws IOException {
    return new Door(
        address,
        owner,
        line -> {
          try (Socket broker = BrokerLine.connect(tls, brokers.get());
              LabelReader labels = guard.labelReader()) {
            new Conversation(this, line, new BrokerLine(broker), labels).run();
          }
        });
  }

  public int port() {
    return bootstrap.port();
  }

  /** The address on loopback that stands for a broker, with this proxy's port. */
  synchronized String hostFor(int id, String host, int port) throws IOException {
    if (closed) {
      throw new SocketException("the sidecar is closed");
    }
    Preconditions.checkArgument(id >= 0 && id <= MAX_ID, "a broker has the id %s", id);
    InetAddress address = InetAddresses.fromInteger(FIRST_ADDRESS + id);
    brokersById.put(id, HostAndPort.fromParts(host, port));
    if (!doors.containsKey(id)) {
      doors.put(
          id,
          door(
              new InetSocketAddress(address, port()),
              () -> List.of(Objects.requireNonNull(brokersById.get(id)))));
    }
    return address.getHostAddress();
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
