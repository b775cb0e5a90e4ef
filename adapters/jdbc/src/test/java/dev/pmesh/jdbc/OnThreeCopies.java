package dev.pmesh.jdbc;

import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.keeper.Copy;
import dev.pmesh.stores.keeper.Shard;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Guards on a shard that fails over by itself. */
abstract class OnThreeCopies {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  static final String READ = "SELECT body FROM notes WHERE id = 1";

  final Server server = new Server();
  final Shard shard =
      new Shard(
          Stream.of("a", "b", "c")
              .map(name -> new Copy(name, "127.0.0.1", Ports.free(), Ports.free()))
              .toList());
  final Map<PostgresNode, Child> copies = server.startCopies(shard);
  Site site;

  @BeforeEach
  void start() throws SQLException {
    awaitAll();
    site = new Site(server, "pmesh", PATIENCE);
    site.write("INSERT INTO notes (id) VALUES (1), (2), (3)");
  }

  @AfterEach
  void stop() throws SQLException, IOException {
    copies.values().forEach(Child::kill);
    try (Server closing = server;
        Site open = site) {}
  }

  Optional<String> standbyProblem() throws SQLException {
    try (Connection operator = site.operator()) {
      return StandbyCheck.problem(operator);
    }
  }

  PostgresNode primary() throws SQLException {
    String name = site.admin("SHOW cluster_name").get(0);
    return copies.keySet().stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  PostgresNode standby() throws SQLException {
    PostgresNode leader = primary();
    return copies.keySet().stream().filter(node -> !node.equals(leader)).findAny().orElseThrow();
  }

  void awaitAll() {
    copies.forEach(
        (node, keeper) ->
            keeper.await(
                "serving", PATIENCE, () -> shard.isServing(node.name(), node.credentials())));
  }
}
