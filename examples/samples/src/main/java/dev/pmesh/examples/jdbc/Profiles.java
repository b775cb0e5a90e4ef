package dev.pmesh.examples.jdbc;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** A service's access to a table. Only the constructor knows about the mesh. */
public final class Profiles implements AutoCloseable {
  private final GuardedDataSource guarded;
  private final HikariDataSource pool;

  public Profiles(Enforcer enforcer, List<String> servers) {
    guarded = new GuardedDataSource(enforcer, Postgres.dataSource(servers, enforcer.credentials()));
    HikariConfig config = new HikariConfig();
    config.setDataSource(guarded);
    pool = new HikariDataSource(config);
  }

  /** The row gets the label of the current zone. */
  public void saveBio(long member, String bio) throws SQLException {
    String sql = "INSERT INTO bios VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET bio = excluded.bio";
    try (Connection connection = pool.getConnection();
        PreparedStatement save = connection.prepareStatement(sql)) {
      save.setLong(1, member);
      save.setString(2, bio);
      save.executeUpdate();
    }
  }

  /** Joins the row's label into the current zone, or throws if this service may not have it. */
  public Optional<String> bio(long member) throws SQLException {
    try (Connection connection = pool.getConnection();
        PreparedStatement find = connection.prepareStatement("SELECT bio FROM bios WHERE id = ?")) {
      find.setLong(1, member);
      ResultSet row = find.executeQuery();
      return row.next() ? Optional.of(row.getString(1)) : Optional.empty();
    }
  }

  @Override
  public void close() {
    pool.close();
    guarded.close();
  }
}
