package dev.pmesh.cluster;

import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.stores.postgres.PostgresNode;
import java.util.List;
import java.util.function.Function;

/** Keeps a cluster that has had databases from starting with an empty one in the place of any. */
record LostData(Topology topology, ClusterFolder folder, Function<Place, PostgresNode> servers) {
  /** Refuses a shard that is all on this machine, unless a primary can come of what it has. */
  void requireNone(List<Place> here) {
    for (int shard = 0; shard < topology.shape().shards() && !folder.isNew(); shard++) {
      List<Place> places = topology.group(Kind.DATABASE, shard);
      if (!here.containsAll(places) || folder.laterCopies(shard).isPresent()) {
        continue;
      }
      List<PostgresNode> all = places.stream().map(servers).toList();
      List<PostgresNode> left = all.stream().filter(PostgresNode::hasData).toList();
      if (left.isEmpty()) {
        throw new IllegalStateException(
            ("%s is missing, and no server of its shard has data. Mount its disk, or put a base"
                    + " backup there. To begin with an empty database, create the file %s")
                .formatted(all.get(0).data(), folder.newMark()));
      }
      if (all.size() == 2 && left.size() == 1 && left.get(0).isStandby()) {
        throw onlyOnStandby(all.get(1 - all.indexOf(left.get(0))), left.get(0).name());
      }
    }
  }

  static IllegalStateException onlyOnStandby(PostgresNode empty, String standby) {
    return new IllegalStateException(
        ("%1$s is missing, so the standby %2$s has the only copy. Mount that disk. If it is lost,"
                + " remove the file standby.signal from the data of %2$s, which makes it the"
                + " primary, and start again")
            .formatted(empty.data(), standby));
  }
}
