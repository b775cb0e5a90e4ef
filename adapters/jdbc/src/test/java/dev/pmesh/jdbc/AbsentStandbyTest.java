package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Scope;
import java.sql.PreparedStatement;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Writes that no standby confirms. */
class AbsentStandbyTest extends Recovery {
  @Test
  void aWriteWithNoTimeoutEndsThoughTheOnlyStandbyIsDown() throws Exception {
    start(true);
    onB.kill();
    String read = "SELECT id FROM notes WHERE id IN (7, 8)";
    Future<Site.Answer> write =
        site.inBackground(() -> site.write("INSERT INTO notes (id) VALUES (7)"));
    await().atMost(PATIENCE.multipliedBy(2)).until(write::isDone);
    assertThatThrownBy(write::get).cause().hasFieldOrPropertyWithValue("SQLState", "08006");
    OnDatabase.assertFails("53000", () -> site.write("INSERT INTO notes (id) VALUES (8)"));
    assertThat(site.write(read).rows()).isEmpty();
    server.start(b);
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> site.write(RAISE));
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(site.write(read).rows()).containsExactly("7"));
  }

  @Test
  void cancelledWaitForTheStandbyIsAnUnknownOutcome() throws Exception {
    start(true);
    site.write(RAISE);
    onB.kill();
    try (Scope zone = site.enter("app");
        PreparedStatement write = site.connection("app").prepareStatement(RAISE)) {
      write.setQueryTimeout(1);
      OnDatabase.assertFails("40003", write::executeUpdate);
    }
  }

  @Test
  void queryDoesNotSeeAWriteThatAFailoverMayUndo() throws Exception {
    start(true);
    onB.kill();
    try (Scope zone = site.enter("app");
        Statement write = site.connection("app").createStatement()) {
      write.setQueryTimeout(3);
      OnDatabase.assertFails("40003", () -> write.execute("INSERT INTO notes (id) VALUES (7)"));
    }
    List<String> found = site.write("SELECT id FROM notes WHERE id = 7").rows();
    assertThat(found).isEmpty();
  }

  @Test
  void norOnceThePrimaryHasRestarted() throws Exception {
    queryDoesNotSeeAWriteThatAFailoverMayUndo();
    String read = "SELECT id FROM notes WHERE id = 7";
    onA.stop();
    server.start(a);
    site.reconnect();
    assertThat(site.admin(read)).containsExactly("7");

    OnDatabase.assertFails("53000", () -> site.ask("matcher", read));
    OnDatabase.assertFails("53000", site::vouch);
    OnDatabase.assertFails("53000", () -> site.ask("matcher", read));

    server.start(b);
    assertThat(site.ask("matcher", read).rows()).containsExactly("7");
  }
}
