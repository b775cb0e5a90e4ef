package dev.pmesh.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ConsentCommandsTest extends OnALocalCluster {
  private static final String POLICY =
      """
      purposes: [product, ads]
      categories:
        profile: {owner: product, allow: ["*"]}
      destinations:
        app: {kind: service, purposes: [product]}
        ads: {kind: service, purposes: [ads]}
        "members*": {kind: table, carrier: true}
      sources:
        browse: []
        members: [profile]
      consent: {ads: opt_out}
      subjects: {"members*": id}
      """;

  @Test
  void membersWithdrawGrantAndAreErasedOnARunningCluster() throws Exception {
    pmesh(
        0,
        "up",
        "--topology",
        file("topology.json", "{\"queues\": 0}"),
        "--policy",
        file("policy.yaml", POLICY));
    addTable("members");

    assertThat(pmesh(0, "consent", "withdraw", "2", "ads")).contains("Member 2 has withdrawn");
    assertThat(scan("ads")).containsExactly(1, 3, 4);
    assertThat(pmesh(1, "consent", "withdraw", "2", "product")).contains("under 'consent': [ads]");

    String rows =
        "\uFEFFChoice,member,purpose\r\nwithdraw,1,ads\r\n\r\n\"withdraw\", 3 ,ads\r\ngrant,1,ads\r\n";
    assertThat(pmesh(1, "consent", "import", file("bad.csv", rows + "withdraw,4,ads\nno,5,ads")))
        .contains("bad.csv: row 7: the choice is grant, withdraw or erase, not 'no'");
    assertThat(pmesh(0, "consent", "import", file("good.csv", rows))).contains("#] 3 of 3");
    for (String four : List.of("4.000", "4E+00", "4,000", "4\u00a0")) {
      String sheet = file("sheet.csv", rows + "withdraw,\"" + four + "\",ads");
      assertThat(pmesh(1, "consent", "import", sheet)).contains("row 6", "--text-ids");
    }
    assertThat(pmesh(1, "consent", "withdraw", "4,000", "ads")).contains("--text-ids");
    assertThat(pmesh(1, "consent", "erase", "4,000")).contains("--text-ids");
    pmesh(0, "consent", "withdraw", "--text-ids", "4,000", "ads");
    String unquoted = file("comma.csv", "purpose,choice,member\nads,withdraw,4,123");
    assertThat(pmesh(1, "consent", "import", unquoted)).contains("row 2: it has more columns");
    String twice = file("twice.csv", "member,purpose,choice,choice\n4,ads,grant,withdraw");
    assertThat(pmesh(1, "consent", "import", twice)).contains("once each");
    pmesh(0, "consent", "grant", "+02.00", "ads");
    assertThat(scan("ads")).containsExactly(1, 4);
    pmesh(0, "consent", "grant", "2", "ads");
    assertThat(scan("ads")).containsExactly(1, 2, 4);
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(
            () ->
                assertThat(pmesh(0, "consent", "show", "2"))
                    .containsSubsequence(
                        "ads: allowed, by choice",
                        "withdraw ads, by admin:",
                        "grant ads",
                        "members*, by id",
                        "1 in members",
                        "ads, for ads"));

    String absent = "--url=jdbc:postgresql://" + cluster().shard(0).get(0) + "/absent?user=nobody";
    assertThat(pmesh(3, "consent", "show", "2", absent)).contains("rows: unknown");

    pmesh(0, "consent", "withdraw", "0042", "ads");
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(
            () ->
                assertThat(pmesh(0, "consent", "show", "42"))
                    .contains("not allowed, by choice", "withdraw ads as 0042"));

    assertThat(pmesh(1, "consent", "erase", "02"))
        .contains("some have the id 2", "erased: none", "tables, incomplete at");
    assertThat(pmesh(1, "consent", "erase", "--file", file("bad.txt", "1\n4,000\n")))
        .contains("bad.txt: line 2");
    assertThat(pmesh(0, "consent", "erase", "--file", file("ids.txt", "\uFEFF2\r\n\r\n77\r\n")))
        .contains("Rows erased: 1 in members", ": 1 rows in 1 of 1 tables, complete at 2");
    assertThat(scan("app")).containsExactly(1, 3, 4);
    assertThat(pmesh(0, "consent", "show", "2", "--json"))
        .contains("\"erased\":true", "\"rows\":{}");

    // As a restore would, this brings her row back.
    assertThat(addTable("members_dumped")).contains("again in members_dumped: 1");
    eraseAndLeaveRows("3");
    assertThat(pmesh(0, "consent", "erase", "--again")).contains("1 in members_dumped");
    eraseAndLeaveRows("4");
    assertThat(pmesh(0, "sql", "vouch", "--rolled-back")).contains("again in members_dumped: 1");
  }

  private void eraseAndLeaveRows(String member) {
    Credentials credentials = cluster().credentials(new Identity(Role.SERVICE, "app"));
    try (Enforcer enforcer = Enforcer.connect(credentials.dir(), cluster().controlAddresses())) {
      enforcer.consent().change(List.of(Choice.erase(member)));
    } finally {
      Exits.forgetClosed();
    }
  }

  @CanIgnoreReturnValue
  private String addTable(String name) throws SQLException {
    try (Connection operator = plain(cluster().credentials(Role.OPERATOR)).getConnection();
        Statement sql = operator.createStatement()) {
      sql.execute("CREATE TABLE " + name + " (id int PRIMARY KEY)");
      sql.execute("INSERT INTO " + name + " SELECT generate_series(1, 4)");
    }
    return pmesh(0, "sql", "enrol", "main");
  }

  private List<Integer> scan(String service) {
    return await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> scanOnce(service), Objects::nonNull);
  }

  private List<Integer> scanOnce(String service) throws SQLException {
    Credentials credentials = cluster().credentials(new Identity(Role.SERVICE, service));
    try (Enforcer enforcer = Enforcer.connect(credentials.dir(), cluster().controlAddresses());
        GuardedDataSource source = new GuardedDataSource(enforcer, plain(credentials));
        Connection connection = source.getConnection();
        Scope request = enforcer.enter("browse");
        ResultSet rows =
            connection.createStatement().executeQuery("SELECT id FROM members ORDER BY 1")) {
      List<Integer> ids = new ArrayList<>();
      while (rows.next()) {
        ids.add(rows.getInt(1));
      }
      return ids;
    } finally {
      // This JVM is the operator's too.
      Exits.forgetClosed();
    }
  }
}
