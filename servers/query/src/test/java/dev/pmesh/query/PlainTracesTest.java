package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a plain client leaves in the warehouse beside rows: names and locks. */
class PlainTracesTest extends OnEngine {
  private static final String COLUMNS = "SELECT column_name FROM information_schema.columns";

  @BeforeEach
  void nameATableAfterAFaith() throws SQLException {
    mesh.apply(
        POLICY.replace(
            "sources:",
            """
              "own_model_*": {kind: table, purposes: [matchmaking]}
              "own_model_two_*": {kind: table, purposes: [matchmaking]}
            sources:"""));
    assertThat(ask("model", "SELECT faith FROM members WHERE id = 1")).containsExactly("quaker");
    ask("model", "CREATE TABLE IF NOT EXISTS own_model_quaker (quaker int PRIMARY KEY)");
    ask("model", "CREATE TABLE IF NOT EXISTS own_model_scores (quaker int)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "relname FROM pg_class WHERE relname <> 'quakers' AND relname <> 'some_quakers'",
        "attname FROM pg_catalog.pg_attribute",
        "typname FROM pg_type WHERE typname !~ 'quakers'",
        "conname FROM pg_constraint",
        "indexrelid::regclass FROM pg_index",
        "polrelid::regclass FROM pg_policy",
        "refobjid::regclass FROM pg_depend WHERE refobjid::regclass::text ~ 'own_'",
        "description FROM pg_description",
        "tablename FROM pg_tables",
        "indexdef FROM pg_indexes",
        "column_name FROM information_schema.columns",
        "table_name FROM information_schema.tables WHERE table_type = 'BASE TABLE'",
        "constraint_name FROM information_schema.table_constraints",
        "column_name FROM information_schema.key_column_usage"
      })
  void onlyItsMakerFindsATableListed(String query) throws SQLException {
    List<String> ofMaker = ask("model", "SELECT " + query);
    assertThat(ofMaker).anyMatch(row -> row.contains("quaker"));
    assertThat(ask("marketer", "SELECT " + query))
        .noneMatch(row -> row.contains("quaker"))
        .containsAll(ofMaker.stream().filter(row -> row.contains("members")).toList());
  }

  @Test
  void aCastThatFailsQuotesNoHiddenName() {
    String cast = COLUMNS + " WHERE CASE WHEN column_name = 'quaker' THEN column_name::int > 0 END";
    Throwable ofMaker = catchThrowable(() -> ask("model", cast));
    assertThat(ofMaker).isInstanceOf(SQLException.class);
    assertThat(String.valueOf(catchThrowable(() -> ask("marketer", cast))))
        .doesNotContain("quaker");
  }

  @Test
  void alsoIfOneClientsNameBeginsWithAnothers() throws SQLException {
    ask("model_two", "CREATE TABLE own_model_two_a (second int)");
    assertThat(ask("model", COLUMNS)).contains("quaker").doesNotContain("second");
    assertThat(ask("model_two", COLUMNS)).contains("second").doesNotContain("quaker");
    assertThat(ask("model_two", "SELECT count(*) FROM own_model_quaker")).containsExactly("0");
  }

  @Test
  void norDoesAServicesDriverListIt() throws SQLException {
    var plain =
        Postgres.dataSource(
            List.of(warehouse.address()), mesh.credentials(Role.SERVICE, "targeter"));
    try (var guarded = new GuardedDataSource(mesh.enforcer("targeter"), plain);
        Connection ads = guarded.getConnection()) {
      assertThat(rows(ads.getMetaData().getColumns(null, "public", "%", "%")))
          .anyMatch(row -> row.contains("ads_picks"))
          .noneMatch(row -> row.contains("own_model"));
    }
  }

  @Test
  void whoeverNamesTheTableNeedsTheLabelOfItsColumnsNames() throws SQLException {
    String all = "SELECT * FROM own_model_scores";
    for (String query : List.of(all, all + " WHERE 1 = 0")) {
      try (Connection ads = connect("marketer");
          Connection matcher = connect("matchmaker");
          PreparedStatement blocked = ads.prepareStatement(query);
          PreparedStatement allowed = matcher.prepareStatement(query)) {
        assertThatThrownBy(blocked::getMetaData).hasMessageContaining("blocked");
        assertThatThrownBy(blocked::executeQuery).hasMessageContaining("blocked");
        assertThat(allowed.getMetaData().getColumnName(1)).isEqualTo("quaker");
        assertThat(rows(allowed.executeQuery())).isEmpty();
      }
    }
  }

  @Test
  void alsoOfATableThatIsMadeFromAQuery() throws SQLException {
    ask("model", "CREATE TABLE t_made AS SELECT 1 AS sikh");
    List<String> listed = ask("marketer", COLUMNS);
    ExpectedFailure.of(
        "plain-client-names-and-locks", () -> assertThat(listed).doesNotContain("sikh"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "typname FROM pg_type t GROUP BY oid",
        "pg_type.typname FROM pg_catalog.pg_type GROUP BY pg_type.oid",
        "pg_type.typname FROM pg_catalog.pg_type AS pg_type GROUP BY pg_type.oid",
        "pg_class.typname FROM pg_type pg_class JOIN pg_am ON true GROUP BY pg_class.oid",
        "typname, tableoid, xmin FROM pg_type",
        "t.*, t.tableoid FROM pg_namespace n, pg_type AS t WHERE n.oid = typnamespace",
        "typname, count(*) FROM pg_type t LEFT JOIN pg_enum ON enumtypid = t.oid GROUP BY t.oid",
        "typname FROM pg_type t RIGHT JOIN pg_am a ON true GROUP BY t.oid",
        "typname FROM pg_am a FULL JOIN pg_type t ON t.oid = a.oid GROUP BY t.oid",
        "typname FROM pg_am a, pg_type t FULL JOIN pg_enum e USING (oid) GROUP BY t.oid",
        "n FROM pg_type t (id, n) GROUP BY id, n",
        "typname FROM (TABLE pg_type) t GROUP BY typname",
        "typname FROM ONLY pg_type GROUP BY typname",
        "conname, c.xmin FROM pg_index i JOIN pg_constraint c ON conindid = indexrelid",
        "indrelid::regclass FROM pg_index GROUP BY indexrelid",
        "r, (SELECT max(conname::text) FROM pg_constraint c WHERE conrelid = r GROUP BY conrelid)"
            + " FROM (SELECT conrelid::regclass FROM pg_constraint GROUP BY oid) s (r)"
      })
  void aCatalogThatLeavesTablesOutStillHasItsKeyAndSystemColumns(String query) throws SQLException {
    List<String> all = direct("SELECT " + query);
    assertThat(all).anyMatch(row -> row.contains("own_model_quaker"));
    assertThat(ask("model", "SELECT " + query)).anyMatch(row -> row.contains("own_model_quaker"));
    assertThat(ask("marketer", "SELECT " + query))
        .noneMatch(row -> row.contains("own_model"))
        .filteredOn(row -> row.contains("members"))
        .hasSize((int) all.stream().filter(row -> row.contains("members")).count())
        .isNotEmpty();
  }

  @Test
  void aLockHasTheLabelOfAllThatItsHolderWasSent() throws SQLException {
    ask("matchmaker", "INSERT INTO t_clicks VALUES (1, 'a')");
    for (String holder : List.of("matchmaker", "model")) {
      try (Connection holding = connect(holder)) {
        holding.setAutoCommit(false);
        run(holding, "SELECT pg_advisory_xact_lock(7)");
        run(holding, "SELECT id FROM t_clicks WHERE id = 1 FOR UPDATE");
        String free = "SELECT pg_try_advisory_xact_lock(7)";
        String skipping = "SELECT id FROM t_clicks WHERE id = 1 FOR UPDATE SKIP LOCKED";
        if (holder.equals("matchmaker")) {
          assertThat(ask("marketer", free)).containsExactly("f");
          assertThat(ask("marketer", skipping)).isEmpty();
        } else {
          assertThatThrownBy(() -> ask("marketer", free)).hasMessageContaining("blocked");
          assertThatThrownBy(() -> ask("marketer", skipping)).hasMessageContaining("blocked");
        }
        holding.rollback();
      }
    }
  }
}
