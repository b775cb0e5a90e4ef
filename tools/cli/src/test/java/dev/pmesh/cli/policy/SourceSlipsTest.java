package dev.pmesh.cli.policy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sources and a real database, in the order of commands that the manual gives. */
class SourceSlipsTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        app: {kind: service, carrier: true}
        members: {kind: table, carrier: true}
        "t_*": {kind: table, carrier: true}
      sources:
        home: []
      """;

  @TempDir Path dir;

  @AfterEach
  void down() {
    pmesh(0, "down");
  }

  @Test
  void slipsAreRejectedAndWhatAMigrationAddsOrRenamesIsKnown() throws Exception {
    String topology = file("topology.json", "{\"queues\": 0}");
    String wrong = file("wrong.yaml", POLICY + "  people: [religion]\n");
    assertThat(pmesh(1, "up", "--topology", topology, "--policy", wrong))
        .contains("the source people names nothing", "route:people");
    String first = file("first.yaml", POLICY + "  table:member.faith: [religion]\n");
    pmesh(0, "up", "--topology", topology, "--policy", first);
    migrate("CREATE TABLE members (id int PRIMARY KEY, faith text)");
    migrate("CREATE TABLE t_old (id int PRIMARY KEY); CREATE TABLE t_copy (id int PRIMARY KEY)");
    assertThat(pmesh(1, "sql", "enrol", "main")).contains("may be meant for members.faith");

    String mended =
        POLICY
            + "  table:member.faith: {categories: [religion], absent: true}\n  members.faith: [religion]\n";
    apply(0, mended);
    pmesh(0, "sql", "enrol", "main");

    migrate("ALTER TABLE members ADD church text");
    assertThat(apply(1, mended + "  members.churh: [religion]\n"))
        .contains("next.yaml:12: the source members.churh names nothing");
    String grown = mended + "  members.church: [religion]\n";
    apply(0, grown);

    copyThroughTheGuard();
    migrate("ALTER TABLE t_old RENAME TO t_new");
    assertThat(apply(1, grown + "  t_new: [religion]\n")).contains("earlier copies", "t_copy");
  }

  private void copyThroughTheGuard() throws SQLException {
    Credentials app = cluster().credentials(new Identity(Role.SERVICE, "app"));
    try (Enforcer enforcer = Enforcer.connect(app.dir(), cluster().controlAddresses());
        var source = new GuardedDataSource(enforcer, Postgres.dataSource(cluster().shard(0), app));
        Connection connection = source.getConnection();
        Scope request = enforcer.enter("home");
        Statement sql = connection.createStatement()) {
      sql.execute("INSERT INTO t_copy SELECT id FROM t_old");
    }
  }

  private void migrate(String ddl) throws SQLException {
    Credentials operator = cluster().credentials(Role.OPERATOR);
    try (Connection database = Postgres.dataSource(cluster().shard(0), operator).getConnection();
        Statement sql = database.createStatement()) {
      sql.execute(ddl);
    }
  }

  private String apply(int expectedCode, String text) throws IOException {
    return pmesh(expectedCode, "policy", "apply", file("next.yaml", text));
  }

  private ClusterFolder cluster() {
    return new ClusterFolder(dir.resolve("cluster"));
  }

  private String pmesh(int expectedCode, String... args) {
    return Pmesh.run(cluster().dir(), expectedCode, args);
  }

  private String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }
}
