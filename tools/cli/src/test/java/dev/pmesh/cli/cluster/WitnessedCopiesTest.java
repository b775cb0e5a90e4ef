package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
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
        file("a.sql", "CREATE TABLE notes (id int PRIMARY KEY)"));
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

  private void read(int id) throws SQLException {
    run("ads", "browse", "SELECT id FROM notes WHERE id = " + id);
  }

  private void run(String service, String route, String sql) throws SQLException {
    ClusterFolder folder = cluster.folder();
    Credentials own = folder.credentials(new Identity(Role.SERVICE, service));
    try (Enforcer enforcer = Enforcer.connect(own.dir(), folder.controlAddresses());
        var guard = new GuardedDataSource(enforcer, Postgres.dataSource(folder.shard(0), own));
        Connection guarded = guard.getConnection();
        Statement statement = guarded.createStatement();
        Scope zone = enforcer.enter(route)) {
      assertThat(!statement.execute(sql) || statement.getResultSet().next()).isTrue();
    } finally {
      // This JVM is the operator's too, who holds nothing of the service's.
      Exits.forgetClosed();
    }
  }
}
