package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Subjects;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What each kind of SQL costs once the guard knows it, as round trips and statements. */
class RoundTripsTest extends OnDatabase {
  /** The driver prepares a statement at its fifth run. */
  private static final int RUNS = 8;

  private static final String KINDS =
      """
      1 1 INSERT INTO @ (id) VALUES (?)
      1 1 INSERT INTO @ (id) VALUES (? + 100) RETURNING id
      1 1 INSERT INTO @ (id) VALUES (?) ON CONFLICT (id) DO UPDATE SET body = 'a'
      1 1 SELECT body FROM @ WHERE id = ?
      1 1 UPDATE @ SET body = 'b' WHERE id = ?
      1 1 UPDATE @ SET body = 'c' WHERE id = ? AND body = 'b' RETURNING body
      1 1 SELECT body FROM @ WHERE id BETWEEN 1 AND ?
      1 1 SELECT b.body FROM @ a JOIN @ b USING (id) WHERE id = ?
      1 2 SELECT body FROM @ WHERE id BETWEEN 0 AND ?
      1 2 SELECT count(*) FROM @ WHERE length(body) = ?
      2 2 INSERT INTO @ (id) VALUES (?) ON CONFLICT (id) DO NOTHING
      1 1 DELETE FROM @ WHERE id = ?
      1 1 SELECT body FROM @ WHERE id = ?
      2 2 DELETE FROM @ WHERE id = ?
      1 1 INSERT INTO @ (id) VALUES (?) ON CONFLICT (id) DO NOTHING
      """;

  private static final String UPSERT =
      "INSERT INTO notes (id) VALUES (?) ON CONFLICT (id) DO UPDATE SET n = notes.n + 1";

  private interface Run {
    void on(int key) throws SQLException;
  }

  @ParameterizedTest
  @ValueSource(strings = {"notes", "ads_picks", "ads_votes"})
  void inAutoCommitMode(String table) throws SQLException {
    site.create(
        "CREATE TABLE ads_votes (id int PRIMARY KEY, body text, up int REFERENCES ads_votes)");
    StringBuilder found = new StringBuilder();
    for (String kind : KINDS.lines().toList()) {
      String sql = kind.substring(4);
      String cost = cost(key -> Site.run(site.connection("ads"), sql.replace("@", table), key));
      found.append(cost + " " + sql + "\n");
    }

    assertThat(found.toString()).isEqualTo(KINDS);
  }

  @Test
  void inBatchesAndTransactions() throws SQLException {
    Connection ads = site.connection("ads");
    String update = "UPDATE notes SET n = n + 1 WHERE id = ?";
    assertThat(
            cost(key -> site.batch("ads", "INSERT INTO notes (id) VALUES (?)", List.of(key, -key))))
        .isEqualTo("1 1");

    ads.setAutoCommit(false);

    assertThat(cost(key -> Site.run(ads, "SELECT n FROM notes WHERE id = ?", key)))
        .isEqualTo("1 1");
    assertThat(cost(key -> Site.run(ads, update, key))).isEqualTo("1 1");
    assertThat(cost(key -> site.batch("ads", update, List.of(key, -key)))).isEqualTo("1 2");
    List<Integer> many = IntStream.rangeClosed(1, RUNS).boxed().toList();
    assertThat(cost(key -> site.batch("ads", update, many)))
        .as("under a savepoint")
        .isEqualTo("1 3");
  }

  @Test
  void largeBatch() throws SQLException {
    List<Integer> many = IntStream.range(0, 1000).boxed().toList();

    assertThat(cost(key -> site.batch("ads", UPSERT, many))).isEqualTo("1 1");
  }

  @Test
  void writeOfAMarkedRowToATableWithPurposes() throws SQLException {
    site.mesh.apply("consent: {matchmaking: opt_out}\nsubjects: {ads_picks: id}\n" + Site.POLICY);
    Subjects other = site.mesh.enforcer("ads").consent().of(99).subjects();

    String cost =
        cost(
            key -> {
              Zone.current().join(site.mesh.label("clicks").about(other), "his event");
              Site.run(site.connection("ads"), "INSERT INTO ads_picks (id) VALUES (?)", key);
            });

    assertThat(cost).isEqualTo("1 1");
    assertThat(site.admin("SELECT pmesh_label FROM ads_picks"))
        .hasSize(RUNS)
        .allMatch(label -> label.contains(StoredLabel.STRANGERS));
  }

  /** In a transaction it would keep the row from the next batch for a round trip more. */
  @Test
  void batchThatWaitsItsTurnForABusyRow() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    String holdOn =
        """
        DO $$ BEGIN
          WHILE NOT EXISTS (SELECT FROM pg_locks WHERE waitstart < clock_timestamp() - interval '80 ms') LOOP
            PERFORM pg_sleep(0.005);
          END LOOP;
        END $$; COMMIT""";

    String cost =
        cost(
            key -> {
              Connection holder =
                  Futures.getUnchecked(
                      site.inBackground(() -> site.lock("SELECT FROM notes FOR UPDATE")));
              Future<?> held =
                  site.inBackground(
                      () -> {
                        try (holder) {
                          return Site.run(holder, holdOn);
                        }
                      });
              assertThat(site.batch("ads", UPSERT, List.of(0, 1))).containsExactly(1, 1);
              Futures.getUnchecked(held);
            });

    assertThat(cost).isEqualTo("1 1");
  }

  /** The cheaper of the last two runs, since the guard reads the server's clock now and then. */
  private String cost(Run run) throws SQLException {
    int roundTrips = Integer.MAX_VALUE;
    int statements = Integer.MAX_VALUE;
    for (int key = 1; key <= RUNS; key++) {
      try (Scope zone = site.enter("ads", "clicks");
          Traffic traffic = new Traffic()) {
        run.on(key);
        if (key >= RUNS - 1) {
          roundTrips = Math.min(roundTrips, traffic.roundTrips());
          statements = Math.min(statements, traffic.statements());
        }
      }
    }
    return roundTrips + " " + statements;
  }
}
