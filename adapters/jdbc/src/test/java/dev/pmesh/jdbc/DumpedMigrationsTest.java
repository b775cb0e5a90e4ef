package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.pmesh.expected.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations with no event triggers, and what comes between them and the first guard. */
@Tag("postgres18")
class DumpedMigrationsTest extends OnOwnDatabase {
  private static final String LATER_COLUMNS_SHIFT =
      "DROP town; RENAME creed TO town; ADD creed text";

  /** Whether the whole database is dumped, the column that gains a religion, and how. */
  static final List<Arguments> MIGRATIONS =
      List.of(
          arguments(false, "motto", "ALTER motto DROP EXPRESSION"),
          arguments(false, "city", "DROP city; RENAME faith TO city; ADD faith text"),
          arguments(true, "city", "DROP city; RENAME faith TO city"),
          arguments(true, "city", "DROP city; ADD city text; ALTER city TYPE text USING faith"),
          arguments(false, "more", "ADD more text; ALTER more TYPE text USING faith"),
          arguments(true, "more", "ADD more text; ALTER more TYPE text USING faith"),
          arguments(true, "town", LATER_COLUMNS_SHIFT));

  @BeforeEach
  void fill() throws SQLException {
    site.create(
        """
        CREATE TABLE t_cards (id int PRIMARY KEY, city text, faith text, motto text GENERATED ALWAYS AS (faith) STORED);
        SELECT pmesh.enrol('t_cards'); ALTER TABLE t_cards ADD town text, ADD creed text""");
    site.mesh.apply(
        Site.POLICY
            + """
              t_cards: []
              t_cards.city: []
              t_cards.town: []
              t_cards.more: []
              t_cards.faith: [religion]
              t_cards.creed: [religion]
            """);
    site.write(
        "INSERT INTO t_cards (id, city, faith, creed) VALUES (1, 'Oslo', 'quaker', 'quaker')");
  }

  @ParameterizedTest
  @FieldSource("MIGRATIONS")
  void aDumpDoesNotHideOne(boolean whole, String column, String migration) throws Exception {
    migrateAndRestore(whole, migration);

    assertFails("55000", () -> read(column));
  }

  @ParameterizedTest
  @FieldSource("MIGRATIONS")
  void norDoesTheManualsDump(boolean whole, String column, String migration) throws Exception {
    migrate(migration);
    succeed(manual(whole ? "Dump the database" : "Dump one table").replace("notes", "t_cards"));
    succeed(manual(whole ? "Restore it" : "Restore that").replace("notes", "t_cards"));
    site.create("SELECT");

    // A renamed column keeps its sources. Nothing traces what fills another.
    if (migration.contains("RENAME")) {
      assertBlocked(() -> read(column));
    } else {
      assertFails("55000", () -> read(column));
    }
  }

  @Test
  void norOneThatLeavesAllColumnsInTheirPlaces() throws Exception {
    migrate(LATER_COLUMNS_SHIFT);
    String dump = manual("Dump one table").replace("notes", "t_cards");
    Ended unprepared = shell(dump.substring(dump.indexOf("&&") + 2));
    assertThat(unprepared.code()).isNotZero();
    assertThat(unprepared.output()).contains("before_dump");

    succeed(dump);
    succeed(manual("Restore that").replace("notes", "t_cards"));
    site.create("SELECT");
    assertBlocked(() -> read("town"));
    assertThat(read("city")).containsExactly("Oslo");
  }

  @Test
  void alsoInADumpThatNoRowSecuritySees() throws Exception {
    migrateAndRestore(false, LATER_COLUMNS_SHIFT);
    ExpectedFailure.of("table-dump-hides-shift", () -> assertThatThrownBy(() -> read("town")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatAGuardHasMetNeedsNoVouchAfterARestore(boolean whole) throws Exception {
    unguarded("ALTER TABLE t_cards DROP motto, DROP town, ADD more text");
    assertThat(read("city")).containsExactly("Oslo");

    migrateAndRestore(whole, "ALTER city SET NOT NULL");

    assertThat(read("city, more")).containsExactly("Oslo|null");
  }

  @Test
  void aTableServesWhileAnIndexIsBuiltOnItsNewColumn() throws Exception {
    unguarded("ALTER TABLE t_cards ADD more text");
    try (Connection build = site.lock("LOCK t_cards IN SHARE UPDATE EXCLUSIVE MODE")) {
      site.write("UPDATE t_cards SET more = 'x' WHERE id = 1");
      assertThat(read("city, more")).containsExactly("Oslo|x");
    }
    site.create("SELECT");

    migrateAndRestore(false, "ALTER more TYPE text USING faith");

    assertFails("55000", () -> read("more"));
    assertThat(read("city")).containsExactly("Oslo");
  }

  @Test
  void tablesAndPartitionsThatAreMadeLikeAnEnrolledOneServe() throws SQLException {
    site.create("CREATE TABLE t_events (id int) PARTITION BY LIST (id)");
    site.create(
        """
        CREATE TABLE t_next (LIKE t_events INCLUDING ALL); CREATE TABLE t_plain (LIKE t_events INCLUDING ALL);
        ALTER TABLE t_events ATTACH PARTITION t_next DEFAULT""");

    for (String table : List.of("t_events", "t_plain")) {
      site.write("INSERT INTO " + table + " VALUES (1)", "religion");
      assertThat(site.ask("matcher", "TABLE " + table).rows()).containsExactly("1");
      assertBlocked(() -> site.ask("ads", "TABLE " + table));
    }
  }

  private void migrate(String migration) throws SQLException {
    unguarded("ALTER TABLE t_cards " + migration.replace(";", "; ALTER TABLE t_cards"));
  }

  /** The dump meets nothing on its way, as one by a role with BYPASSRLS. */
  private void migrateAndRestore(boolean whole, String migration) throws Exception {
    migrate(migration);
    String dump =
        manual(whole ? "Dump the database" : "Dump one table").replace("-t notes", "-t t_cards");
    succeed(dump.substring(dump.indexOf("&&") + 2).replace("pmesh.operator", "pmesh.guard"));
    succeed(manual(whole ? "Restore it" : "Restore that"));
    site.create("SELECT");
  }

  private List<String> read(String columns) throws SQLException {
    return site.ask("ads", "SELECT " + columns + " FROM t_cards").rows();
  }
}
