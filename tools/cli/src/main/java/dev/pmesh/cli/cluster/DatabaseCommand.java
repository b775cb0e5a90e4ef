package dev.pmesh.cli.cluster;

import com.google.common.net.HostAndPort;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.keeper.Copy;
import dev.pmesh.stores.keeper.Keeper;
import dev.pmesh.stores.keeper.Shard;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh node database}. */
@Command(name = "database", description = "Run one PostgreSQL server until it is stopped.")
public final class DatabaseCommand implements Subcommand {
  @Mixin private NodeOptions node;
  @Mixin private Output output;

  @Option(names = "--name", required = true, description = "The server's name.")
  private String name;

  @Option(names = "--address", paramLabel = "HOST:PORT", description = "Its own, without --copies.")
  private @Nullable String address;

  @Option(
      names = "--standby",
      paramLabel = "NAME",
      description = "A server that must have each commit, while this one is the primary.")
  private String[] standbys = {};

  @Option(
      names = "--follow",
      paramLabel = "HOST:PORT",
      description = "With an empty folder, become a standby of this primary.")
  private @Nullable String primary;

  @Option(
      names = "--copies",
      split = ",",
      paramLabel = "NAME=HOST:PORT:KEEPER_PORT",
      description = "All three servers of a shard that fails over by itself, this one too.")
  private String[] copies = {};

  @Option(
      names = "--roots",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "The control plane's roots, without which a crash of all three copies needs a vouch.")
  private String[] roots = {};

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (copies.length > 0 && (address != null || primary != null || standbys.length > 0)) {
      throw new IllegalArgumentException("--copies goes without --address, --standby and --follow");
    }
    // Without its keeper, a copy could come up as a second primary.
    Optional<Shard> shard =
        copies.length > 0
            ? Optional.of(new Shard(Stream.of(copies).map(Copy::parse).toList()))
            : Shard.notedIn(node.dir());
    if (shard.isPresent()) {
      output.note("Running as one of " + shard.get().copies());
      new Keeper(
              shard.get(), shard.get().server(name, node.dir(), node.credentials()), List.of(roots))
          .run();
      return OK;
    }
    if (address == null) {
      throw new IllegalArgumentException("give --address, or --copies");
    }
    HostAndPort own = HostAndPort.fromString(address).withDefaultPort(5432);
    PostgresNode database =
        PostgresNode.of(name, node.dir(), own.getHost(), own.getPort(), node.credentials())
            .standbyNames(List.of(standbys));
    if (primary != null && !database.hasData()) {
      database.cloneFrom(primary);
    }
    database.createIfAbsent();
    Child server = database.start();
    output.note("Logging to " + server.launch().log());
    return server.exitCode() == 0 ? OK : FAILED;
  }
}
