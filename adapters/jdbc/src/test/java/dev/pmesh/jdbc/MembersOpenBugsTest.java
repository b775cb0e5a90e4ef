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
  void aTotalThatGivesOneMembersValueAwayEndsWithHerWithdrawal() throws SQLException {
    Connection ads = site.connection("ads");
    try (Scope zone = site.enter("ads")) {
      assertThat(
              Site.run(
                  ads, "SELECT sum(CASE id WHEN 3 THEN ascii(name) * 100 ELSE 1 END) FROM members"))
          .containsExactly("6711");
      site.mesh.withdraw(3, "ads");
      ExpectedFailure.of("nine-member-total", () -> assertThat(adsMaySendTo("ads")).isFalse());
    }
  }

  @Test
  void whatIsCopiedIntoAnotherMembersRowStaysHers() throws SQLException {
    site.write("INSERT INTO notes (id, body) SELECT 2, name FROM members WHERE id = 1");
    site.mesh.withdraw(1, "ads");
    var read = site.ask("ads", "SELECT body FROM notes").rows();
    ExpectedFailure.of("copy-follows-other-member", () -> assertThat(read).doesNotContain("Ann"));
  }

  @Test
  void aTotalThatIsInsertedIntoATableOfAggregatesCanBeRead() throws SQLException {
    site.ask("ads", "INSERT INTO ads_picks SELECT 1, count(*) FROM members");
    ExpectedFailure.of(
        "inserted-totals-unreadable",
        () -> assertThatCode(() -> site.ask("ads", "TABLE ads_picks")).doesNotThrowAnyException());
  }

  @Test
  void aScannedRowGoesToASecondPurposeThatItsMemberAllows() throws SQLException {
    site.mesh.apply(POLICY.replace("consent: {", "consent: {matchmaking: opt_out, "));
    Connection ads = site.connection("ads");
    try (Scope zone = site.enter("ads")) {
      Site.run(ads, "SELECT name FROM members WHERE id = 1");
      assertThat(adsMaySendTo("matcher")).isTrue();
      Site.run(ads, "SELECT name FROM members WHERE name = 'Ann'");
      ExpectedFailure.of(
          "scan-blocks-second-purpose", () -> assertThat(adsMaySendTo("matcher")).isTrue());
    }
  }
}
