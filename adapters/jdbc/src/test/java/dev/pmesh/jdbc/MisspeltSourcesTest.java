package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.Policy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MisspeltSourcesTest extends OnDatabase {
  @Test
  void aSourceThatNearlyNamesAColumnOrATableIsAProblem() throws SQLException {
    for (String slip :
        List.of(
            "members.City",
            "members.citty",
            "Members.city",
            "public.members.city",
            "public.notes")) {
      assertThat(problems(slip)).singleElement().asString().contains(slip + " names nothing");
    }
    assertThat(problems("members.city", "notes")).isEmpty();
  }

  @Test
  void aWhollyWrongColumnIsAProblemUntilItExists() throws SQLException {
    assertThat(problems("notes.creed"))
        .singleElement()
        .asString()
        .contains("notes has no such column");
    site.admin("ALTER TABLE notes ADD creed text");
    assertThat(problems("notes.creed")).isEmpty();
  }

  @Test
  void aFormerNameAViewAndAnotherDatabasesTableAreNone() throws SQLException {
    site.admin("ALTER TABLE notes RENAME body TO creed; CREATE VIEW v AS SELECT city FROM members");
    assertThat(problems("notes.body", "notes.creed", "v.city", "orders.town")).isEmpty();
  }

  @Test
  void aWhollyWrongTableIsOne() throws SQLException {
    assertThat(problems("users.city")).singleElement().asString().contains("members.city");
  }

  @Test
  void enrolmentOpensNoTableWhileASourceMissesItsColumn() throws SQLException {
    String read = "SELECT creed FROM t_new";
    site.admin("CREATE TABLE t_new AS SELECT 1 AS id, 'sikh' AS creed");
    site.mesh.apply(Site.POLICY + "  t_new: []\n  t_new.creed: [religion]\n");
    Policy slip = Policy.EMPTY.next(Site.POLICY + "  t_new: []\n  t_new.cred: [religion]\n");
    assertThatThrownBy(() -> enrol(slip)).hasMessageContaining("t_new.cred names nothing");
    assertThatThrownBy(() -> site.ask("matcher", read)).hasMessageContaining("not enrolled");
    enrol(site.mesh.policy());
    assertBlocked(() -> site.ask("ads", read));
    assertThat(site.ask("matcher", read).rows()).containsExactly("sikh");
    // The source of a dropped column cannot be taken back.
    site.admin("ALTER TABLE t_new DROP creed");
    enrol(site.mesh.policy());
  }

  @Test
  void aSourceForOneDatabaseOrATopicLabelsOnlyThat() throws SQLException {
    site.mesh.apply(
        Site.POLICY
            + """
              "table:%s/members.city": [religion]
              "table:other/members.name": [religion]
              "topic:members": [religion]
            """
                .formatted(site.database));
    assertBlocked(() -> site.ask("ads", "SELECT city FROM members"));
    assertThat(site.ask("ads", "SELECT name FROM members").rows()).contains("Ann");
  }

  private void enrol(Policy policy) throws SQLException {
    try (Connection operator = site.operator()) {
      Enrolment.enrol(operator, site.database, site::operator, site.mesh.registry(), policy);
    }
  }

  private List<String> problems(String... sources) throws SQLException {
    String listed = "  " + String.join(": [location]\n  ", sources) + ": [location]\n";
    try (Connection operator = site.operator()) {
      return DatabaseCheck.problems(operator, Policy.EMPTY.next(Site.POLICY + listed));
    }
  }
}
