package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each entry of a batch has the members of the zone that added it, and not those of the others. */
class BatchMembersTest extends OnDatabase {
  private static final String POLICY =
      "consent: {ads: opt_out}\nsubjects: {notes: id, t_photos: owner, ads_picks: id}\n"
          + Site.POLICY;
  private static final String UPSERT =
      "INSERT INTO notes (body, id) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET body = excluded.body";
  private static final Map<String, String> WRITES =
      Map.of(
          "upsert",
          UPSERT,
          "update",
          "UPDATE notes SET body = ? WHERE id = ?",
          "upsert by another key",
          "INSERT INTO t_photos (body, id, owner) VALUES ($1, $2, $2) ON CONFLICT (id) DO UPDATE SET body = excluded.body",
          "update by another key",
          "UPDATE t_photos SET body = ? WHERE id = ?");

  private Enforcer app;

  /** Data of one member, for the row with a key. */
  private record Event(long member, long key) {}

  @BeforeEach
  void fill() throws SQLException {
    site.create("CREATE TABLE t_photos (id bigint PRIMARY KEY, owner bigint, body text)");
    site.mesh.apply(POLICY);
    site.write("INSERT INTO notes (id) SELECT generate_series(1, 12)");
    site.write("INSERT INTO t_photos SELECT n, n FROM generate_series(1, 12) n");
    app = site.mesh.enforcer("app");
  }

  @ParameterizedTest
  @CsvSource({
    "upsert, true, 12",
    "upsert, false, 12",
    "upsert, false, 3",
    "update, true, 12",
    "update, false, 3",
    "upsert by another key, true, 12",
    "update by another key, true, 12",
    "update by another key, false, 12",
    "update by another key, false, 3"
  })
  void onlyTheRowThatGetsAnothersDataIsClosed(String write, boolean autoCommit, int size)
      throws SQLException {
    String sql = WRITES.get(write);
    String table = sql.contains("notes") ? "notes" : "t_photos";
    List<Event> events =
        IntStream.rangeClosed(1, size).mapToObj(n -> new Event(n == 2 ? 1 : n, n)).toList();
    site.connection("app").setAutoCommit(autoCommit);
    try (Scope zone = site.enter("app", "clicks")) {
      assertThat(batch(sql, events)).hasSize(size).containsOnly(1);
      site.connection("app").setAutoCommit(true);
    }
    site.mesh.withdraw(1, "ads");

    assertThat(
            site.ask("ads", "SELECT body FROM " + table + " WHERE body <> '' ORDER BY id").rows())
        .isEqualTo(IntStream.rangeClosed(3, size).mapToObj(n -> "of " + n).toList());
    String ofOwner = table.equals("notes") ? "" : " AND owner = 2";
    assertBlocked(() -> site.ask("ads", "SELECT body FROM " + table + " WHERE id = 2" + ofOwner));
    assertThat(site.ask("matcher", "SELECT body FROM " + table + " WHERE id = 2").rows())
        .containsExactly("of 1");
  }

  @Test
  void anUpsertThatMeetsAnothersRowClosesThatAlone() throws SQLException {
    site.write("INSERT INTO t_photos VALUES (20, 3)");
    try (Scope zone = site.enter("app", "clicks")) {
      batch(WRITES.get("upsert by another key"), List.of(new Event(20, 20), new Event(4, 4)));
    }
    site.mesh.withdraw(20, "ads");
    assertThat(site.ask("ads", "SELECT body FROM t_photos WHERE body <> ''").rows())
        .containsExactly("of 4");
  }

  @Test
  void entriesOfManyMembersAreOneStatement() throws SQLException {
    int fewest = Integer.MAX_VALUE;
    for (int run = 0; run < 3; run++) {
      try (Scope zone = site.enter("app", "clicks");
          Traffic traffic = new Traffic()) {
        batch(UPSERT, IntStream.range(0, 100).mapToObj(n -> new Event(n + n / 99, n)).toList());
        fewest = Math.min(fewest, traffic.statements());
      }
    }
    assertThat(fewest).isEqualTo(1);
    site.mesh.withdraw(100, "ads");
    assertThat(site.ask("ads", "SELECT count(*) FROM notes").rows()).containsExactly("99");
  }

  @Test
  void whatTheRunningZoneHasReadOrAnEntryLeftSetGoesIntoTheRows() throws SQLException {
    try (Scope zone = site.enter("app");
        PreparedStatement write = site.connection("app").prepareStatement(UPSERT)) {
      add(write, new Event(1, 1));
      var unused =
          app.subZone(
              () -> {
                write.setLong(2, 2);
                write.addBatch();
                return true;
              });
      add(write, new Event(3, 3));
      write.executeBatch();

      add(write, new Event(4, 4));
      zone.zone().join(app.consent().of(5), "a read");
      write.executeBatch();
    }
    site.mesh.withdraw(1, "ads");
    site.mesh.withdraw(5, "ads");
    assertThat(site.ask("ads", "SELECT body FROM notes WHERE body <> ''").rows())
        .containsExactly("of 3");
  }

  @Test
  void theCountsGiveNoMembersValuesButAnErrorDoes() throws SQLException {
    List<Event> events = List.of(new Event(21, 21), new Event(22, 22));
    String insert = "INSERT INTO notes (body, id) VALUES (?, ?)";
    try (Scope zone = site.enter("app")) {
      batch(insert, events);
      Site.run(site.connection("app"), UPSERT, "after the counts", 3);
    }
    try (Scope zone = site.enter("app")) {
      assertFails("23505", () -> batch(insert, events));
      Site.run(site.connection("app"), UPSERT, "after the error", 4);
    }
    site.mesh.withdraw(21, "ads");
    assertThat(site.ask("ads", "SELECT body FROM notes WHERE body LIKE 'after%'").rows())
        .containsExactly("after the counts");
  }

  @Test
  void aTableThatNeedsConsentTakesOnlyABatchOfConsentingMembersOwnRows() throws SQLException {
    String insert = "INSERT INTO ads_picks (body, id) VALUES (?, ?)";
    site.mesh.withdraw(5, "ads");
    for (Event forbidden : List.of(new Event(5, 5), new Event(3, 4))) {
      try (Scope zone = site.enter("app")) {
        assertBlocked(() -> batch(insert, List.of(new Event(1, 1), forbidden)));
      }
    }
    try (Scope zone = site.enter("app")) {
      batch(insert, List.of(new Event(1, 1), new Event(2, 2)));
    }
    assertThat(site.admin("SELECT id FROM ads_picks ORDER BY 1")).containsExactly("1", "2");
  }

  private int[] batch(String sql, List<Event> events) throws SQLException {
    try (PreparedStatement write = site.connection("app").prepareStatement(sql)) {
      for (Event event : events) {
        add(write, event);
      }
      return write.executeBatch();
    }
  }

  private void add(PreparedStatement write, Event event) throws SQLException {
    var unused =
        app.subZone(
            () -> {
              Zone.current().join(app.consent().of(event.member), "her event");
              write.setString(1, "of " + event.member);
              write.setLong(2, event.key);
              write.addBatch();
              return true;
            });
  }
}
