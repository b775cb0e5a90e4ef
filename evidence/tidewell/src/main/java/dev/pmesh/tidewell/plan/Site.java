package dev.pmesh.tidewell.plan;

import dev.pmesh.cluster.Shape;
import dev.pmesh.tidewell.workload.WorkloadException;
import org.jspecify.annotations.Nullable;

/**
 * Where and when a run happens.
 *
 * @param shape the topology, or null for one on loopback that fits the workload
 * @param host this machine's place in the topology's hosts
 * @param authority the folder of the certificate authority that the machines share
 * @param startAt the run's second 0, in seconds since 1970, or 0 for as soon as all is ready
 * @param linger seconds that nodes stay up after the drain, so that other machines can judge
 * @param rows the file that {@code bench-rows} made for this run, if any
 */
public record Site(
    @Nullable Shape shape,
    int host,
    @Nullable String authority,
    long startAt,
    double linger,
    @Nullable String rows) {
  /** This machine alone. */
  public static final Site HERE = new Site(null, 0, null, 0, 0);

  private static final int PORTS_A_CLUSTER = 1000;

  public Site {
    int hosts = shape == null ? 1 : shape.hosts().size();
    if (host < 0 || host >= hosts) {
      throw new WorkloadException("host " + host + " is not from 0 to " + (hosts - 1));
    }
    if (hosts > 1 && (startAt <= 0 || authority == null)) {
      throw new WorkloadException("a run on several machines needs --start-at and --authority");
    }
  }

  public Site(
      @Nullable Shape shape, int host, @Nullable String authority, long startAt, double linger) {
    this(shape, host, authority, startAt, linger, null);
  }

  /** Whether this is the run's only machine. */
  public boolean alone() {
    return shape == null || shape.hosts().size() == 1;
  }

  /** The same machines and start for one of several clusters, each on ports of its own. */
  public Site beside(int others) {
    if (shape == null || shape.firstPort() == 0) {
      return this;
    }
    Shape moved =
        new Shape(
            shape.hosts(),
            shape.roots(),
            shape.cells(),
            shape.queues(),
            shape.brokers(),
            shape.shards(),
            shape.standby(),
            shape.databaseHosts(),
            shape.leaseMs(),
            shape.reserveMs(),
            shape.firstPort() + others * PORTS_A_CLUSTER);
    return new Site(moved, host, authority, startAt, linger, rows);
  }
}
