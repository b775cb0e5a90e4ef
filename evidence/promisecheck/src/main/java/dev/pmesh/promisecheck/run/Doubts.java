package dev.pmesh.promisecheck.run;

import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.Vouching;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.protocol.admin.AdminClient;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays the operator who is called when the database waits to be vouched for.
 *
 * @param rollbacks when the primary's files are put back, after which it admits a loss instead
 */
record Doubts(DataSource database, AdminClient control, List<Long> rollbacks) {
  private static final Logger log = LoggerFactory.getLogger(Doubts.class);

  void keepSettling(long until) throws InterruptedException {
    while (Event.now() < until) {
      try (Connection operator = database.getConnection()) {
        if (Vouching.isDue(operator)) {
          settle(operator);
        }
      } catch (SQLException | RuntimeException e) {
        log.debug("The database or the control plane is out of reach", e);
      }
      Thread.sleep(1000);
    }
  }

  private void settle(Connection operator) throws SQLException {
    Registry registry = new RemoteRegistry(control.registry());
    if (rollbacks.stream().anyMatch(time -> time <= Event.now())) {
      Vouching.admitLoss(operator, registry, control.policy(), "check", e -> {});
    } else {
      Vouching.vouch(operator, registry, control.policy(), "check", e -> {});
    }
  }
}
