package dev.pmesh.cli.trino;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.cluster.FolderOption;
import dev.pmesh.cli.sql.Databases;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Detached;
import dev.pmesh.cluster.TrinoNodes;
import dev.pmesh.cluster.TrinoPlan;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.policy.Kind;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh trino up}. */
@Command(
    name = "up",
    description = {
      "Start Trino in the local cluster, with the catalog lake and one for each enrolled database.",
      "Run it again to restart dead nodes, or after an enrolment. Options that are left out stay as they were."
    })
public final class TrinoUpCommand implements Subcommand {
  private static final Set<String> TAKEN = Set.of("lake", "system", "tpch", "tpcds");
  private static final int MOST_WORKERS = 64;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "How many; with 0 the coordinator does their work (default: 2).")
  private @Nullable Integer workers;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where clients connect (default: a free port of 127.0.0.1).")
  private @Nullable String listen;

  @Option(names = "--heap", paramLabel = "SIZE", description = "Of each node (default: 2g).")
  private @Nullable String heap;

  @Option(
      names = "--lake",
      paramLabel = "s3://BUCKET/FOLDER",
      description = "Where the lake's files are (default: in the cluster's folder).")
  private @Nullable String lake;

  @Option(
      names = "--storage",
      paramLabel = "FILE",
      description = "Trino's s3.* settings for that, with its keys.")
  private @Nullable Path storage;

  @Option(
      names = "--sample-data",
      negatable = true,
      description = "Add the catalogs tpch and tpcds, which make public data.")
  private @Nullable Boolean sampleData;

  @Mixin private FolderOption cluster;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    Preconditions.checkArgument(
        workers == null || (workers >= 0 && workers <= MOST_WORKERS),
        "--workers takes 0 to %s",
        MOST_WORKERS);
    Preconditions.checkArgument(
        heap == null || heap.matches("[1-9]\\d*[mMgG]"), "--heap takes a size such as 1500m or 4g");
    Preconditions.checkArgument(
        lake == null || lake.matches("s3://[^/]+(/.*)?"), "--lake takes s3://BUCKET/FOLDER");
    ClusterFolder folder = cluster.folder();
    Path jdk = TrinoHome.jdk();
    Preconditions.checkState(
        Detached.up(folder), "no cluster runs in %s: run 'pmesh up' first", folder.dir());
    try (AdminClient admin =
        new AdminClient(folder.credentials(Role.ADMIN), folder.controlAddresses())) {
      var own = admin.policy().destination("trino");
      Preconditions.checkState(
          own.kind() == Kind.SERVICE && own.noAgent(),
          "the policy needs the destination trino: {kind: service, carrier: true, no_agent: true}");
    }
    TrinoPlan plan = plan(folder);
    Path home = TrinoHome.built(jdk, output);
    output.note(
        "Starting Trino, with the catalogs "
            + String.join(
                ", ", Lists.asList("lake", plan.databases().keySet().toArray(String[]::new))));
    new TrinoNodes(folder, plan, home, jdk).start(storage);
    output.result(Map.of("listening", plan.listen()), "listening on " + plan.listen());
    return OK;
  }

  private TrinoPlan plan(ClusterFolder folder) throws SQLException {
    Optional<TrinoPlan> earlier = TrinoPlan.of(folder);
    TrinoPlan last =
        earlier.orElseGet(
            () ->
                new TrinoPlan(
                    TrinoPlan.FORMAT,
                    "127.0.0.1:0",
                    List.of(Ports.free(), Ports.free(), Ports.free()),
                    "",
                    Map.of(),
                    false,
                    "2g"));
    HostAndPort at = HostAndPort.fromString(Objects.requireNonNullElse(listen, last.listen()));
    String files = lake == null ? last.lake() : CharMatcher.is('/').trimTrailingFrom(lake);
    Preconditions.checkArgument(
        earlier.isEmpty() || files.equals(last.lake()) || lake == null || storage != null,
        "another --lake needs its --storage");
    Preconditions.checkArgument(storage == null || !files.isEmpty(), "--storage goes with --lake");
    return new TrinoPlan(
        TrinoPlan.FORMAT,
        HostAndPort.fromParts(
                at.getHost(), at.getPortOrDefault(0) == 0 ? Ports.free() : at.getPort())
            .toString(),
        Stream.concat(last.ports().stream(), Stream.generate(Ports::free))
            .limit(workers == null ? last.ports().size() : workers + 1)
            .toList(),
        files,
        databases(folder),
        Objects.requireNonNullElse(sampleData, last.sampleData()),
        Objects.requireNonNullElse(heap, last.heap()));
  }

  private static Map<String, String> databases(ClusterFolder folder) throws SQLException {
    Map<String, String> enrolled = new TreeMap<>();
    Set<String> catalogs = new HashSet<>(TAKEN);
    for (int shard = 0; shard < folder.topology().shape().shards(); shard++) {
      String servers = String.join(",", folder.shard(shard));
      try (Connection operator =
          Databases.source(servers, () -> folder.credentials(Role.OPERATOR)).getConnection()) {
        Access access = Access.on(operator);
        if (Installation.exists(access)) {
          String name = Installation.name(access).orElseThrow();
          Preconditions.checkState(
              catalogs.add(name.toLowerCase(Locale.ROOT)),
              "shard %s is enrolled as %s, which is another catalog's name",
              shard,
              name);
          enrolled.put(name, servers);
        }
      }
    }
    return enrolled;
  }
}
