package dev.pmesh.cli.query;

import com.google.common.base.Preconditions;
import com.google.common.net.HostAndPort;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.sql.Databases;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.query.QueryEngine;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh query serve}. */
@Command(name = "serve", description = "Run one node of the query engine, until it is stopped.")
public final class ServeCommand implements Subcommand {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:6432",
      description = "Where clients connect; port 0 takes a free one (default: ${DEFAULT-VALUE}).")
  private String listen;

  @Option(
      names = "--warehouse",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "The database's servers, of which the primary is used (default: the cluster's shard).")
  private @Nullable List<String> warehouse;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "In their place, " + Databases.URL_HELP)
  private @Nullable String url;

  @Option(
      names = "--shard",
      paramLabel = "N",
      description = "The cluster's shard to serve, if it has several.")
  private @Nullable Integer shard;

  @Option(
      names = "--service",
      paramLabel = "NAME",
      defaultValue = "query",
      description =
          "The engine's service, unless --credentials is given (default: ${DEFAULT-VALUE}).")
  private String service;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "The most connections to the database (default: ${DEFAULT-VALUE}).")
  private int connections = QueryEngine.DEFAULT_CONNECTIONS;

  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Preconditions.checkArgument(connections > 0, "--connections must be at least 1");
    HostAndPort at = HostAndPort.fromString(listen).withDefaultPort(6432);
    Preconditions.checkArgument(
        url == null || (shard == null && warehouse == null),
        "give --url without --shard or --warehouse");
    List<String> servers = url == null ? servers() : List.of();
    Credentials credentials = control.credentials(new Identity(Role.SERVICE, service));
    PGSimpleDataSource database =
        url == null ? Postgres.dataSource(servers, credentials) : Databases.at(url);
    Enforcer enforcer = Enforcer.connect(credentials.dir(), control.addresses());
    QueryEngine engine =
        QueryEngine.start(
            enforcer, database, new InetSocketAddress(at.getHost(), at.getPort()), connections);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try (enforcer) {
                    engine.close();
                  }
                }));
    String address = HostAndPort.fromParts(at.getHost(), engine.port()).toString();
    output.result(Map.of("listening", address), "listening on " + address);
    Thread.currentThread().join();
    return OK;
  }

  private List<String> servers() {
    if (warehouse != null) {
      Preconditions.checkArgument(shard == null, "give --shard or --warehouse, not both");
      return warehouse;
    }
    int shards = control.cluster().topology().shape().shards();
    Preconditions.checkArgument(
        shard != null || shards < 2,
        "the cluster has %s shards, and a node answers from only one: choose it with --shard",
        shards);
    return control.cluster().shard(shard == null ? 0 : shard);
  }
}
