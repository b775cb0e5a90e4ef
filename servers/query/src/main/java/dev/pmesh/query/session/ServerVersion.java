package dev.pmesh.query.session;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;

/**
 * The warehouse's version, by which clients choose their SQL. Only a first session waits for it.
 */
final class ServerVersion {
  static final String NAME = "server_version";
  static final String NUMBER = "server_version_num";

  private static final Duration FRESH = Duration.ofMinutes(1);

  private final Warehouse warehouse;
  private final LoadingCache<Warehouse, Map<String, String>> known;

  ServerVersion(Warehouse warehouse, Executor background) {
    this.warehouse = warehouse;
    CacheLoader<Warehouse, Map<String, String>> loader =
        new CacheLoader<>() {
          @Override
          public Map<String, String> load(Warehouse source) throws SQLException {
            try (Connection connection = source.pool().getConnection()) {
              DatabaseMetaData server = connection.getMetaData();
              int major = server.getDatabaseMajorVersion();
              int minor = server.getDatabaseMinorVersion();
              return Map.of(
                  NAME,
                  major + "." + minor + " (Purpose Mesh)",
                  NUMBER,
                  Integer.toString(major * 10_000 + minor));
            }
          }
        };
    this.known =
        CacheBuilder.newBuilder()
            .refreshAfterWrite(FRESH)
            .build(CacheLoader.asyncReloading(loader, background));
  }

  /** The values of the two settings that give it. */
  Map<String, String> settings() throws SQLException {
    try {
      return known.get(warehouse);
    } catch (ExecutionException e) {
      throw new SQLException("the engine has not yet reached its database", "57P03", e);
    }
  }
}
