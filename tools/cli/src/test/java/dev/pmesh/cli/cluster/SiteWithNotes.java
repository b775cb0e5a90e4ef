package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** A site whose three copies of a database hold a public row and a secret one. */
abstract class SiteWithNotes extends WholeSite {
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

  /** Returns once the writer, left alone, has told the roots of that write. */
  void cutPowerAfter(Client writer, String write) {
    cutPowerAfter(() -> writer.run("edit-faith", write));
  }

  void cutPowerAfter(Write write) {
    List<ProcessHandle> keepers =
        cluster.places(Kind.DATABASE).stream().map(copy -> cluster.child(copy).handle()).toList();
    List<ProcessHandle> servers = keepers.stream().flatMap(ProcessHandle::descendants).toList();
    byte[] before = told();
    eventually(
        () -> {
          write.run();
          // At once, since a guard that finds them alive 1.5 s later has nothing to tell.
          keepers.forEach(ProcessHandle::destroyForcibly);
        });
    servers.forEach(ProcessHandle::destroyForcibly);
    eventually(() -> assertThat(told()).isNotEqualTo(before));
  }

  interface Write {
    void run() throws SQLException;
  }

  byte[] told() {
    return admin.registry().get("sql/members/reach").orElse(new byte[0]);
  }

  /** As if no beat had come between the snapshots and the stop. */
  void keepCountsInSnapshots(List<Place> copies) throws IOException {
    for (Place copy : copies) {
      String count = "data/pmesh_count_" + copies.indexOf(copy);
      Files.copy(
          cluster.folder().nodeDir(copy).resolve(count),
          dir.resolve(copy.name()).resolve(count),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  void read(int id) throws SQLException {
    run("ads", "browse", "SELECT id FROM notes WHERE id = " + id);
  }

  void run(String service, String route, String sql) throws SQLException {
    try (Client client = new Client(service)) {
      client.run(route, sql);
    }
  }

  final class Client implements AutoCloseable {
    final Enforcer enforcer;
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

    /** The row gains the label under which the transaction was given up. */
    void rollBackOnASecret() throws SQLException {
      try (Connection guarded = guard.getConnection();
          Statement statement = guarded.createStatement();
          Scope zone = enforcer.enter("browse")) {
        guarded.setAutoCommit(false);
        statement.execute("UPDATE notes SET text = 'new' WHERE id = 1");
        Label before = zone.zone().label();
        assertThat(statement.executeQuery("SELECT id FROM notes WHERE id = 2").next()).isTrue();
        assertThat(zone.zone().label()).isNotEqualTo(before);
        guarded.rollback();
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
