package dev.pmesh.cluster;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.jdbc.ShardCheck;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes a cluster's broker ACLs and database roles follow a policy. */
public final class StoreAccess {
  private StoreAccess() {}

  /** Brings the databases that an earlier release enrolled up to date, and counts them. */
  public static int migrate(ClusterFolder folder) throws SQLException {
    return onEachPrimary(folder, (database, registry) -> Enrolment.migrate(database));
  }

  public static void follow(Policy policy, ClusterFolder folder) throws SQLException {
    Topology topology = folder.topology();
    Credentials operator = folder.credentials(Role.OPERATOR);
    for (int queue = 0; queue < topology.shape().queues(); queue++) {
      try (Brokers brokers = Brokers.connect(operator, topology.queue(queue).bootstrap())) {
        brokers.applyAcls(policy);
      }
    }
    onEachPrimary(folder, (database, registry) -> !Roles.follow(database, policy).isEmpty());
  }

  /** Tells the roots what the databases have now, which a policy's new sources must name. */
  public static void registerNames(Policy policy, ClusterFolder folder) throws SQLException {
    onEachPrimary(
        folder,
        (database, registry) -> {
          Enrolment.registerNames(database, Objects.requireNonNull(registry), policy);
          return true;
        });
  }

  private interface Change {
    boolean makeIn(Connection database, @Nullable Registry registry) throws SQLException;
  }

  /** Counts the shards that changed. One that fails does not keep the change from the others. */
  @CanIgnoreReturnValue
  private static int onEachPrimary(ClusterFolder folder, Change change) throws SQLException {
    Topology topology = folder.topology();
    Credentials operator = folder.credentials(Role.OPERATOR);
    List<String> control = topology.controlAddresses();
    int changed = 0;
    SQLException failure = null;
    try (AdminClient admin = control.isEmpty() ? null : new AdminClient(operator, control)) {
      Registry registry = admin == null ? null : new RemoteRegistry(admin.patientRegistry());
      for (int shard = 0; shard < topology.shape().shards(); shard++) {
        var servers = Postgres.dataSource(folder.shard(shard), operator);
        try (Connection database = new ShardCheck(servers, registry).primary().getConnection()) {
          changed += change.makeIn(database, registry) ? 1 : 0;
        } catch (SQLException e) {
          failure = new SQLException("shard " + shard + ": " + e.getMessage(), e.getSQLState(), e);
        }
      }
    }
    if (failure != null) {
      throw failure;
    }
    return changed;
  }
}
