package dev.pmesh.cluster;

import java.util.List;

/**
 * Where one node runs.
 *
 * @param group a warden's cell, a broker's queue or a database's shard; -1 for a root that is no
 *     warden
 * @param root whether the node is a root
 * @param ports the port for clients first
 */
public record Place(
    String name, Kind kind, int group, boolean root, String host, List<Integer> ports) {

  public Place {
    ports = List.copyOf(ports);
  }

  /** The {@code host:port} for clients. */
  public String address() {
    return host + ":" + ports.get(0);
  }

  /** The program that a node runs. */
  public enum Kind {
    CONTROL,
    BROKER,
    DATABASE
  }
}
