package dev.pmesh.tidewell.run;

import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.Vouching;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.plan.Plan;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays the operator who vouches for a shard after a crash that no standby witnessed. No fault puts
 * a volume back in place, so that word is always true.
 */
record OnCall(Plan plan, Credentials operator, AdminClient admin, Consumer<String> progress) {
  private static final Logger log = LoggerFactory.getLogger(OnCall.class);
  private static final double LOOK_EVERY_SECONDS = 2;

  /** Watches in the background until a time on the run's clock. */
  void watchUntil(long end) {
    Thread watcher =
        new Thread(
            () -> {
              while (plan.clock().micros() < end) {
                for (int shard = 0; shard < plan.shards().size(); shard++) {
                  vouchIfDue(shard);
                }
                plan.clock().sleep(LOOK_EVERY_SECONDS);
              }
            },
            "on-call");
    watcher.setDaemon(true);
    watcher.start();
  }

  private void vouchIfDue(int shard) {
    try (Connection connection =
        Postgres.dataSource(plan.shards().get(shard), operator).getConnection()) {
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
