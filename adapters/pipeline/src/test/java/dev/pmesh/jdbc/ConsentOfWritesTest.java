package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.policy.Subjects;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** On whatever path a write goes, a withdrawal keeps the member's data from a table for ads. */
class ConsentOfWritesTest extends OnDatabase {
  private static final String CITY = "SELECT city FROM members WHERE id = ?";
  private static final String PICK =
      "INSERT INTO ads_picks VALUES (?, 'a city') ON CONFLICT (id) DO UPDATE SET body = excluded.body";

  private static final String UNMARKED = "strpos(pmesh_label, '" + StoredLabel.STRANGERS + "') = 0";

  enum Path {
    PIPE,
    ONE_STATEMENT,
    BATCH,
    TRANSACTION;

    CompletionStage<?> write(SqlClient client, long id) {
      return this == PIPE
          ? client.update(PICK, id)
          : client.withConnection(connection -> write(connection, id));
    }

    private int write(Connection connection, long id) throws SQLException {
      connection.setAutoCommit(this != TRANSACTION);
      try (PreparedStatement statement = connection.prepareStatement(PICK)) {
        statement.setLong(1, id);
        if (this == BATCH) {
          statement.addBatch();
        }
        int count = this == BATCH ? statement.executeBatch()[0] : statement.executeUpdate();
        connection.setAutoCommit(true);
        return count;
      }
    }
  }

  @BeforeEach
  void needConsent() {
    site.mesh.apply("consent: {ads: opt_out}\nsubjects: {members: id}\n" + Site.POLICY);
  }

  @ParameterizedTest
  @EnumSource
  void writeAfterAWithdrawalIsBlocked(Path path) throws Exception {
    try (Clients clients = new Clients(site)) {
      for (int warm = 0; warm < 3; warm++) {
        pick(clients, path, 1).get();
      }
      site.mesh.withdraw(2, "ads");

      assertThatThrownBy(pick(clients, path, 2)::get).hasCauseInstanceOf(BlockedException.class);
      pick(clients, path, 3).get();
    }
    assertThat(site.admin("SELECT id FROM ads_picks ORDER BY 1")).containsExactly("1", "3");
  }

  @Test
  void soIsOneThatWasRaisingItsTablesLabelWhenSheWithdrew() throws Exception {
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<?> hers =
        site.frozenAt(text -> text.contains("SELECT pmesh.at(?)"), thaw, () -> pick(2));
    site.mesh.withdraw(2, "ads");
    thaw.complete(true);

    assertThatThrownBy(hers::get).hasCauseInstanceOf(BlockedException.class);
    pick(3);
    assertThat(site.admin("SELECT id FROM ads_picks")).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"notes", "ads_picks"})
  void hisDataUnderHerNameIsMarkedWithoutThePoolUntilTheTableNeedsConsent(String table)
      throws Exception {
    String subjects = "subjects: {" + table + ": id}\n";
    site.mesh.apply("consent: {matchmaking: opt_out}\n" + subjects + Site.POLICY);
    AtomicLong ids = new AtomicLong(100);
    try (Clients clients = new Clients(site)) {
      for (int warm = 0; warm < 3; warm++) {
        insert(clients, table, ids.get(), ids.getAndIncrement()).get();
      }
      insert(clients, table, 7, ids.getAndIncrement()).get();
      clients.piped(() -> insert(clients, table, 7, ids.getAndIncrement()).get());
      clients.piped(() -> insert(clients, table, 8, 8).get());

      assertThat(site.admin("SELECT id FROM " + table + " WHERE " + UNMARKED + " ORDER BY 1"))
          .containsExactly("8", "100", "101", "102");
      assertThat(site.admin("SELECT id FROM " + table + " WHERE id > 103")).isNotEmpty();

      site.mesh.apply("consent: {ads: opt_out}\n" + subjects + Site.POLICY);
      Future<?> mixed = insert(clients, table, 7, 9);
      if (table.equals("ads_picks")) {
        assertThatThrownBy(mixed::get).hasCauseInstanceOf(BlockedException.class);
      } else {
        mixed.get();
      }
      insert(clients, table, 10, 10).get();
    }
  }

  private Future<?> insert(Clients clients, String table, long whose, long id) {
    return clients.in(
        "app",
        List.of(),
        client -> {
          Subjects his = site.mesh.enforcer("app").consent().of(whose).subjects();
          Zone.current().join(site.mesh.label("clicks").about(his), "his request");
          return client.update(
              "INSERT INTO "
                  + table
                  + " (id, body) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET body = excluded.body",
              id,
              "a swipe");
        });
  }

  private List<String> pick(long id) throws SQLException {
    try (Scope scope = site.enter("app")) {
      Site.run(site.connection("app"), CITY, id);
      return Site.run(site.connection("app"), PICK, id);
    }
  }

  private static Future<?> pick(Clients clients, Path path, long id) {
    return clients.in(
        "app",
        List.of(),
        client -> client.query(CITY, id).thenCompose(city -> path.write(client, id)));
  }
}
