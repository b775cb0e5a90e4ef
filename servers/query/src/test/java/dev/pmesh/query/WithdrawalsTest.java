package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WithdrawalsTest extends OnEngine {
  @Test
  void aStreamLeavesOutFetchedRowsAndOutlastsThoseWhomItHasSent() throws Exception {
    mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + POLICY);
    String wide = "SELECT id FROM members, (VALUES (0)" + ", (0)".repeat(699) + ") n ORDER BY id";
    Enforcer targeter = mesh.enforcer("targeter");
    Gate gate = targeter.gate();
    int[] sent = new int[4];
    try (QueryClient client = QueryClient.connect(targeter, "query", addresses());
        Scope zone = targeter.enter("job")) {
      QueryClient.RowHandler export =
          row -> {
            var unused =
                targeter.subZone(
                    () -> {
                      int id = row.getInt(1);
                      assertThat(gate.trySend(gate.zone(), gate.self())).isNull();
                      if (++sent[id] == 5 && id == 2) {
                        mesh.withdraw(2, "ads");
                      }
                      return id;
                    });
          };
      assertThatThrownBy(
              () -> client.stream(wide, export), "a count of three members is no aggregate")
          .isInstanceOf(BlockedException.class);
      assertThat(sent).containsExactly(0, 700, 5, 700);
    }
  }

  @Test
  void aSettingIsNotOfTheMembersWhomItsConnectionReadBefore() throws Exception {
    mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + POLICY);
    Enforcer targeter = mesh.enforcer("targeter");
    try (QueryClient client = QueryClient.connect(targeter, "query", addresses());
        Scope zone = targeter.enter("job")) {
      var unused =
          targeter.subZone(
              () ->
                  client.query(
                      "SELECT id FROM members WHERE id > 1 ORDER BY id", row -> row.getInt(1)));
      mesh.withdraw(2, "ads");
      assertThat(client.query("SHOW TimeZone", row -> row.getString(1))).hasSize(1);
    }
  }

  @AfterEach
  void grantAgain() {
    List.of(2, 3, 4).forEach(member -> mesh.grant(member, "ads"));
  }

  @Test
  void aClientGetsOnlyTheRowsOfThoseWhoStillConsent() throws Exception {
    String ids = "SELECT id FROM members ORDER BY id";
    mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + POLICY);
    try (Connection marketer = connect("marketer");
        Statement export = marketer.createStatement()) {
      marketer.setAutoCommit(false);
      export.setFetchSize(1);
      ResultSet rows = export.executeQuery("SELECT * FROM (" + ids + ") q");
      assertThat(rows.next()).isTrue();
      mesh.withdraw(2, "ads");
      assertThat(rows(rows)).containsExactly("3");
    }
    assertThat(psql("marketer", "COPY (" + ids + ") TO STDOUT")).isEqualTo("1\n3\n");
    assertThat(psql("marketer", "SELECT count(*) FROM members")).isEqualTo("2\n");
    assertThat(psql("marketer", "SELECT name FROM members WHERE id = 2")).contains("blocked");
    assertThat(ask("matchmaker", ids)).hasSize(3);

    Enforcer targeter = mesh.enforcer("targeter");
    Gate gate = targeter.gate();
    try (QueryClient client = QueryClient.connect(targeter, "query", addresses());
        Scope zone = targeter.enter("job")) {
      assertThat(client.query(ids, row -> row.getInt(1))).containsExactly(1, 3);
      mesh.withdraw(4, "ads");
      assertThat(gate.trySend(gate.zone(), gate.self())).isNull();
      mesh.withdraw(3, "ads");
      assertThat(gate.trySend(gate.zone(), gate.self())).isNotNull();
    }
  }

  @Test
  void aClientThatHasReadMembersCanStillLock() throws Exception {
    mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + POLICY);
    String name = "SELECT name FROM members WHERE id = 2";
    try (Connection ads = connect("marketer")) {
      assertThat(run(ads, name)).containsExactly("Bo");
      ads.setAutoCommit(false);
      assertThat(run(ads, name + " FOR SHARE")).containsExactly("Bo");
      assertThat(run(ads, "SELECT pg_try_advisory_xact_lock(1)")).containsExactly("t");
      ads.commit();
      mesh.withdraw(2, "ads");
      assertThat(catchThrowable(() -> run(ads, name + " FOR SHARE")))
          .hasMessageContaining("blocked");
    }
  }
}
