package dev.pmesh.cluster;

import com.google.common.base.Preconditions;
import com.google.common.net.HostAndPort;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A local cluster's Trino, as {@code trino.json} keeps it.
 *
 * @param listen the port for clients
 * @param ports Trino's own on the loopback address: the coordinator's, and then each worker's
 * @param lake where the lake's files are: {@code s3://BUCKET/FOLDER}, or empty for the cluster's
 *     folder
 * @param databases each enrolment's name, with its servers
 * @param sampleData whether it has the catalogs {@code tpch} and {@code tpcds}
 * @param heap of each node, as the JVM's {@code -Xmx} takes it
 */
public record TrinoPlan(
    int format,
    String listen,
    List<Integer> ports,
    String lake,
    Map<String, String> databases,
    boolean sampleData,
    String heap) {
  public static final int FORMAT = 1;

  public TrinoPlan {
    Preconditions.checkArgument(format == FORMAT, "a later release wrote trino.json");
  }

  public static Optional<TrinoPlan> of(ClusterFolder folder) {
    return Files.exists(file(folder))
        ? Optional.of(JsonFiles.read(file(folder), TrinoPlan.class))
        : Optional.empty();
  }

  void save(ClusterFolder folder) {
    JsonFiles.write(file(folder), this);
  }

  private static Path file(ClusterFolder folder) {
    return folder.dir().resolve("trino.json");
  }

  /** The address at which this machine reaches the port for clients. */
  public HostAndPort door() {
    HostAndPort bound = HostAndPort.fromString(listen);
    return Set.of("0.0.0.0", "::").contains(bound.getHost())
        ? HostAndPort.fromParts("127.0.0.1", bound.getPort())
        : bound;
  }
}
