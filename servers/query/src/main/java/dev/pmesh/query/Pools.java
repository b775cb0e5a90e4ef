package dev.pmesh.query;

import com.zaxxer.hikari.HikariConfig;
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
    return config;
  }
}
