package dev.pmesh.jdbc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two databases get the same public writes, and secret ones of different values. Many statements
 * are under way at once, each on a key of its own.
 */
@Timeout(100)
class PipedWorldsTest extends OnDatabase {
  private static final int KEYS = 60;
  private static final int WAVES = 12;
  private static final List<String> WRITES =
      List.of(
          "INSERT INTO notes (body, id) VALUES (?, ?)",
          "INSERT INTO notes (body, id) VALUES (?, ?) ON CONFLICT (id) DO NOTHING",
          "INSERT INTO notes (body, id) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET body = notes.body || excluded.body",
          "UPDATE notes SET body = body || ? WHERE id = ?",
          "UPDATE notes SET body = 'was' WHERE body = ? AND id = ?",
          "DELETE FROM notes WHERE body = ? AND id = ?");

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void whatHasNoSecretLabelIsTheSameInBothAndAllIsAsWithoutAGuard(long seed) throws Exception {
    List<Answer> one = play(site, seed, new Random(seed + 100));
    List<Answer> other;
    try (Site second = new Site(server)) {
      other = play(second, seed, new Random(seed + 200));
    }
    int open = 0;
    int different = 0;
    for (int i = 0; i < one.size(); i++) {
      if (one.get(i).label().isEmpty() && other.get(i).label().isEmpty()) {
        assertThat(one.get(i)).as("answer %s", i).isEqualTo(other.get(i));
        open++;
      } else if (!one.get(i).rows().equals(other.get(i).rows())) {
        different++;
      }
    }
    assertThat(open).isGreaterThan(one.size() / 3);
    assertThat(different).isGreaterThan(20);
  }

  private static List<Answer> play(Site world, long seed, Random secrets) throws Exception {
    Random dice = new Random(seed);
    List<Answer> answers = new ArrayList<>();
    try (Clients clients = new Clients(world);
        Connection twin =
            server.plain(Site.newDatabase(server), Role.OPERATOR, "ops").getConnection()) {
      Fixtures.run(
          twin,
          "SET synchronous_commit = off; CREATE TABLE notes (id bigint PRIMARY KEY, body text)");
      for (int wave = 0; wave < 2 * WAVES; wave++) {
        List<CompletableFuture<Answer>> guarded = new ArrayList<>();
        List<List<String>> plain = new ArrayList<>();
        for (long key = 0; key < KEYS; key++) {
          boolean writes = wave % 2 == 0;
          boolean secret = writes && dice.nextInt(12) == 0;
          String sql = writes ? WRITES.get(dice.nextInt(WRITES.size())) : Clients.READ;
          Object[] values =
              writes
                  ? new Object[] {"" + (secret ? secrets : dice).nextInt(3), key}
                  : new Object[] {key};
          guarded.add(
              clients.in(
                  "app",
                  secret ? List.of("religion") : List.of(),
                  client -> ask(client, writes, sql, values)));
          try {
            plain.add(Fixtures.run(twin, sql, values));
          } catch (SQLException e) {
            plain.add(List.of(e.getSQLState()));
          }
        }
        for (int key = 0; key < KEYS; key++) {
          assertThat(guarded.get(key).get().rows())
              .as("wave %s, key %s", wave, key)
              .isEqualTo(plain.get(key));
          answers.add(guarded.get(key).get());
        }
      }
    }
    return answers;
  }

  private static CompletionStage<List<?>> ask(
      SqlClient client, boolean writes, String sql, Object[] values) {
    CompletionStage<List<?>> answer =
        writes
            ? client.update(sql, values).thenApply(List::of)
            : client
                .query(sql, values)
                .thenApply(rows -> rows.stream().map(row -> row.get(0)).toList());
    return answer.exceptionally(
        e -> List.of(((SQLException) requireNonNull(e.getCause())).getSQLState()));
  }
}
