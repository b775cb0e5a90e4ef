package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row's label is kept when the row changes, moves or goes, whoever has caused that. */
@Tag("postgres18")
class DepartingRowsTest extends OnOwnDatabase {
  private static final String POLICY =
      "consent: {product: opt_out}\nsubjects: {members: none, notes: id}\n"
          + Site.POLICY
          + "  notes: []\n  t_posts: []\n";

  private static final String GROUPS = "CREATE TABLE t_groups (id int PRIMARY KEY);";

  private static final String POSTS =
      """
      CREATE TABLE t_posts (id int %s, body text) PARTITION BY LIST (id);
      CREATE TABLE t_first PARTITION OF t_posts FOR VALUES IN (1, 2);
      CREATE TABLE t_rest PARTITION OF t_posts DEFAULT""";

  private static final String BACKFILL =
      """
      ALTER TABLE %1$s DISABLE TRIGGER USER; UPDATE t_posts SET body = 'quaker';
      ALTER TABLE %1$s ENABLE TRIGGER USER""";

  @BeforeEach
  void apply() {
    site.mesh.apply(POLICY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DISABLE", "ENABLE ALWAYS"})
  void eachPartitionKeepsItsOwnStateOfATriggerThroughEnrolment(String state) throws SQLException {
    site.create(
        POSTS.formatted("")
            + "; CREATE TRIGGER own BEFORE UPDATE ON t_posts FOR EACH ROW"
            + " EXECUTE FUNCTION suppress_redundant_updates_trigger();"
            + " ALTER TABLE t_first %s TRIGGER own".formatted(state));

    assertThat(
            site.admin(
                "SELECT concat(tgrelid::regclass, tgenabled) FROM pg_trigger"
                    + " WHERE tgname = 'own' AND tgqual IS NOT NULL"))
        .containsExactlyInAnyOrder(
            "t_postsO", "t_restO", state.equals("DISABLE") ? "t_firstD" : "t_firstA");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM t_groups WHERE id IN (1, 2)",
        "UPDATE t_groups SET id = id + 2 WHERE id IN (1, 2)"
      })
  void aForeignKeyMovesARowToAnotherPartitionWithItsLabel(String cause) throws SQLException {
    site.create(
        GROUPS + POSTS.formatted("REFERENCES t_groups ON DELETE SET NULL ON UPDATE CASCADE"));
    site.write("INSERT INTO t_groups VALUES (1), (2)");
    fill("t_posts");

    site.write(cause);

    assertThat(site.admin("TABLE t_rest")).hasSize(2);
    assertThat(permittedPosts()).containsExactly("chess");
  }

  @Test
  void anOldClientMovesARowToAnotherPartitionWithItsLabel() throws SQLException {
    unguarded(POSTS.formatted(""));
    site.mesh.apply(opening("t_posts", POLICY));
    enrol();
    fill("t_posts");

    // What this client could read follows it, as a rise.
    String first = "SELECT body, split_part(pmesh_label, ',-,', 1) FROM t_posts ORDER BY 1";
    List<String> before = unguarded(first);

    unguarded("UPDATE t_posts SET id = id + 2");
    unguarded("ALTER TABLE t_posts ADD later text; UPDATE t_posts SET id = id - 2");

    assertThat(unguarded(first))
        .isEqualTo(before)
        .anyMatch(row -> row.contains(StoredLabel.text(site.mesh.label("religion"))));
  }

  @Test
  void aCascadeLeavesTombstonesBesideAnotherKindOfForeignKey() throws SQLException {
    site.create(
        GROUPS
            + """
            CREATE TABLE t_posts (id int PRIMARY KEY, body text, sender int DEFAULT 1 REFERENCES t_groups ON DELETE CASCADE,
              recipient int REFERENCES t_groups ON DELETE SET NULL)""");
    site.write("INSERT INTO t_groups VALUES (1)");
    fill("t_posts");

    site.write("DELETE FROM t_groups WHERE id = 1");

    assertThat(site.labelOf("t_posts", 1)).isEmpty();
    assertThat(site.labelOf("t_posts", 2)).containsExactly("religion");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM notes WHERE id = 2",
        "UPDATE notes SET id = 99 WHERE id = 2",
        "erase"
      })
  void aQueryThatOverlapsAnOperatorsWriteHasTheLabelsOfItsRows(String write) throws Exception {
    String range = " FROM notes WHERE id BETWEEN 1 AND 9";
    fill("notes");
    assertBlocked(() -> site.ask("ads", "SELECT body" + range));
    Future<?> read;
    Future<?> removal;
    try (Connection delay = site.lock("SELECT pg_advisory_xact_lock(1)")) {
      read =
          site.waitingFor(
              "advisory", () -> site.ask("ads", "SELECT body, pg_advisory_xact_lock(1)" + range));
      removal = site.inBackground(() -> write.equals("erase") ? erase("2") : site.admin(write));
      Site.patiently().until(() -> site.admin("SELECT 1" + range).size() == 1);
    }

    assertThatThrownBy(read::get).hasCauseInstanceOf(BlockedException.class);
    removal.get();
    assertThat(site.labelOf("notes", 1)).isEmpty();
    assertThat(site.labelOf("notes", 2)).hasSize(write.equals("erase") ? 0 : 1);
  }

  @Test
  void anOperatorsTombstonesAreFiledAsAGuardsAre() throws SQLException {
    site.admin("CREATE TYPE mood AS ENUM ('ok'); CREATE DOMAIN code AS int");
    List<String> values =
        List.of(
            "7::int2",
            "7::int8",
            "7.50::numeric",
            "'a'::text",
            "'a'::varchar(3)",
            "'a'::char(3)",
            "'a'::bytea",
            "'123e4567-e89b-12d3-a456-426614174000'::uuid",
            "true::bool",
            "'2020-01-01'::date",
            "'2020-01-01'::timestamp",
            "'2020-01-01'::timestamptz",
            "'ok'::mood",
            "7::code",
            "1.5::float8");
    String make =
        "CREATE TABLE t_%d (a %3$s DEFAULT %2$s, b %3$s DEFAULT %2$s, PRIMARY KEY (%4$s));";
    StringBuilder tables = new StringBuilder();
    int count = 2 * values.size();
    for (int i = 0; i < count; i++) {
      String value = values.get(i / 2);
      tables.append(
          make.formatted(i, value, value.replaceAll(".*::", ""), i % 2 == 0 ? "a" : "a, b"));
    }
    site.create(tables.toString());
    String filed = "DELETE FROM pmesh.tombstones WHERE tbl > 0 RETURNING tbl, slot, key";
    try (Connection operator = site.operator()) {
      Site.declarePublic(operator);
      for (int i = 0; i < count; i++) {
        site.write("INSERT INTO t_" + i + " DEFAULT VALUES", "religion");
        Site.run(operator, filed);
        operator.setAutoCommit(false);
        Site.run(operator, "DELETE FROM t_" + i);
        List<String> left = Site.run(operator, filed);
        operator.rollback();
        operator.setAutoCommit(true);
        site.write("DELETE FROM t_" + i);
        assertThat(left).as(values.get(i / 2)).hasSize(1).isEqualTo(Site.run(operator, filed));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"PRIMARY KEY", ""})
  void aRowThatIsRestoredIntoAnOpenTableHasItsLastLabel(String key) throws Exception {
    unguarded("CREATE TABLE t_posts (id int " + key + ", body text)");
    site.mesh.apply(opening("t_posts", POLICY));
    enrol();
    site.write("INSERT INTO t_posts VALUES (1, 'Sunday')");
    succeed(manual("Dump only the rows") + " -t t_posts");
    assertThat(site.labelOf("t_posts", 1)).isEmpty();
    try (Connection operator = site.operator()) {
      new Loader(operator, site.mesh.enforcer("app"))
          .declareRows(Map.of("t_posts", site.mesh.label("religion")));
      Site.run(operator, "UPDATE t_posts SET body = body");
    }

    unguarded("DELETE FROM t_posts");
    succeed(manual("Put those back"));

    assertThat(site.ask("matcher", "SELECT body FROM t_posts").rows()).containsExactly("Sunday");
    assertBlocked(this::permittedPosts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t_posts", "t_first"})
  void aBackfillWithTheTriggersOffHasItsDeclaredLabel(String altered) throws SQLException {
    site.create(POSTS.formatted(""));
    site.write("INSERT INTO t_posts VALUES (1, 'chess')");
    assertThat(permittedPosts()).containsExactly("chess");
    try (Connection operator = site.operator()) {
      Loader loader = new Loader(operator, site.mesh.enforcer("app"));
      loader.declareRows(Map.of("t_posts", site.mesh.label("religion")));
      Site.run(operator, BACKFILL.formatted(altered));
      loader.end();
    }

    assertBlocked(this::permittedPosts);
    assertThat(site.ask("matcher", "SELECT body FROM t_posts").rows()).containsExactly("quaker");
    assertThat(site.problems()).isEmpty();
  }

  @Test
  void anUndeclaredBackfillWithTheTriggersOffWaitsForAVouch() throws SQLException {
    site.create("CREATE TABLE t_posts (id int PRIMARY KEY, body text)");
    site.write("INSERT INTO t_posts VALUES (1, 'chess')");
    assertThat(permittedPosts()).containsExactly("chess");

    unguarded("SET pmesh.operator = on;" + BACKFILL.formatted("t_posts"));

    assertFails("55000", this::permittedPosts);
    try (Connection operator = site.operator()) {
      for (String column : List.of("t_posts.id", "t_posts.body")) {
        Vouching.vouchForColumn(operator, column, site.mesh.policy(), "ops", record -> {});
      }
    }
    assertThat(permittedPosts()).hasSize(1);
  }

  private void fill(String table) throws SQLException {
    site.write("INSERT INTO " + table + " (id, body) VALUES (1, 'chess')");
    site.write("INSERT INTO " + table + " (id, body) VALUES (2, 'quaker')", "religion");
  }

  private List<String> permittedPosts() throws SQLException {
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    return site.ask("ads", "SELECT body FROM t_posts").rows();
  }
}
