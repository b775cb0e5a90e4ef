package dev.pmesh.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.cli.Pmesh;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.ProcessTrees;
import dev.pmesh.stores.postgres.Binaries;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DatabaseCommandsTest extends OnALocalCluster {
  private static final String TOKEN = "sql/members/token";
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        hobby: {owner: product, allow: ["*"]}
      destinations:
        app: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads]}
        notes: {kind: table, carrier: true}
      sources:
        browse: []
        route:edit-faith: [religion]
        notes: [hobby]
      """;

  private static final String DECLASSIFIER =
      """
      declassifiers:
        mislabelled: {by: [app], remove: [religion], add: [hobby], approved_by: [privacy]}
      """;

  @Test
  void aDatabaseIsEnrolledAndALabelCorrectedWithItsOwnersApproval() throws Exception {
    String topology = file("topology.json", "{\"queues\": 0, \"standby\": true}");
    pmesh(0, "up", "--topology", topology, "--policy", file("policy.yaml", POLICY));
    try (Connection operator = plain(cluster().credentials(Role.OPERATOR)).getConnection();
        Statement sql = operator.createStatement()) {
      sql.execute("CREATE TABLE notes (id int PRIMARY KEY, body text)");
      sql.execute("INSERT INTO notes VALUES (1, 'chess'); CREATE TABLE unlisted AS TABLE notes");
    }
    assertThat(pmesh(0, "sql", "enrol", "members"))
        .contains("Tables enrolled in members: 2", "unlisted has rows");
    assertThat(pmesh(1, "sql", "enrol", "other")).contains("is enrolled as members");

    String read = "SELECT body FROM notes WHERE id = 1";
    run("ads", "browse", read);
    run("app", "edit-faith", "UPDATE notes SET body = 'go' WHERE id = 1");
    assertThatThrownBy(() -> run("ads", "browse", read)).isInstanceOf(BlockedException.class);

    String[] correct = {
      "sql", "correct", "notes", "--declassifier=mislabelled", "--as=app", "--key=1"
    };
    assertThat(pmesh(1, correct)).contains("blocked");
    String candidate = file("candidate.yaml", POLICY + DECLASSIFIER);
    assertThat(pmesh(1, "policy", "apply", candidate)).contains("privacy");
    pmesh(0, "policy", "approve", candidate, "--owner=privacy");
    pmesh(0, "policy", "apply", candidate);
    assertThat(pmesh(0, correct)).contains("Labels corrected in notes: 1");
    run("ads", "browse", read);
    assertThat(pmesh(0, "audit", "--json")).containsIgnoringCase("correction");

    psqlWritesOnlyWhatWasDeclared();
    run("ads", "browse", read);

    run("app", "edit-faith", "DELETE FROM notes WHERE id = 1");
    assertThat(pmesh(0, "sql", "prune", "notes")).contains("from notes: 0");
    assertThat(pmesh(0, "sql", "prune", "notes", "--category=religion")).contains("from notes: 1");

    assertThat(pmesh(0, "sql", "vouch", "--not-rolled-back")).contains("Vouched for the database");
    assertThat(pmesh(0, "audit", "--json")).contains("was not rolled back");
    assertThat(pmesh(0, "sql", "vouch", "--rolled-back")).contains("Recorded a possible rollback");
    assertThat(pmesh(0, "audit", "--json")).contains("may have been rolled back");

    pmesh(0, "doctor");
    Pmesh.healthyStatus(cluster().dir());
    try (Connection operator = plain(cluster().credentials(Role.OPERATOR)).getConnection();
        Statement sql = operator.createStatement()) {
      sql.execute("ALTER ROLE \"service:ads\" SET role = pmesh_guard");
      sql.execute("ALTER ROLE \"service:app\" SET role = pmesh_guard");
      String control = "--control=" + cluster().controlAddresses().get(0);
      String hangs = "every write hangs, as the synchronous standby ANY 1";
      List<ProcessHandle> senders = new ArrayList<>();
      try {
        await()
            .atMost(Duration.ofMinutes(2))
            .untilAsserted(
                () -> {
                  // A standby that has given up on its sender gets a new one.
                  try (ResultSet rows = sql.executeQuery("SELECT pid FROM pg_stat_replication")) {
                    while (rows.next()) {
                      ProcessHandle.of(rows.getLong(1)).ifPresent(senders::add);
                    }
                  }
                  senders.forEach(ProcessTrees::pause);
                  assertThat(pmesh(1, "status", control)).contains(hangs);
                  assertThat(pmesh(1, "doctor")).contains(hangs, "a client with no guard can read");
                });
      } finally {
        senders.forEach(ProcessTrees::resume);
      }
    }
  }

  private void psqlWritesOnlyWhatWasDeclared() throws SQLException {
    String insert = "-cINSERT INTO notes VALUES (2, 'go'), (3, 'go')";
    assertThat(psql(1, insert, "--table=unlisted", "--public")).contains("Declared");
    assertThat(psql(1, insert, "--table=nots", "--public"))
        .contains("no enrolled table is named nots");
    try (AdminClient admin =
        new AdminClient(cluster().credentials(Role.ADMIN), cluster().controlAddresses())) {
      byte[] token = admin.registry().get(TOKEN).orElseThrow();
      assertThat(psql(0, insert, "--public")).doesNotContain("can pass for a crash");
      assertThat(admin.registry().get(TOKEN).orElseThrow()).isNotEqualTo(token);
    }
    psql(
        0,
        "-cUPDATE notes SET body = 'sikh' WHERE id = 3",
        "--table=notes",
        "--category=religion",
        "--only-rows");
    run("ads", "browse", "SELECT body FROM notes WHERE id = 2");
    assertThatThrownBy(() -> run("ads", "browse", "SELECT body FROM notes WHERE id = 3"))
        .isInstanceOf(BlockedException.class);
    assertThat(pmesh(0, "audit", "--json")).contains("past the guard gain: religion in notes");
  }

  private String psql(int expectedCode, String argument, String... options) {
    List<String> words = new ArrayList<>(List.of("sql", "write"));
    words.addAll(List.of(options));
    words.addAll(List.of("--", Binaries.find().path("psql"), "-Xq", argument));
    return pmesh(expectedCode, words.toArray(String[]::new));
  }

  private void run(String service, String route, String sql) throws SQLException {
    Credentials credentials = cluster().credentials(new Identity(Role.SERVICE, service));
    try (Enforcer enforcer = Enforcer.connect(credentials.dir(), cluster().controlAddresses());
        GuardedDataSource source = new GuardedDataSource(enforcer, plain(credentials));
        Connection connection = source.getConnection();
        Statement statement = connection.createStatement();
        Scope request = enforcer.enter(route)) {
      assertThat(
              statement.execute(sql)
                  ? statement.getResultSet().next()
                  : statement.getUpdateCount() == 1)
          .isTrue();
    }
  }
}
