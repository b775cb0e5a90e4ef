package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A range needs no labels of rows while the policy gives its table all that was written there. */
class CoveredRangeTest extends OnDatabase {
  private static final String PAGE =
      "SELECT id FROM members WHERE id BETWEEN -999 AND 2 ORDER BY 1 LIMIT 1";

  static List<String> queries() {
    String joins =
        IntStream.range(0, 8)
            .mapToObj(" JOIN members m%d USING (id)"::formatted)
            .collect(Collectors.joining());
    return List.of(PAGE, "SELECT id FROM members" + joins + " WHERE id BETWEEN -99 AND 2");
  }

  @ParameterizedTest
  @MethodSource("queries")
  void aRiseThatTheGuardHasNotHeardOfCountsOnlyInItsRange(String query) throws SQLException {
    assertThat(site.ask("ads", query).label()).containsExactly("profile");
    assertThat(site.ask("matcher", query).label()).containsExactly("profile");
    assertThat(
            site.admin(
                "SELECT query FROM pg_stat_activity WHERE usename = 'service:ads' AND datname = current_database()"))
        .anyMatch(last -> last.contains("SELECT id, high_water"));

    site.write("UPDATE members SET name = 'x' WHERE id = 3", "religion");
    assertThat(site.ask("ads", query).label()).containsExactly("profile");

    site.write("UPDATE members SET name = 'x' WHERE id = 2", "religion");
    assertThat(site.ask("matcher", query).label()).containsExactly("profile", "religion");
    assertBlocked(() -> site.ask("ads", query));
  }

  @Test
  void anOldSnapshotStillHasTheLabelsOfItsOwnWrites() throws SQLException {
    Connection app = site.connection("app");
    app.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    app.setAutoCommit(false);
    assertThat(site.ask("app", PAGE).label()).containsExactly("profile");
    try (Scope zone = site.enter("app", "religion")) {
      Site.run(app, "UPDATE members SET name = 'x' WHERE id = 2");
    }
    assertThat(site.ask("app", PAGE).label()).containsExactly("profile", "religion");
  }
}
