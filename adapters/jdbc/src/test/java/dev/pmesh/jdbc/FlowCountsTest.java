package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.internal.link.Traces;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the privacy team is told of statements. */
class FlowCountsTest extends OnDatabase {
  @Test
  void copiesWithinTheDatabaseAreCountedFromTableToTable() throws SQLException {
    site.create("CREATE TABLE t_filled (id bigint PRIMARY KEY, body text)");
    site.write("INSERT INTO notes (id, body) VALUES (1, 'plain')");
    site.write("INSERT INTO t_filled SELECT id, faith FROM members");
    site.write("UPDATE notes SET body = m.faith FROM members m WHERE m.id = notes.id");
    site.write("CREATE TABLE t_made AS SELECT faith FROM members");
    assertBlocked(() -> site.write("INSERT INTO ads_picks SELECT id, faith FROM members"));

    assertThat(counted(Outcome.ALLOWED))
        .filteredOn(flow -> flow.source().equals("members"))
        .allMatch(flow -> flow.label().covers(site.mesh.label("religion")))
        .allMatch(flow -> flow.through().contains("members.faith"))
        .extracting(FlowCount::destination)
        .containsOnly("app", "t_filled", "notes", "t_made");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes (id) SELECT id FROM members",
        "CREATE TABLE t_made AS SELECT id FROM members"
      })
  void copyCountsAsOneReadOfItsSource(String copy) throws SQLException {
    site.write(copy);

    assertThat(counted(Outcome.ALLOWED))
        .filteredOn(flow -> flow.source().equals("members") && flow.destination().equals("app"))
        .extracting(FlowCount::count)
        .containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfThatSourcesLabelRisesMeanwhile(boolean inTransaction) throws Exception {
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<?> copy =
        site.frozenAt(
            text -> text.matches("(?is).*insert into.*notes.*members.*"),
            thaw,
            () -> {
              site.connection("app").setAutoCommit(!inTransaction);
              site.write("INSERT INTO notes (id) SELECT id FROM members WHERE id = 1");
              return inTransaction ? site.write("COMMIT") : null;
            });
    try (Scope zone = site.enter("matcher", "clicks")) {
      Site.run(site.connection("matcher"), "UPDATE members SET city = 'Bergen' WHERE id = 1");
    } finally {
      thaw.complete(true);
    }
    copy.get();
    assertThat(site.labelOf("notes", 1)).contains("clicks");

    long reads =
        counted(Outcome.ALLOWED).stream()
            .filter(flow -> flow.source().equals("members") && flow.destination().equals("app"))
            .mapToLong(FlowCount::count)
            .sum();
    assertThat(reads).isEqualTo(1);
  }

  @Test
  void writeToATableWithPurposesCountsOnce() throws SQLException {
    site.write("INSERT INTO ads_picks VALUES (1, 'a')");

    assertThat(counted(Outcome.ALLOWED))
        .filteredOn(flow -> flow.destination().equals("ads_picks"))
        .extracting(FlowCount::count)
        .containsExactly(1L);
  }

  @Test
  void joinIsCountedFromEachTableWithItsOwnLabel() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'plain')", "clicks");
    site.ask("app", "SELECT faith, body FROM members JOIN notes USING (id)");

    assertThat(counted(Outcome.ALLOWED))
        .filteredOn(flow -> flow.destination().equals("app") && !flow.source().equals("job"))
        .map(flow -> flow.through() + " " + site.mesh.policy().describe(flow.label()))
        .containsOnly(
            "[members.faith, members.id] profile, religion", "[notes.body, notes.id] clicks");
    assertThat(counted(Outcome.DERIVED))
        .extracting(FlowCount::label)
        .contains(site.mesh.label("clicks", "profile", "religion"));
  }

  @Test
  void readNamesItsViewsAndFormerNamesButNoOtherColumn() throws SQLException {
    site.admin("ALTER TABLE notes RENAME TO t_notes; CREATE VIEW v AS SELECT body FROM t_notes");
    site.ask("app", "SELECT body FROM v");

    assertThat(counted(Outcome.ALLOWED))
        .filteredOn(flow -> flow.source().equals("t_notes"))
        .flatExtracting(FlowCount::through)
        .containsOnly("notes", "notes.body", "t_notes.body", "v", "v.body");
  }

  @Test
  void viewIsInTheRegistryOnceItCanBeRead() throws SQLException {
    site.admin("CREATE VIEW v AS SELECT body FROM notes");
    site.ask("app", "SELECT body FROM v");

    assertThat(site.mesh.enforcer("app").gate().registry().labels(Traces.PREFIX))
        .containsOnlyKeys(Traces.view("v"));
  }

  @Test
  void onlyColumnsThatNeedNoSourceAreListed() throws SQLException {
    site.admin("ALTER TABLE notes ADD later text");
    site.ask("app", "SELECT id FROM notes");

    assertThat(counted(Outcome.LISTED))
        .flatExtracting(FlowCount::through)
        .containsOnly("notes.id", "notes.body", "notes.n");
  }

  @Test
  void renamedColumnIsTiedToItsOldNameBeforeItCanBeRead() throws SQLException {
    site.admin("ALTER TABLE notes RENAME body TO creed");
    site.ask("app", "SELECT id FROM notes");

    assertThat(counted(Outcome.RENAMED))
        .map(flow -> flow.source() + " " + flow.through())
        .containsExactly("notes.creed [notes.body]");
  }

  @Test
  void readOfAGeneratedColumnNamesWhatItIsMadeFrom() throws SQLException {
    site.create(
        "CREATE TABLE t_g (id int PRIMARY KEY, a int, g int GENERATED ALWAYS AS (a + 1) STORED)");
    site.ask("app", "SELECT g FROM t_g");

    assertThat(counted(Outcome.ALLOWED))
        .flatExtracting(FlowCount::through)
        .contains("t_g.a", "t_g.g");
  }

  @Test
  void writeToATableNamedLikeAServiceIsCounted() throws SQLException {
    site.create("CREATE TABLE ads (id int PRIMARY KEY)");
    site.write("INSERT INTO ads VALUES (1)", "clicks");

    assertThat(counted(Outcome.ALLOWED)).extracting(FlowCount::destination).contains("ads");
    assertThat(counted(Outcome.LISTED)).extracting(FlowCount::destination).contains("ads");
  }

  private List<FlowCount> counted(Outcome outcome) {
    site.mesh.enforcer("app").close();
    return site.mesh.tallies().stream()
        .flatMap(tally -> tally.flows().stream())
        .filter(flow -> flow.outcome() == outcome)
        .toList();
  }

  @Test
  void aBlockedJoinSaysWhichTableBroughtWhat() throws SQLException {
    site.mesh.apply(Site.POLICY + "  notes: [no_ads]\n");
    assertBlocked(() -> site.ask("ads", "SELECT faith, body FROM members JOIN notes USING (id)"));
    assertBlocked(
        () -> site.write("INSERT INTO ads_picks SELECT id, faith FROM members", "clicks"));

    assertThat(site.mesh.audit())
        .map(block -> block.trail().stream().map(this::describe).toList())
        .containsExactly(
            List.of("members: profile, religion", "notes: no_ads"),
            List.of(
                "job: clicks",
                "members: clicks, profile, religion",
                "ads_picks: clicks, profile, religion"));
  }

  private String describe(AuditEvent.Entry entry) {
    return entry.origin() + ": " + site.mesh.policy().describe(entry.label());
  }

  @Test
  void blocksForWantOfASourceOrADeclassifierAreCountedAndTriedInShadow() throws SQLException {
    site.create("CREATE TABLE t_old (id int PRIMARY KEY); INSERT INTO t_old VALUES (1)");
    Enforcer ads = site.mesh.enforcer("ads");
    Enforcer matcher = site.mesh.enforcer("matcher");
    site.mesh.shadow(
        Site.POLICY.replace("by: [app]", "by: [app, matcher]")
            + "  t_old: []\n  page: []\n  prayer: [religion]\n");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM t_old"));
    assertBlocked(() -> ads.enter("page"));
    assertBlocked(() -> ads.enter("prayer"));
    assertThat(ads.gate().reject("page", "ads", "damaged label", "").await()).isNotNull();
    try (Scope request = site.enter("matcher", "religion")) {
      assertBlocked(() -> matcher.declassify("not_religion", () -> "quaker"));
    }
    ads.close();
    matcher.close();

    assertThat(site.mesh.tallies())
        .flatMap(Tally::flows)
        .filteredOn(flow -> flow.outcome().shown() == Outcome.BLOCKED)
        .extracting(FlowCount::source)
        .containsExactlyInAnyOrder("t_old", "page", "page", "prayer", "matcher");
    assertThat(counted(Outcome.SHADOW_ALLOWED))
        .extracting(FlowCount::source)
        .containsExactlyInAnyOrder("t_old", "page", "matcher");
  }

  @Test
  void aStatementBreaksInShadowIfItsFunctionIsNoLongerPure() throws SQLException {
    for (String name : List.of("slug", "kept")) {
      site.admin(
          "CREATE FUNCTION %s(text) RETURNS text LANGUAGE sql IMMUTABLE RETURN $1".formatted(name));
    }
    site.mesh.apply(Site.POLICY + "pure_functions: [slug, kept]\n");
    site.ask("app", "SELECT kept(body) FROM notes");
    site.mesh.shadow(Site.POLICY + "pure_functions: [kept]\n");
    site.ask("app", "SELECT slug(body) FROM notes");
    site.ask("app", "SELECT slug(body) FROM notes");
    site.ask("app", "SELECT kept(faith) FROM members");

    List<FlowCount> broken = counted(Outcome.SHADOW_BLOCKED);
    assertThat(broken).extracting(FlowCount::destination).containsOnly("notes");
    assertThat(broken.stream().mapToLong(FlowCount::count).sum()).isEqualTo(2);
  }

  @Test
  void aBlockIsFoundByEachForbiddenTableThatItRead() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'sikh')", "religion");
    assertBlocked(() -> site.ask("ads", "SELECT faith, body FROM members JOIN notes USING (id)"));
    assertThat(site.mesh.audit())
        .singleElement()
        .matches(
            block -> block.isFrom("members") && block.isFrom("notes") && !block.isFrom("note"));
  }

  @Test
  void rowsThatAShadowWouldNoLongerLeaveOutAreCounted() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'sikh')", "religion");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    site.mesh.shadow(Site.POLICY.replace("service, purposes: [ads]", "service, carrier: true"));
    assertThat(site.ask("ads", "SELECT body FROM notes").rows()).isEmpty();
    site.mesh.enforcer("ads").close();
    List<FlowCount> opened = counted(Outcome.SHADOW_ALLOWED);
    assertThat(opened).extracting(FlowCount::destination).containsExactly("ads");
  }

  @Test
  void inputThatIsLaterStoredUnderASourceHasItsLabelFromTheStart() throws SQLException {
    var app = site.connection("app");
    try (var zone = site.enter("app")) {
      List<String> whenSentOn = site.zoneLabel();
      Site.run(app, "UPDATE members SET faith = ? WHERE id = 1", "sikh");
      assertThat(site.zoneLabel()).contains("religion");
      ExpectedFailure.of(
          "input-public-until-written", () -> assertThat(whenSentOn).contains("religion"));
    }
  }
}
