package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Policy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MisspeltSourcesTest extends OnDatabase {
  @Test
  void aSourceThatNearlyNamesAColumnIsAProblemUntilThatColumnIsListed() throws SQLException {
    for (String slip :
        List.of("members.City", "members.citty", "Members.city", "public.members.city")) {
      assertThat(problems(slip))
          .singleElement()
          .asString()
          .contains(slip, "members.city has no source");
      assertThat(problems(slip, "members.city")).isEmpty();
    }
    assertThat(problems("public.notes"))
        .singleElement()
        .asString()
        .contains(" notes has no source");
  }

  @Test
  void aWhollyWrongColumnIsAProblemUntilItExistsOrEveryColumnIsListed() throws SQLException {
    assertThat(problems("notes.creed"))
        .singleElement()
        .asString()
        .contains("notes.creed names nothing", "notes.body, notes.id, notes.n");
    assertThat(problems("notes.creed", "notes.body", "notes.id", "notes.n")).isEmpty();
    site.admin("ALTER TABLE notes ADD creed text");
    assertThat(problems("notes.creed")).isEmpty();
  }

  @Test
  void aFormerNameAndAnotherDatabasesTableAreNone() throws SQLException {
    site.admin("ALTER TABLE notes RENAME body TO creed");
    assertThat(problems("notes.body", "notes.creed", "orders.city")).isEmpty();
  }

  @Test
  void aWhollyWrongTable() throws SQLException {
    List<String> found = problems("memos.body");
    ExpectedFailure.of("K28", () -> assertThat(found).isNotEmpty());
  }

  private List<String> problems(String... sources) throws SQLException {
    String listed = "  " + String.join(": [location]\n  ", sources) + ": [location]\n";
    try (Connection operator = site.operator()) {
      return DatabaseCheck.problems(operator, Policy.EMPTY.next(Site.POLICY + listed));
    }
  }
}
