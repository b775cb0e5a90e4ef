package dev.pmesh.stores.kafka;

import dev.pmesh.stores.Ports;

/**
 * Where one Kafka node listens.
 *
 * @param clientPort for clients and replication
 * @param controllerPort for the KRaft quorum
 * @param statusPort where a starting node learns how far its peers' logs reach
 */
public record BrokerAddress(String host, int clientPort, int controllerPort, int statusPort) {

  /** Three free ports on this machine. */
  public static BrokerAddress loopback() {
    return new BrokerAddress("127.0.0.1", Ports.free(), Ports.free(), Ports.free());
  }

  /** Reads the form that {@link #toString()} writes. */
  public static BrokerAddress parse(String text) {
    String[] parts = text.split("/", -1);
    if (parts.length != 4) {
      throw new IllegalArgumentException("expected HOST/CLIENT/CONTROLLER/STATUS, got " + text);
    }
    return new BrokerAddress(
        parts[0],
        Integer.parseInt(parts[1]),
        Integer.parseInt(parts[2]),
        Integer.parseInt(parts[3]));
  }

  public String client() {
    return host + ":" + clientPort;
  }

  public String controller() {
    return host + ":" + controllerPort;
  }

  @Override
  public String toString() {
    return host + "/" + clientPort + "/" + controllerPort + "/" + statusPort;
  }
}
