package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The open bugs of consent in SQL. */
class MembersOpenBugsTest extends OnDatabase {
  private static final String POLICY =
      "consent: {ads: opt_out}\nsubjects: {members: id, notes: id, ads_picks: aggregates}\n"
          + Site.POLICY;

  @BeforeEach
  void fill() throws SQLException {
    site.admin("INSERT INTO members (id, name) SELECT n, 'A' FROM generate_series(4, 12) n");
    site.mesh.apply(POLICY);
  }

  private boolean adsMaySendTo(String destination) {
    Gate gate = site.mesh.enforcer("ads").gate();
    return gate.trySend(gate.zone(), gate.target(destination)) == null;
  }

  @Test
  void twoTotalsThatDifferByOneMemberEndWithHerWithdrawal() throws SQLException {
    Connection ads = site.connection("ads");
    try (Scope zone = site.enter("ads")) {
      assertThat(
              Site.run(
                  ads,
                  "SELECT sum(ascii(name)) - sum(ascii(name)) FILTER (WHERE id <> 3) FROM members"))
          .containsExactly("67");
      site.mesh.withdraw(3, "ads");
      ExpectedFailure.of("totals-differ-by-one", () -> assertThat(adsMaySendTo("ads")).isFalse());
    }
  }

  @Test
  void aRowThatHerDataHasDecidedEndsWithHerWithdrawal() throws SQLException {
    try (Scope zone = site.enter("app")) {
      Connection app = site.connection("app");
      assertThat(Site.run(app, "SELECT count(*) FROM members WHERE name = 'Ann'"))
          .containsExactly("1");
      Site.run(app, "INSERT INTO notes (id, body) VALUES (2, 'Ann is here')");
    }
    site.mesh.withdraw(1, "ads");
    var read = site.ask("ads", "SELECT body FROM notes").rows();
    ExpectedFailure.of("indirect-copy-follows-other-member", () -> assertThat(read).isEmpty());
  }

  @Test
  void aMarkedRowPassesWhileAllItsMembersConsent() throws SQLException {
    site.write("INSERT INTO notes (id, body) SELECT 2, name FROM members WHERE id = 1");
    site.mesh.withdraw(99, "ads");
    var read = site.ask("ads", "SELECT body FROM notes").rows();
    ExpectedFailure.of("marked-rows-stay-closed", () -> assertThat(read).contains("Ann"));
  }

  @Test
  void aMarkedRowLeavesOtherMembersMergedRowsAlone() throws SQLException {
    site.write("INSERT INTO notes (id, body) SELECT 2, name FROM members WHERE id = 1");
    site.write("INSERT INTO notes (id, body) VALUES (3, 'Cyril')");
    site.write(
        "MERGE INTO members m USING notes n ON n.id = m.id WHEN MATCHED THEN UPDATE SET name = n.body");
    site.mesh.withdraw(99, "ads");
    var read = site.ask("ads", "SELECT name FROM members").rows();
    ExpectedFailure.of("one-marked-row-spreads", () -> assertThat(read).contains("Cyril"));
  }

  @Test
  void aTotalThatIsInsertedIntoATableOfAggregatesCanBeRead() throws SQLException {
    site.ask("ads", "INSERT INTO ads_picks SELECT 1, count(*) FROM members");
    ExpectedFailure.of(
        "inserted-totals-unreadable",
        () -> assertThatCode(() -> site.ask("ads", "TABLE ads_picks")).doesNotThrowAnyException());
  }
}
