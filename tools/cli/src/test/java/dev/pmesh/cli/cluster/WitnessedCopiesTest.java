package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.local.Child;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The roots tell a database's three copies whether a crash hid a rollback. */
class WitnessedCopiesTest extends WholeSite {
  @BeforeEach
  void fill() throws Exception {
    up(0, 1);
    List<Place> copies = cluster.places(Kind.DATABASE);
    apply("matchmaking");
    pmesh(
        0,
        "sql",
        "enrol",
        "members",
        "--schema",
        file("a.sql", "CREATE TABLE notes (id int PRIMARY KEY, text text)"));
    run("app", "browse", "INSERT INTO notes VALUES (1)");
    run("app", "edit-faith", "INSERT INTO notes VALUES (2)");
    awaitWitnessed(copies);
  }

  @Test
  void rowsComeBackByThemselvesAfterAPowerCut() throws Exception {
    // Like a chmod, the snapshot's links move the change time of PG_VERSION.
    snapshotInAPowerCut(cluster.places());
    cluster.awaitReady();
    eventually(() -> read(1));
    eventually(() -> assertThatThrownBy(() -> read(2)).isInstanceOf(BlockedException.class));
    assertThat(pmesh(0, "sql", "vouch")).contains("Nothing is in doubt");
  }

  @Test
  void aGuardFollowsAFailoverWhileTheRootsAreAway() throws Exception {
    ClusterFolder folder = cluster.folder();
    String primary;
    try (Connection operator =
            Postgres.dataSource(folder.shard(0), folder.credentials(Role.OPERATOR))
                .getConnection();
        Statement statement = operator.createStatement();
        ResultSet name = statement.executeQuery("SHOW cluster_name")) {
      name.next();
      primary = name.getString(1);
    }
    try (Client writer = new Client("app")) {
      String write = "UPDATE notes SET text = 'go' WHERE id = 1";
      Gate gate = writer.enforcer.gate();
      eventually(
          () -> {
            writer.run("browse", write);
            // Its word on the primary is at most that old, and a reserve covers it only after a
            // while.
            long oldest = HolderClock.nanos() - TimeUnit.SECONDS.toNanos(4);
            assertThat(gate.registry().isReserved("sql/takeovers", oldest)).isTrue();
          });
      kill(cluster.places(Kind.CONTROL));
      kill(cluster.places().stream().filter(node -> node.name().equals(primary)).toList());

      eventually(() -> writer.run("browse", write));
    }
  }

  @Test
  void snapshotsThatHaveTheNewestTokenAreRefused() throws Exception {
    List<Place> copies = cluster.places(Kind.DATABASE);
    snapshotInAPowerCut(copies);
    cluster.awaitReady();
    awaitWitnessed(copies);

    kill(copies);
    rollBack(copies);
    start(copies);
    cluster.awaitReady();
    eventually(
        () ->
            assertThatThrownBy(() -> read(1))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("pmesh sql vouch"));
    assertThat(pmesh(1, "sql", "vouch")).contains("--not-rolled-back");
    assertThat(pmesh(1, "status")).contains("pmesh sql vouch");

    pmesh(0, "sql", "vouch", "--rolled-back");
    assertThatThrownBy(() -> read(1)).isInstanceOf(BlockedException.class);
  }

  @Test
  void aWriterTellsAPowerCutFromARollbackToTheLastSecond() throws Exception {
    List<Place> copies = cluster.places(Kind.DATABASE);
    try (Client writer = new Client("app")) {
      cutPowerAfter(writer, "INSERT INTO notes VALUES (3)");
    }
    kill(copies);
    start(copies);
    cluster.awaitReady();
    eventually(() -> read(1));
    run("app", "browse", "SELECT id FROM notes WHERE id = 3");

    copies.stream().map(cluster::child).forEach(Child::pause);
    snapshot(copies);
    copies.stream().map(cluster::child).forEach(Child::resume);
    try (Client writer = new Client("app")) {
      cutPowerAfter(writer, "UPDATE notes SET text = 'Quaker' WHERE id = 1");
    }
    kill(copies);
    keepCountsInSnapshots(copies);
    rollBack(copies);
    start(copies);
    cluster.awaitReady();

    // It is blocked if a token happened to follow the write.
    eventually(
        () ->
            assertThatThrownBy(() -> read(1)).hasMessageFindingMatch("pmesh sql vouch|blocked by"));
    pmesh(0, "sql", "vouch", "--rolled-back");
    run("app", "browse", "SELECT id FROM notes WHERE id = 1");
    assertThatThrownBy(() -> read(1)).isInstanceOf(BlockedException.class);
  }

  /** Returns once the writer, left alone, has told the roots of that write. */
  private void cutPowerAfter(Client writer, String write) {
    List<Place> copies = cluster.places(Kind.DATABASE);
    List<ProcessHandle> processes =
        copies.stream()
            .map(copy -> cluster.child(copy).handle())
            .flatMap(keeper -> Stream.concat(Stream.of(keeper), keeper.descendants()))
            .toList();
    byte[] before = told();
    eventually(() -> writer.run("edit-faith", write));
    processes.forEach(ProcessHandle::destroyForcibly);
    eventually(() -> assertThat(told()).isNotEqualTo(before));
  }

  private byte[] told() {
    return admin.registry().get("sql/members/reach").orElse(new byte[0]);
  }

  /** As if no beat had come between the snapshots and the stop. */
  private void keepCountsInSnapshots(List<Place> copies) throws IOException {
    for (Place copy : copies) {
      String count = "data/pmesh_count_" + copies.indexOf(copy);
      Files.copy(
          cluster.folder().nodeDir(copy).resolve(count),
          dir.resolve(copy.name()).resolve(count),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private void read(int id) throws SQLException {
    run("ads", "browse", "SELECT id FROM notes WHERE id = " + id);
  }

  private void run(String service, String route, String sql) throws SQLException {
    try (Client client = new Client(service)) {
      client.run(route, sql);
    }
  }

  private final class Client implements AutoCloseable {
    private final Enforcer enforcer;
    private final GuardedDataSource guard;

    Client(String service) {
      ClusterFolder folder = cluster.folder();
      Credentials own = folder.credentials(new Identity(Role.SERVICE, service));
      enforcer = Enforcer.connect(own.dir(), folder.controlAddresses());
      guard = new GuardedDataSource(enforcer, Postgres.dataSource(folder.shard(0), own));
    }

    void run(String route, String sql) throws SQLException {
      try (Connection guarded = guard.getConnection();
          Statement statement = guarded.createStatement();
          Scope zone = enforcer.enter(route)) {
        assertThat(!statement.execute(sql) || statement.getResultSet().next()).isTrue();
      }
    }

    @Override
    public void close() {
      guard.close();
      enforcer.close();
      // This JVM is the operator's too, who holds nothing of the service's.
      Exits.forgetClosed();
    }
  }
}
