package dev.pmesh.cluster;

import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Credentials;
import java.sql.Connection;
import java.sql.SQLException;

/** Makes a cluster's broker ACLs and database roles follow a policy. */
public final class StoreAccess {
  private StoreAccess() {}

  /** Brings the databases that an earlier release enrolled up to date, and counts them. */
  public static int migrate(Topology topology, Credentials operator) throws SQLException {
    int migrated = 0;
    for (int shard = 0; shard < topology.shape().shards(); shard++) {
      try (Connection database =
          Postgres.dataSource(topology.shard(shard), operator).getConnection()) {
        migrated += Enrolment.migrate(database) ? 1 : 0;
      }
    }
    return migrated;
  }

  public static void follow(Policy policy, Topology topology, Credentials operator)
      throws SQLException {
    for (int queue = 0; queue < topology.shape().queues(); queue++) {
      try (Brokers brokers = Brokers.connect(operator, topology.queue(queue).bootstrap())) {
        brokers.applyAcls(policy);
      }
    }
    for (int shard = 0; shard < topology.shape().shards(); shard++) {
      try (Connection database =
          Postgres.dataSource(topology.shard(shard), operator).getConnection()) {
        Roles.follow(database, policy);
      }
    }
  }
}
