package dev.pmesh.tidewell.run;

import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Vouching;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.plan.Plan;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.postgresql.ds.PGSimpleDataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays the operator who vouches for a shard after all its servers crashed at once. A failover
 * needs none. No fault puts all its volumes back in place, so that word is always true.
 */
record OnCall(Plan plan, Credentials operator, AdminClient admin, Consumer<String> progress) {
  private static final Logger log = LoggerFactory.getLogger(OnCall.class);
  private static final double LOOK_EVERY_SECONDS = 2;

  /** Watches in the background until a time on the run's clock. */
  void watchUntil(long end) {
    List<PGSimpleDataSource> shards =
        plan.shards().stream().map(servers -> Postgres.dataSource(servers, operator)).toList();
    Thread watcher =
        new Thread(
            () -> {
              while (plan.clock().micros() < end) {
                for (int shard = 0; shard < plan.shards().size(); shard++) {
                  vouchIfDue(shard, shards.get(shard));
                }
                plan.clock().sleep(LOOK_EVERY_SECONDS);
              }
            },
            "on-call");
    watcher.setDaemon(true);
    watcher.start();
  }

  private void vouchIfDue(int shard, DataSource source) {
    try (Connection connection = source.getConnection()) {
      if (Vouching.isDue(connection)) {
        RemoteRegistry registry = new RemoteRegistry(admin.registry());
        Vouching.vouch(connection, registry, admin.policy(), "tidewell", record -> {});
        progress.accept("vouched for shard " + shard + " after a crash with no witness");
      }
    } catch (SQLException | RuntimeException e) {
      log.debug("Shard {} or the control plane is out of reach", shard, e);
    }
  }
}
