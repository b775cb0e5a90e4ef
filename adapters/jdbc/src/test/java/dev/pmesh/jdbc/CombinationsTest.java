package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ads may hold clicks, and may hold locations, but no row of theirs may come to have both. */
class CombinationsTest extends OnDatabase {
  private static final String POLICY =
      "combinations:\n  - {all_of: [clicks, location], deny: [ads]}\n" + Site.POLICY;
  private static final String UPSERT =
      "INSERT INTO ads_picks VALUES (?, 'new') ON CONFLICT (id) DO UPDATE SET body = excluded.body";
  private static final String ROWS = "SELECT id, body FROM ads_picks ORDER BY id";

  @BeforeEach
  void fill() throws SQLException {
    site.mesh.apply(POLICY);
    site.write("INSERT INTO ads_picks VALUES (1, 'Oslo')", "location");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void upsertIsCheckedWithTheRowThatItMeets(boolean autoCommit) throws SQLException {
    Connection app = site.connection("app");
    app.setAutoCommit(autoCommit);
    for (List<Integer> keys : List.of(List.of(1), List.of(2, 1), List.of(2, 2, 1))) {
      assertBlocked(() -> site.batch("app", UPSERT, keys, "clicks"));
      site.write("ROLLBACK");
    }
    assertBlocked(() -> site.write(UPSERT.replace("?", "1"), "clicks"));
    site.write("ROLLBACK");
    site.batch("app", UPSERT, List.of(2, 3), "clicks");
    site.write("COMMIT");
    assertThat(site.admin(ROWS)).containsExactly("1|Oslo", "2|new", "3|new");
    // Each row is judged by itself.
    assertThat(site.batch("app", UPSERT, List.of(1, 2))).containsExactly(1, 1);
    site.write("COMMIT");
  }

  @Test
  void insertIsCheckedWithTheTombstoneThatItTakesIn() throws SQLException {
    site.write("DELETE FROM ads_picks WHERE id = 1");
    assertBlocked(() -> site.write("INSERT INTO ads_picks VALUES (1)", "clicks"));
    site.write("INSERT INTO ads_picks VALUES (2)", "clicks");
    assertThat(site.admin(ROWS)).containsExactly("2|null");
  }

  @Test
  void copyIsCheckedWithTheTombstoneOfEachRow() throws SQLException {
    site.write("DELETE FROM ads_picks WHERE id = 1");
    site.write("INSERT INTO notes (id) VALUES (1), (2)", "clicks");
    String copy = "INSERT INTO ads_picks SELECT id FROM notes WHERE id IN ";
    assertBlocked(() -> site.write(copy + "(1, 2)"));
    site.write(copy + "(2)");
    site.write("INSERT INTO ads_picks VALUES (3)", "clicks");
    site.write("DELETE FROM ads_picks WHERE id = 3");
    site.write("INSERT INTO ads_picks SELECT generate_series(1, 3, 2)");
    assertThat(site.admin(ROWS)).containsExactly("1|null", "2|null", "3|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ads_picks", "ads_picks.body"})
  void insertIsCheckedWithTheSources(String source) throws SQLException {
    site.mesh.apply(POLICY + "  " + source + ": [location]\n");
    assertBlocked(() -> site.write("INSERT INTO ads_picks VALUES (2, 'Rome')", "clicks"));
    site.write("INSERT INTO ads_picks VALUES (3, 'Rome')", "profile");
    assertThat(site.admin(ROWS)).containsExactly("1|Oslo", "3|Rome");
  }

  @Test
  void columnThatATighteningClosedCanStillBeEmptied() throws SQLException {
    site.write("INSERT INTO ads_picks VALUES (2, 'Rome')");
    site.mesh.apply(POLICY + "  ads_picks.body: [religion]\n");
    assertThat(site.write("UPDATE ads_picks SET body = NULL WHERE id = 2").rows())
        .containsExactly("1");
  }

  @Test
  void commitIsCheckedWithTheRowsThatItRaises() throws SQLException {
    Connection app = site.connection("app");
    app.setAutoCommit(false);
    try (Scope scope = site.enter("app")) {
      Site.run(app, UPSERT, 1);
      scope.zone().join(site.mesh.label("clicks"), "a click");
      assertBlocked(app::commit);
    }
    assertThat(site.ask("ads", "SELECT body FROM ads_picks WHERE id = 1").rows())
        .containsExactly("Oslo");
  }

  @Test
  void commitIsCheckedAgainstARuleThatCameAfterTheWrite() throws SQLException {
    site.mesh.apply(Site.POLICY);
    site.connection("app").setAutoCommit(false);
    site.write(UPSERT.replace("?", "1"), "clicks");
    site.mesh.apply(POLICY);
    assertBlocked(() -> site.write("COMMIT"));
    assertThat(site.admin(ROWS)).containsExactly("1|Oslo");
  }

  @Test
  void commitIsCheckedAgainstARuleThatCameWhileItWaitedToRaiseAFloor() throws Exception {
    site.mesh.apply(Site.POLICY);
    site.connection("app").setAutoCommit(false);
    site.write("DELETE FROM notes WHERE n IN (SELECT id FROM members)");
    site.write(UPSERT.replace("?", "1"), "clicks");
    Future<?> commit;
    try (Connection holder = site.lock("SELECT FROM pmesh.tables FOR NO KEY UPDATE")) {
      commit = site.waiting(() -> site.write("COMMIT"));
      site.mesh.apply(POLICY);
    }
    assertThatThrownBy(commit::get).hasCauseInstanceOf(BlockedException.class);
    assertThat(site.admin(ROWS)).containsExactly("1|Oslo");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitInFlightHoldsUpARuleThatForbidsItsRow(boolean writerMayHoldIt) throws Exception {
    site.mesh.apply(writerMayHoldIt ? Site.POLICY : withBlindWriter(Site.POLICY));
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    // A write of two rows runs in a transaction.
    String two = UPSERT.replace("(?, 'new')", "(1, 'new'), (2, 'new')");
    Future<?> write = site.frozenAtCommit(thaw, () -> site.write(two, "clicks"));
    Future<?> acknowledged =
        site.mesh.applyAsync(writerMayHoldIt ? POLICY : withBlindWriter(POLICY));
    try {
      Site.patiently()
          .until(
              () ->
                  site.mesh.enforcer("app").gate().policy().version()
                      == site.mesh.policy().version());
      Site.patiently().during(Duration.ofSeconds(1)).until(() -> !acknowledged.isDone());
    } finally {
      thaw.complete(true);
    }
    write.get();
    acknowledged.get();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void writeThatCommitsByItselfDoesNotOutrunSuchARuleEither(boolean writerMayHoldIt, boolean batch)
      throws Exception {
    site.mesh.apply(writerMayHoldIt ? Site.POLICY : withBlindWriter(Site.POLICY));
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<?> write =
        batch
            ? site.frozenAtCommit(thaw, () -> site.batch("app", UPSERT, List.of(1, 2), "clicks"))
            : site.frozenAtCommit(thaw, () -> site.write(UPSERT.replace("?", "1"), "clicks"));

    Future<?> acknowledged =
        site.mesh.applyAsync(writerMayHoldIt ? POLICY : withBlindWriter(POLICY));
    try {
      // If the service may not hold the row, that is above the write's ceiling.
      Site.patiently()
          .during(Duration.ofSeconds(writerMayHoldIt ? 1 : 0))
          .until(() -> acknowledged.isDone() != writerMayHoldIt);
    } finally {
      thaw.complete(true);
    }

    assertThatThrownBy(write::get).hasCauseInstanceOf(BlockedException.class);
    assertThat(site.admin(ROWS)).containsExactly("1|Oslo");
  }

  /** The service may send clicks, but may not hold the location that the row has. */
  private static String withBlindWriter(String policy) {
    return policy
        .replace(
            "app:     {kind: service, carrier: true}",
            "app: {kind: service, purposes: [matchmaking]}")
        .replaceFirst("(?m)^  location: .*$", "  location: {owner: geo, allow: [ads]}");
  }
}
