package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Ids;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Subjects;
import dev.pmesh.protocol.audit.AuditEvent;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a zone has read of members 1 to 3,100, while they withdraw. */
class ManyMembersRowsTest extends OnDatabase {
  private static final String POLICY =
      "consent: {ads: opt_out}\nsubjects: {members: id}\n" + Site.POLICY;

  @BeforeEach
  void fill() throws SQLException {
    site.admin("INSERT INTO members (id, name) SELECT n, n FROM generate_series(4, 3100) n");
    site.mesh.apply(POLICY);
  }

  private boolean reachesAds(String service) {
    Gate gate = site.mesh.enforcer(service).gate();
    return gate.trySend(gate.zone(), gate.target("ads")) == null;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9, 3000})
  void whatWasReadGoesOnUntilOneOfItsOwnMembersWithdraws(int members) throws SQLException {
    String listed =
        IntStream.rangeClosed(1, members)
            .mapToObj(String::valueOf)
            .collect(Collectors.joining(","));
    int stranger = 3001;
    for (String service : List.of("ads", "app")) {
      Connection connection = site.connection(service);
      for (String query :
          List.of(
              "SELECT name FROM members WHERE id <= " + members,
              "SELECT DISTINCT ON (id) name FROM members WHERE id IN (" + listed + ")")) {
        site.mesh.grant(1, "ads");
        try (Scope zone = site.enter(service)) {
          assertThat(Site.run(connection, query)).hasSize(members);
          site.mesh.withdraw(stranger++, "ads");
          assertThat(reachesAds(service)).as("%s: %.40s", service, query).isTrue();
          site.mesh.withdraw(1, "ads");
          assertThat(reachesAds(service)).isFalse();
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 3000})
  void anExportWithAZoneForEachRowOutlastsThoseWhomItHasSent(int members) throws SQLException {
    Enforcer ads = site.mesh.enforcer("ads");
    Connection connection = site.connection("ads");
    List<Integer> sent = new ArrayList<>();
    try (Scope zone = site.enter("ads");
        Statement export = connection.createStatement()) {
      ResultSet rows =
          export.executeQuery("SELECT id FROM members WHERE id <= " + members + " ORDER BY id");
      while (rows.next()) {
        var unused =
            ads.subZone(
                () -> {
                  int id = rows.getInt(1);
                  if (id == 4) {
                    List.of(3, 4, 5).forEach(member -> site.mesh.withdraw(member, "ads"));
                  }
                  return reachesAds("ads") && sent.add(id);
                });
      }
      assertThat(reachesAds("ads")).as("their number is an aggregate").isEqualTo(members > 8);
      assertThat(sent).hasSize(members - 2).startsWith(1, 2, 3, 6);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"opt_out", "opt_in"})
  void aCopyLeavesOutThousandsWhoDoNotConsent(String usual) throws SQLException {
    boolean optIn = usual.equals("opt_in");
    site.mesh.apply(POLICY.replace("opt_out}", usual + "}"));
    Choice.Action action = optIn ? Choice.Action.GRANT : Choice.Action.WITHDRAW;
    site.mesh
        .chooseAsync(
            IntStream.rangeClosed(1, 3000).mapToObj(id -> new Choice(id, action, "ads")).toList())
        .join();
    site.write("CREATE TABLE ads_copy AS SELECT id, name FROM members");
    site.write("INSERT INTO ads_picks SELECT id, name FROM members");
    for (String copy : List.of("ads_copy", "ads_picks")) {
      assertThat(site.admin("SELECT count(*) FROM " + copy))
          .containsExactly(optIn ? "3000" : "100");
    }
  }

  @Test
  void aServiceThatOnlyObservesLosesNoRowAndIsRecorded() throws SQLException {
    site.mesh.apply(
        POLICY.replace("service, purposes: [ads]", "service, purposes: [ads], observe: true"));
    String count = "SELECT count(*) FROM members";
    assertThat(site.ask("ads", count).rows()).containsExactly("3100");
    assertThat(site.mesh.audit()).noneMatch(event -> event.kind() == AuditEvent.Kind.OBSERVED);

    Connection connection = site.connection("ads");
    try (Scope zone = site.enter("ads");
        Statement export = connection.createStatement()) {
      ResultSet rows = export.executeQuery("SELECT name FROM members");
      site.mesh.withdraw(2, "ads");
      assertThat(Site.rows(rows)).hasSize(3100);
    }
    assertThat(site.mesh.audit())
        .anyMatch(
            event ->
                event.kind() == AuditEvent.Kind.OBSERVED && event.rule().equals("consent/ads"));
    assertThat(site.ask("ads", count).rows()).containsExactly("3100");
    assertThat(site.ask("ads", "SELECT name FROM members").rows()).hasSize(3100);
  }

  @Test
  void javaAndSqlGiveAPaddedIdOneKeyAtEveryWidth() throws SQLException {
    for (String number : List.of("42", "123456789012345", "1234567890123456789")) {
      List<String> ids =
          IntStream.range(0, 40)
              .mapToObj(zeros -> "0".repeat(zeros) + number)
              .flatMap(id -> Stream.of(id, "+" + id, id + ".0"))
              .toList();
      assertThat(
              site.admin(
                  "SELECT pmesh.exact_member(unnest('{" + String.join(",", ids) + "}'::text[]))"))
          .isEqualTo(
              ids.stream().map(id -> Members.isId(id) ? "" + Members.key(id) : "null").toList());
      assertThat(
              site.admin(
                  "SELECT pmesh.is_sure(unnest('{" + String.join(",", ids) + "}'::text[]))::text"))
          .isEqualTo(ids.stream().map(id -> "" + Ids.SURE.takes(id)).toList());
    }
  }

  @Test
  void aPaddedIdWithNoKeyOfItsOwnNeverFollowsThePlainNumbersChoice() throws SQLException {
    String wide = "0".repeat(34) + "42";
    List<String> hers = List.of("001234567890123456", wide, "0".repeat(30) + "42");
    String uuid = "00000000-0000-0000-0000-000000000043";
    site.create(
        "CREATE TABLE t_texts (id text PRIMARY KEY); INSERT INTO t_texts SELECT unnest('{%s,%s,1234567890123456,007}'::text[])"
            .formatted(String.join(",", hers), uuid));
    site.mesh.apply(
        POLICY.replace("members: id", "members: none, t_texts: id") + "  t_texts: []\n");
    site.mesh.chooseAsync(List.of(Choice.erase(hers.get(0)), Choice.withdraw("42", "ads"))).join();
    site.mesh.chooseAsync(List.of(Choice.grant("1234567890123456", "ads"))).join();
    assertThat(site.mesh.policy().consent().isErased(hers.get(0))).isTrue();
    try (Connection operator = site.operator()) {
      Erasure erasure = new Erasure(operator, site.mesh.enforcer("app").gate().policy());
      assertThat(erasure.repeat("ops", record -> {})).containsEntry("t_texts", 1L);
    }
    site.write("INSERT INTO t_texts VALUES ('0001234567890123456')");
    assertThat(site.ask("ads", "SELECT id FROM t_texts").rows())
        .containsOnly("1234567890123456", "007", uuid);
    assertThat(site.ask("ads", "SELECT id FROM t_texts WHERE id = ?", wide).rows()).isEmpty();
    assertThat(site.mesh.policy().consent().of(wide)).isEqualTo(Subjects.UNKNOWN);
    assertThatThrownBy(() -> Choice.withdraw(wide, "ads")).hasMessageContaining("write it plainly");
  }

  @Test
  void anOpenResultTellsAPaddedIdFromItsNumberOnceGrantsCount() throws SQLException {
    site.create(
        "CREATE TABLE t_texts (id text PRIMARY KEY); INSERT INTO t_texts VALUES ('007'), ('7'), ('08')");
    String policy = POLICY.replace("members: id", "t_texts: id") + "  t_texts: []\n";
    site.mesh.apply(policy);
    site.mesh
        .chooseAsync(
            IntStream.range(8, 3000).mapToObj(id -> Choice.withdraw("" + id, "ads")).toList())
        .join();
    site.mesh.grant(7, "ads");
    assertThat(site.ask("ads", "SELECT id FROM t_texts ORDER BY id LIMIT 2").rows())
        .containsExactly("007", "7");
    Connection connection = site.connection("ads");
    try (Scope zone = site.enter("ads");
        Statement export = connection.createStatement()) {
      ResultSet rows = export.executeQuery("SELECT id FROM t_texts");
      site.mesh.apply(policy.replace("opt_out}", "opt_in}"));
      assertThat(Site.rows(rows)).containsExactly("7");
    }
  }

  @Test
  void anErasedMembersRowCannotBeInsertedUntilSheGrants() throws SQLException {
    String upsert =
        "INSERT INTO members (id, name) VALUES (?, 'Di') ON CONFLICT (id) DO UPDATE SET name = 'Di'";
    site.mesh.erase(4000);
    try (Connection operator = site.operator()) {
      new Erasure(operator, site.mesh.enforcer("app").gate().policy()).repeat("ops", record -> {});
    }
    Connection connection = site.connection("app");
    try (Scope zone = site.enter("app");
        PreparedStatement batch =
            connection.prepareStatement("INSERT INTO members (id, name) VALUES (?, 'Di')")) {
      assertThat(Site.run(connection, upsert, 4001)).containsExactly("1");
      assertBlocked(() -> Site.run(connection, upsert, 4000));
      for (int id : List.of(4002, 4000)) {
        batch.setLong(1, id);
        batch.addBatch();
      }
      assertBlocked(batch::executeBatch);
      assertThat(Site.run(connection, "SELECT id FROM members WHERE id >= 4000"))
          .containsExactly("4001");
      site.mesh.grant(4000, "ads");
      assertThat(Site.run(connection, upsert, 4000)).containsExactly("1");
    }
  }

  @Test
  void aTableWhoseEntryGivesNoMembersColumnHasUnknownMembers() throws SQLException {
    site.create(
        """
        CREATE TABLE t_swipes (member_id bigint, amount numeric);
        INSERT INTO t_swipes VALUES (1, 1), (2, 2);
        CREATE VIEW t_seen AS SELECT member_id FROM t_swipes""");
    site.mesh.withdraw(1, "ads");
    String ids = "SELECT member_id FROM t_seen";
    for (String entry :
        List.of(
            "t_swipes: member", "t_swipes: amount", "t_seen: member_id", "t_swipes: member_id")) {
      site.mesh.apply(POLICY.replace("members: id", entry) + "  t_swipes: []\n");
      assertThat(site.ask("matcher", ids).rows()).hasSize(2);
      if (!entry.equals("t_swipes: member_id")) {
        assertBlocked(() -> site.ask("ads", ids));
      }
    }
    assertThat(site.ask("ads", ids).rows()).containsExactly("2");
  }
}
