package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.ShardCheck;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Option;

/** A mixin that says which database a command works on, as its superuser. */
final class DatabaseOptions {
  @Option(
      names = "--shard",
      paramLabel = "N",
      defaultValue = "0",
      description = "A database of the local cluster (default: ${DEFAULT-VALUE}).")
  private int shard;

  @Option(
      names = "--server",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "In its place, a primary and its standbys that take the operator's certificate.")
  private @Nullable List<String> servers;

  @Option(
      names = "--url",
      paramLabel = "JDBC_URL",
      description = "In its place, any PostgreSQL database. A password is read from ~/.pgpass.")
  private @Nullable String url;

  @Option(
      names = "--operator",
      paramLabel = "DIR",
      description = "An operator's credentials, if the command runs with an admin's.")
  private @Nullable Path operator;

  Connection connect(ControlOptions control) throws SQLException {
    return primary(control).getConnection();
  }

  /** Leads to the server that guards take for the primary. */
  DataSource primary(ControlOptions control) throws SQLException {
    PGSimpleDataSource all = servers(control);
    try (AdminClient admin = control.isKnown() ? control.client(Role.OPERATOR) : null) {
      return new ShardCheck(all, admin == null ? null : new RemoteRegistry(admin.registry()))
          .primary();
    }
  }

  private PGSimpleDataSource servers(ControlOptions control) {
    if (url != null) {
      PGSimpleDataSource source = new PGSimpleDataSource();
      try {
        source.setUrl(url);
      } catch (IllegalArgumentException quotesThePassword) {
        throw new IllegalArgumentException(
            "--url is not like jdbc:postgresql://HOST:PORT/DATABASE");
      }
      return source;
    }
    List<String> addresses = servers != null ? servers : control.cluster().shard(shard);
    Credentials credentials =
        operator != null ? Credentials.load(operator) : control.credentials(Role.OPERATOR);
    return Postgres.dataSource(addresses, credentials);
  }
}
