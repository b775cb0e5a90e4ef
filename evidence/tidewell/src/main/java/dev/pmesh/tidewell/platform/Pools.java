package dev.pmesh.tidewell.platform;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.pipeline.SqlClient;
import java.time.Duration;
import javax.sql.DataSource;
import org.postgresql.ds.PGSimpleDataSource;

/** Connection pools, alike on both sides. */
public final class Pools {
  /**
   * A statement holds one for a round trip, which between busy machines is several milliseconds.
   */
  public static final int CONNECTIONS = 8;

  private Pools() {}

  static SqlClient.Builder client(PGSimpleDataSource source) {
    return SqlClient.newBuilder(source).timeout(Duration.ofSeconds(2));
  }

  /** For the warehouse. */
  static DataSource of(DataSource source) {
    HikariConfig config = new HikariConfig();
    config.setDataSource(source);
    config.setMaximumPoolSize(CONNECTIONS);
    // Connections open as load needs them, or a fleet would hold one for every pair of processes.
    config.setMinimumIdle(0);
    config.setConnectionTimeout(2000);
    config.setValidationTimeout(1000);
    config.setInitializationFailTimeout(-1);
    return new HikariDataSource(config);
  }
}
