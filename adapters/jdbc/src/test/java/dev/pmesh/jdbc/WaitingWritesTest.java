package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that has waited for a row gets its value and its label from the same moment. */
class WaitingWritesTest extends OnDatabase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE notes SET n = 1 WHERE id = ? RETURNING body",
        "DELETE FROM notes WHERE id = ? RETURNING body",
        "INSERT INTO notes (id) VALUES (?) ON CONFLICT (id) DO UPDATE SET n = 1 RETURNING body"
      })
  void rowThatWasLabelledWithItsWholeTableMeanwhileIsBlocked(String write) throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1), (2)");

    assertThat(behindACopyOf("city", 2, write).get().rows()).containsExactly("Rome");
    assertThatThrownBy(behindACopyOf("faith", 1, write)::get)
        .hasCauseInstanceOf(BlockedException.class);
  }

  private Future<Site.Answer> behindACopyOf(String column, long id, String write)
      throws SQLException {
    Connection copier = site.connection("app");
    copier.setAutoCommit(false);
    site.write(
        "WITH w AS (UPDATE notes SET body = (SELECT %s FROM members WHERE id = %d) WHERE id = %2$d) SELECT 1"
            .formatted(column, id));
    Future<Site.Answer> waiter = site.waiting(() -> site.ask("ads", write, id));
    try (Scope scope = site.enter("app")) {
      copier.commit();
    }
    return waiter;
  }

  @Test
  void aWriteThatWaitsForItsTableHoldsUpNoTightening() throws Exception {
    site.write("INSERT INTO ads_picks VALUES (1, '')", "location");
    Future<?> write;
    try (Connection migration = site.lock("LOCK ads_picks IN SHARE MODE")) {
      write = site.waiting(() -> site.write("INSERT INTO ads_picks VALUES (2, '')", "location"));
      Future<?> fence = site.mesh.applyAsync(Site.TIGHTER);
      Site.patiently().until(fence::isDone);
    }
    assertThatThrownBy(write::get).hasCauseInstanceOf(BlockedException.class);
    assertThat(site.admin("SELECT id FROM ads_picks")).containsExactly("1");
  }
}
