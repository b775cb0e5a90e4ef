package dev.pmesh.jdbc.internal.store;

import com.google.common.util.concurrent.Uninterruptibles;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a synchronous standby whether its primary lost anything in a crash.
 *
 * <p>Recovery ends with a checkpoint, written just after the last record that the primary still
 * has. A standby that has run throughout has every acknowledged commit, and cannot go back in the
 * log. So it replays that checkpoint only if all of them lie before it.
 */
record Witness(List<DataSource> standbys) {
  static final Witness NONE = new Witness(List.of());

  private static final Logger log = LoggerFactory.getLogger(Witness.class);
  private static final int LOOKS = 40;
  private static final Duration PAUSE = Duration.ofMillis(250);

  private static final String CHECKPOINT = "SELECT * FROM pmesh.recovery_checkpoint()";
  private static final String RAN_THROUGHOUT =
      """
      SELECT current_setting('cluster_name')
      WHERE extract(epoch FROM pg_postmaster_start_time()) * 1000 < ?""";

  boolean confirms(Access primary, Mark mark) throws SQLException {
    List<String> checkpoint = primary.run(CHECKPOINT);
    if (checkpoint.isEmpty() || mark.standbyMillis() == 0) {
      return false;
    }
    for (DataSource source : standbys) {
      try (Connection connection = GuardRole.take(source.getConnection())) {
        Access standby = Access.on(connection);
        if (standby.run(RAN_THROUGHOUT, mark.standbyMillis()).stream()
            .anyMatch(StandbyList.parse(mark.standby())::requires)) {
          return replays(standby, checkpoint);
        }
      } catch (SQLException e) {
        log.debug("No standby answers", e);
      }
    }
    return false;
  }

  private static boolean replays(Access standby, List<String> checkpoint) throws SQLException {
    for (int i = 0; i < LOOKS; i++) {
      if (standby.run(CHECKPOINT).equals(checkpoint)) {
        return true;
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
    return false;
  }
}
