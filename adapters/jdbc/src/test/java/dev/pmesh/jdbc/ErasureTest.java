package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.AuditEvent;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure leaves none of member 2's rows in what the policy lists, or fails and says where. */
class ErasureTest extends OnOwnDatabase {
  private static final String POLICY =
      "consent: {ads: opt_out}\nsubjects: {members: id, 't_hers*': id}\n"
          + Site.POLICY
          + "  t_hers: []\n";

  private static final String HERS = "CREATE TABLE t_hers (id, body) AS VALUES (1, 'a'), (2, 'b');";

  private static final String IN_PARTS =
      """
      CREATE TABLE t_hers (id int, body text) PARTITION BY LIST (body);
      CREATE TABLE t_new PARTITION OF t_hers FOR VALUES IN ('a');
      CREATE TABLE t_old PARTITION OF t_hers DEFAULT; INSERT INTO t_hers VALUES (1, 'a'), (2, 'b');""";

  @ParameterizedTest
  @ValueSource(strings = {"", ", FORCE ROW LEVEL SECURITY"})
  void rowSecurityHidesNoneOfHerRows(String forced) throws SQLException {
    create(
        HERS
            + "CREATE POLICY own ON t_hers USING (false); ALTER TABLE t_hers ENABLE ROW LEVEL SECURITY"
            + forced);

    assertThat(erase("2")).isEqualTo(Map.of("members", 1L, "t_hers", 1L));

    assertThat(asSuperuser("SELECT id FROM t_hers")).containsExactly("1");
    assertFails("42501", () -> unguarded("TABLE t_hers"));
  }

  @Test
  void theCopiesThatItsOwnTriggersMakeGoToo() throws SQLException {
    create(
        HERS
            + """
            CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS
              'BEGIN INSERT INTO t_hers (id, body) VALUES (OLD.id, OLD.city); RETURN OLD; END';
            CREATE TRIGGER keep AFTER DELETE ON members FOR EACH ROW EXECUTE FUNCTION keep()""");
    assertThat(site.ask("matcher", "TABLE t_hers").rows()).hasSize(2);

    assertThat(erase("2")).isEqualTo(Map.of("members", 1L, "t_hers", 2L));

    assertThat(site.ask("matcher", "SELECT id FROM t_hers").rows()).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        CREATE FUNCTION soft() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER soft BEFORE DELETE ON t_hers FOR EACH ROW EXECUTE FUNCTION soft() -- t_hers""",
        "CREATE RULE soft AS ON DELETE TO t_hers DO INSTEAD NOTHING -- t_hers",
        "CREATE TABLE t_hers_too AS SELECT 2 AS id -- t_hers_too",
        "CREATE TABLE t_hers_total (n int); SELECT pmesh.enrol('t_hers_total') -- t_hers_total",
        "ALTER TABLE t_hers DETACH PARTITION t_old -- t_old"
      })
  void aTableThatKeepsHerRowsIsNamedAndStopsNoOther(String obstacle) throws SQLException {
    site.create(IN_PARTS);
    site.mesh.apply(POLICY);
    unguarded(obstacle);

    assertThatThrownBy(() -> erase("2"))
        .hasMessageStartingWith(obstacle.replaceAll("(?s).*-- ", "") + " ");

    assertThat(site.ask("matcher", "SELECT id FROM members").rows()).containsOnly("1", "3");
  }

  /** Each table's partner lies in another transaction's share. */
  @Test
  void manyMembersGoFromMoreTablesThanATransactionLocks() throws SQLException {
    int last = ErasureGroups.TABLES_AT_ONCE + 10;
    StringBuilder tables = new StringBuilder(HERS);
    for (int i = 0; i <= last; i++) {
      String refers = i == last ? " REFERENCES t_hers_1" : "";
      tables.append(
          "CREATE TABLE t_hers_%d (id int PRIMARY KEY%s); INSERT INTO t_hers_%1$d VALUES (1), (2), (3);"
              .formatted(i, refers));
    }
    create(
        tables
            + """
            CREATE TABLE t_hers_texts (id) AS VALUES ('1'), ('2'), ('3'), ('03');
            CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS
              'BEGIN INSERT INTO t_hers (id, body) VALUES (OLD.id, ''copy''); RETURN OLD; END';
            CREATE TRIGGER keep AFTER DELETE ON t_hers_%d FOR EACH ROW EXECUTE FUNCTION keep()"""
                .formatted(last - 1));
    List.of("2", "3").forEach(site.mesh::erase);
    List<AuditEvent> records = new ArrayList<>();
    List<String> lookalikes = new ArrayList<>();

    Map<String, Long> erased;
    try (Connection operator = site.operator()) {
      erased =
          new Erasure(operator, site.mesh.enforcer("app").gate().policy())
              .erase(List.of("2", "3"), "ops", records::addAll, lookalikes::add);
    }

    assertThat(erased).hasSize(last + 4).containsEntry("t_hers", 3L).containsEntry("t_hers_1", 2L);
    assertThat(records).map(AuditEvent::source).containsAll(erased.keySet());
    assertThat(lookalikes).containsExactly("03");
    assertThat(asSuperuser("SELECT id FROM t_hers UNION SELECT id FROM t_hers_1"))
        .containsExactly("1");
    assertThat(asSuperuser("SELECT id FROM t_hers_texts")).containsOnly("1", "03");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t_bills (payer int REFERENCES t_hers); INSERT INTO t_bills VALUES (2)",
        """
        CREATE TABLE t_bills (payer int REFERENCES t_hers DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO t_bills VALUES (2)""",
        """
        CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN IF OLD.id = 2 THEN RAISE ''unpaid t_bills''; END IF; RETURN OLD; END';
        CREATE TRIGGER hold BEFORE DELETE ON t_hers FOR EACH ROW EXECUTE FUNCTION hold()"""
      })
  void oneMemberWhoseRowsCannotGoHoldsUpNoOther(String obstacle) throws SQLException {
    create(
        "CREATE TABLE t_hers (id int PRIMARY KEY); INSERT INTO t_hers VALUES (1), (2), (3), (4);"
            + obstacle);
    List<String> members = List.of("1", "2", "3");
    members.forEach(site.mesh::erase);

    try (Connection operator = site.operator()) {
      Erasure erasure = new Erasure(operator, site.mesh.enforcer("app").gate().policy());
      assertThatThrownBy(() -> erasure.erase(members, "ops", records -> {}, id -> {}))
          .hasMessageContainingAll("the rows of 2 ", "t_bills")
          .isInstanceOfSatisfying(
              Erasure.IncompleteException.class,
              partly -> assertThat(partly.erased()).isEqualTo(Map.of("members", 2L, "t_hers", 2L)));
    }

    assertThat(asSuperuser("SELECT id FROM t_hers")).containsOnly("2", "4");
    assertThat(asSuperuser("SELECT id FROM members")).containsOnly("2");
  }

  @Test
  void idsOfAllKindsGoInOneBatchUnderEachOfTheirSpellings() throws SQLException {
    String uuid = "0f8fad5b-d9cb-469f-a165-70867728950e";
    String bare = "0F8FAD5BD9CB469FA16570867728950E";
    create(
        """
        CREATE TABLE t_hers (id) AS VALUES ('%1$s'), (upper('%1$s')), ('%2$s'), ('Zoë'), ('zoë'),
          ('o''hara@x.org'), ('-5'), ('007'), ('2'), ('1');
        CREATE TABLE t_hers_fixed AS SELECT id::char(40) FROM t_hers;
        CREATE TABLE t_hers_uuids (id) AS VALUES ('%1$s'::uuid);
        CREATE TABLE t_hers_numbers (id) AS VALUES (-5), (7), (2), (1)"""
            .formatted(uuid, bare));
    List<String> members = List.of(bare, "Zoë", "o'hara@x.org", "-5", "007", "2", "9000000000");
    members.forEach(site.mesh::erase);
    List<String> lookalikes = new ArrayList<>();

    try (Connection operator = site.operator()) {
      new Erasure(operator, site.mesh.enforcer("app").gate().policy())
          .erase(members, "ops", records -> {}, lookalikes::add);
    }

    assertThat(lookalikes).containsExactly("7");
    assertThat(asSuperuser("SELECT id FROM t_hers")).containsOnly("zoë", "1");
    assertThat(asSuperuser("SELECT id::text FROM t_hers_fixed")).containsOnly("zoë", "1");
    assertThat(asSuperuser("SELECT id FROM t_hers_uuids")).isEmpty();
    assertThat(asSuperuser("SELECT id FROM t_hers_numbers")).containsOnly("7", "1");
  }

  @Test
  void aRenamedTableAndColumnStayUnderSubjects() throws SQLException {
    create(HERS);
    site.create("ALTER TABLE t_hers RENAME TO t_likes; ALTER TABLE t_likes RENAME id TO member");
    site.mesh.apply(POLICY + "  t_likes.member: []\n");
    site.mesh.withdraw(2, "ads");

    assertThat(site.ask("ads", "SELECT body FROM t_likes").rows()).containsExactly("a");
    assertThat(erase("2")).containsEntry("t_likes", 1L);
  }

  @Test
  void oneThatHasLostTheColumnCanBeListedAsNobodys() throws SQLException {
    create(HERS);
    site.create("ALTER TABLE t_hers RENAME TO t_totals; ALTER TABLE t_totals DROP id");
    assertFails("55000", () -> erase("2"));

    site.mesh.apply(POLICY.replace("subjects: {", "subjects: {t_totals: none, "));

    assertThat(erase("3")).containsOnlyKeys("members");
  }

  @Test
  void aPartitionThatIsAttachedAgainDoesNotBringHerBack() throws SQLException {
    create(IN_PARTS);
    unguarded("ALTER TABLE t_hers DETACH PARTITION t_old");
    assertFails("55000", () -> erase("2"));
    assertThat(site.ask("matcher", "SELECT id FROM t_hers").rows()).containsExactly("1");

    unguarded("ALTER TABLE t_hers ATTACH PARTITION t_old DEFAULT");

    assertFails("55000", () -> site.ask("matcher", "SELECT id FROM t_hers"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO t_hers (body) VALUES ('%d')", "UPDATE t_hers SET body = '%d'"})
  void aComputedColumnDoesNotBringHerBack(String write) throws SQLException {
    create(
        "CREATE TABLE t_hers (body text, id int GENERATED ALWAYS AS (body::int) STORED); INSERT INTO t_hers VALUES ('1')");
    assertThat(site.ask("matcher", "SELECT id FROM t_hers").rows()).containsExactly("1");
    erase("2");
    site.admin(write.formatted(3));
    assertThat(site.ask("matcher", "SELECT id FROM t_hers").rows()).contains("3");

    site.admin(write.formatted(2));

    assertFails("55000", () -> site.ask("matcher", "SELECT id FROM t_hers"));
  }

  @Test
  void aRowPastTheGuardOfOneWhoHasGrantedSinceClosesNothing() throws SQLException {
    create(HERS);
    assertThat(site.ask("matcher", "TABLE t_hers").rows()).hasSize(2);
    erase("2");
    site.mesh.grant(2, "ads");
    site.admin("INSERT INTO t_hers VALUES (2, 'back')");
    assertThat(site.ask("matcher", "TABLE t_hers").rows()).containsOnly("1|a", "2|back");

    erase("2");
    site.admin("INSERT INTO t_hers VALUES (2, 'late')");
    assertFails("55000", () -> site.ask("matcher", "TABLE t_hers"));
    ExpectedFailure.of(
        "late-row-closes-table",
        () ->
            assertThatCode(() -> site.ask("matcher", "SELECT body FROM t_hers WHERE id = 1"))
                .doesNotThrowAnyException());
  }

  @Test
  void anOldClientsUpdateIsNoRestore() throws SQLException {
    unguarded(
        IN_PARTS
            + """
            CREATE TABLE t_hers_log (LIKE t_hers);
            CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO t_hers_log SELECT OLD.*; RETURN NEW; END';
            CREATE TRIGGER keep BEFORE UPDATE ON t_hers FOR EACH ROW EXECUTE FUNCTION keep()""");
    site.mesh.apply(opening("t_*", POLICY + "  t_hers_log: []\n"));
    enrol();
    site.ask("matcher", "TABLE t_hers UNION TABLE t_hers_log");
    erase("2");

    unguarded("UPDATE t_hers SET body = 'c'");

    assertThat(site.ask("matcher", "TABLE t_hers UNION TABLE t_hers_log").rows())
        .containsOnly("1|a", "1|c");
    unguarded("UPDATE t_hers SET id = 2, body = 'a'");
    assertFails("55000", () -> site.ask("matcher", "TABLE t_hers"));
  }

  @Test
  void theControlPlaneKnowsWhichDatabasesAreDue() throws SQLException {
    create(HERS);
    enrol();
    assertThat(Erasure.databases(site.mesh.registry(), site.mesh.policy()))
        .containsExactly(Qualifier.database(site.database));

    site.mesh.apply(Site.POLICY + "  t_hers: []\n");
    assertThat(Erasure.databases(site.mesh.registry(), site.mesh.policy())).isEmpty();
  }

  private void create(String tables) throws SQLException {
    site.create(tables);
    site.mesh.apply(POLICY);
    assertThat(site.ask("matcher", "SELECT id FROM members").rows()).hasSize(3);
  }
}
