package dev.pmesh.query;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.SQLExceptionOverride;
import java.sql.SQLException;
import javax.sql.DataSource;

final class Pools {
  private static final long WAIT_MILLIS = 10_000;

  private Pools() {}

  /** A pool that opens connections as they are needed, and may start before the server does. */
  static HikariConfig settings(String name, DataSource source, int size) {
    HikariConfig config = new HikariConfig();
    config.setPoolName(name);
    config.setDataSource(source);
    config.setMaximumPoolSize(size);
    config.setMinimumIdle(1);
    config.setConnectionTimeout(WAIT_MILLIS);
    config.setInitializationFailTimeout(-1);
    // HikariCP takes this code for a broken connection, which would cost its transaction.
    config.setExceptionOverride(
        new SQLExceptionOverride() {
          @java.lang.Override
          public Override adjudicate(SQLException e) {
            return "0A000".equals(e.getSQLState())
                ? Override.DO_NOT_EVICT
                : Override.CONTINUE_EVICT;
          }
        });
    return config;
  }
}
