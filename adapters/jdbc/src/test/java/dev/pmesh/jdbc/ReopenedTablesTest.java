package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A base backup from when tables were open to clients with no guard. */
class ReopenedTablesTest extends Recovery {
  private static final String READ_ID = "SELECT id FROM notes WHERE id = 1";
  private static final String RULES =
      "consent: {ads: opt_out}\nsubjects: {members: id}\n" + Site.POLICY + "  notes: []\n";

  @BeforeEach
  void backUpOpenTables() throws SQLException {
    start(false);
    site.admin("GRANT SELECT ON members, notes TO \"service:matcher\"");
    open("members", "notes");
    site.write("INSERT INTO notes (id) VALUES (4)");
    a.backup(backup);
  }

  @Test
  void oneThatWasClosedSinceIsClosedBeforeAnyGuardWrites() throws SQLException {
    open("members");
    site.write(RAISE, "religion");
    restore();

    site.write(RAISE, "religion");
    OnDatabase.assertFails("42501", () -> unguarded("SELECT body FROM notes"));
    assertThat(unguarded("SELECT id FROM members")).contains("1");
  }

  @Test
  void soIsOneThatHasAnErasedMemberAgain() throws SQLException {
    site.mesh.erase("1");
    try (Connection operator = site.operator()) {
      Erasure erasure = new Erasure(operator, site.mesh.enforcer("app").gate().policy());
      erasure.erase("1", "ops", record -> {});
    }
    restore();

    assertThat(site.ask("app", READ_ID).rows()).containsExactly("1");
    OnDatabase.assertFails("42501", () -> unguarded("SELECT id FROM members"));
    assertThat(unguarded(READ_ID)).containsExactly("1");
  }

  private void restore() throws SQLException {
    site.source("app").renewRestoreToken();
    onA.kill();
    a.restore(backup);
    server.start(a);
    site.reconnect();
  }

  private void open(String... tables) throws SQLException {
    StringBuilder sinks = new StringBuilder();
    for (String table : tables) {
      sinks.append(
          "  'unguarded:pmesh.%s': {kind: sink, purposes: [matchmaking]}\n".formatted(table));
    }
    site.mesh.apply(
        RULES
            .replace("sources:", sinks + "sources:")
            .replace("{kind: table, carrier: true}", "{kind: table, purposes: [matchmaking]}"));
    try (Connection operator = site.operator()) {
      Enrolment.followSinks(operator, site.mesh.registry(), site.mesh.policy(), true);
    }
  }

  private List<String> unguarded(String sql) throws SQLException {
    try (Connection old = site.plain(Role.SERVICE, "matcher").getConnection()) {
      return Queries.run(old, sql);
    }
  }
}
