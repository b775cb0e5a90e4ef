package dev.pmesh.tidewell.plan;

import dev.pmesh.cluster.Place;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process that faults can hit.
 *
 * @param service the service that it is an instance of, or empty
 * @param place where the cluster runs it, if it is a control node, a broker or a database
 */
public record Spot(
    String name, Kind kind, String service, int host, List<Integer> ports, @Nullable Place place) {

  /** The kinds of process, as the result names them. */
  public enum Kind {
    CONTROL,
    BROKERS,
    DATABASES,
    ENGINES,
    SERVICES
  }

  public boolean isRoot() {
    return place != null && place.root();
  }

  /** Its cell, queue or shard, or -1. */
  public int group() {
    return place == null ? -1 : place.group();
  }
}
