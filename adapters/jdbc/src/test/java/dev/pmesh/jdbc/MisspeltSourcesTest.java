package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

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
  void aColumnToComeAndAnotherDatabasesTableAreNone() throws SQLException {
    assertThat(problems("members.height", "notes.x", "orders.city")).isEmpty();
  }

  private List<String> problems(String... sources) throws SQLException {
    String listed = "  " + String.join(": [location]\n  ", sources) + ": [location]\n";
    try (Connection operator = site.operator()) {
      return DatabaseCheck.problems(operator, Policy.EMPTY.next(Site.POLICY + listed));
    }
  }
}
