package dev.pmesh.cli.sql;

import com.google.common.base.CharMatcher;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.util.HostSpec;
import picocli.CommandLine.Option;

/** A mixin that says which database a command works on, as its operator. */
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

  @Option(names = "--url", paramLabel = "URL", description = "In its place, " + Databases.URL_HELP)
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

  /** The variables with which PostgreSQL's own programs connect where a connection leads. */
  Map<String, String> environment(ControlOptions control, Connection connection)
      throws SQLException {
    PGSimpleDataSource source = servers(control);
    HostSpec server = connection.unwrap(BaseConnection.class).getQueryExecutor().getHostSpec();
    Map<String, String> variables = new HashMap<>();
    variables.put("PGHOST", CharMatcher.anyOf("[]").removeFrom(server.getHost()));
    variables.put("PGPORT", String.valueOf(server.getPort()));
    variables.put("PGDATABASE", connection.getCatalog());
    variables.put("PGUSER", connection.getMetaData().getUserName());
    if (url == null) {
      Credentials keys = credentials(control);
      variables.put("PGSSLMODE", "verify-ca");
      variables.put("PGSSLROOTCERT", keys.caFile().toAbsolutePath().toString());
      variables.put("PGSSLCERT", keys.certFile().toAbsolutePath().toString());
      variables.put("PGSSLKEY", keys.keyFile().toAbsolutePath().toString());
    } else {
      Optional.ofNullable(source.getPassword())
          .ifPresent(secret -> variables.put("PGPASSWORD", secret));
      Optional.ofNullable(source.getSslMode()).ifPresent(mode -> variables.put("PGSSLMODE", mode));
      Optional.ofNullable(source.getSslRootCert())
          .ifPresent(file -> variables.put("PGSSLROOTCERT", file));
    }
    return variables;
  }

  private Credentials credentials(ControlOptions control) {
    return operator != null ? Credentials.load(operator) : control.credentials(Role.OPERATOR);
  }

  private PGSimpleDataSource servers(ControlOptions control) {
    if (url != null) {
      return Databases.at(url);
    }
    List<String> addresses = servers != null ? servers : control.cluster().shard(shard);
    return Postgres.dataSource(addresses, credentials(control));
  }
}
