package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Three real servers under their keepers. Every row that was acknowledged must stay. */
abstract class Failovers {
  static final String LINEAGE =
      "SELECT concat_ws(' ', current_setting('pmesh.origin'), current_setting('pmesh.witnessed'))";

  @TempDir Path dir;

  final List<Node> nodes = new ArrayList<>();
  Shard shard;
  Credentials store;
  int rows;

  record Node(PostgresNode server, Child keeper) {}

  @BeforeEach
  void start() throws SQLException {
    store =
        Authority.open(dir.resolve("ca")).issue(new Identity(Role.STORE, "db"), dir.resolve("db"));
    shard =
        new Shard(
            Stream.of("a", "b", "c")
                .map(name -> new Copy(name, "127.0.0.1", Ports.free(), Ports.free()))
                .toList());
    for (Copy copy : shard.copies()) {
      PostgresNode server = shard.server(copy.name(), dir.resolve(copy.name()), store);
      nodes.add(new Node(server, Child.start(adapt(shard.launch(server)))));
    }
    awaitServing(nodes);
    run(primary(nodes), "CREATE TABLE t (n int)");
    write(nodes);
  }

  Launch adapt(Launch keeper) {
    return keeper;
  }

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.keeper.kill());
  }

  /** Reaches the keeper, and not its server. */
  static void signal(String signal, Node node) throws Exception {
    signal(signal, node.keeper.pid());
  }

  static void signal(String signal, long pid) throws Exception {
    var kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid);
    assertThat(kill.start().waitFor()).isZero();
  }

  /** Adds a row on whichever is the primary, and finds all the earlier ones there. */
  void write(List<Node> among) throws SQLException {
    Node primary = primary(among);
    run(primary, "INSERT INTO t VALUES (" + ++rows + ")");
    assertThat(run(primary, "SELECT count(*) FROM t")).isEqualTo("" + rows);
  }

  Node primary(List<Node> among) {
    List<Node> found = new ArrayList<>();
    eventually(() -> found.addAll(among.stream().filter(this::isPrimary).toList()));
    assertThat(found).hasSize(1);
    return found.get(0);
  }

  boolean isPrimary(Node node) {
    try {
      return run(node, "SELECT pg_is_in_recovery()").equals("f");
    } catch (SQLException down) {
      return false;
    }
  }

  void awaitServing(List<Node> all) {
    eventually(() -> all.stream().allMatch(node -> shard.isServing(node.server.name(), store)));
  }

  void eventually(Callable<Boolean> condition) {
    try {
      await().atMost(Duration.ofMinutes(1)).until(condition);
    } catch (RuntimeException e) {
      throw new AssertionError(nodes.stream().map(node -> node.keeper.logTail()).toList() + "", e);
    }
  }

  List<Node> without(Node one) {
    return nodes.stream().filter(node -> !node.equals(one)).toList();
  }

  static void shell(String format, Path one, Path other) throws Exception {
    var shell = new ProcessBuilder("sh", "-ec", format.formatted(one, other));
    assertThat(shell.start().waitFor()).isZero();
  }

  static String run(Node node, String sql) throws SQLException {
    try (Connection admin = node.server.admin();
        Statement statement = admin.createStatement()) {
      admin.setNetworkTimeout(Runnable::run, 60_000);
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getString(1)
          : "";
    }
  }
}
