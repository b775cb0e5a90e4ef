package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;

/** Whatever happens to the servers, an acknowledged row never reads back with a weaker label. */
abstract class Recovery {
  static final String RAISE = "UPDATE notes SET body = 'sikh' WHERE id = 1";
  static final String TOKEN = "sql/pmesh/token";
  static final Duration PATIENCE = Duration.ofSeconds(60);

  final Server server;
  final PostgresNode a;
  final PostgresNode b;
  final Path backup;
  Child onA;
  Child onB;
  Site site;

  Recovery() {
    this(new Server());
  }

  Recovery(Server server) {
    this.server = server;
    this.a = server.node("a");
    this.b = server.node("b");
    this.backup = server.dir.resolve("backup");
  }

  @AfterEach
  void stop() throws SQLException, IOException {
    try (Server closing = server;
        Site open = site) {}
  }

  DataSource standby() {
    return site.source("app")
        .standby(Postgres.standby(b.address(), server.credentials(Role.SERVICE, "app")));
  }

  static void assertInDoubt(ThrowingCallable work) {
    assertThatThrownBy(work)
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("pmesh sql vouch");
  }

  /** Copies the frozen server's files, and gives a mark whose token is among them. */
  byte[] snapshot() throws Exception {
    site.source("app").renewRestoreToken();
    byte[] mark = site.mesh.registry().get(TOKEN).orElseThrow();
    onA.pause();
    shell("cp -a a/data backup");
    onA.resume();
    return mark;
  }

  /** Leaves the files by which a folder is known untouched, as a volume's snapshot does. */
  void putSnapshotBack() throws Exception {
    shell(
        "rm backup/PG_VERSION; cd a/data; ls | grep -vx PG_VERSION | xargs rm -r; mv ../../backup/* .");
  }

  void rollBack(byte[] mark) throws Exception {
    putSnapshotBack();
    // A token that was made meanwhile would give the snapshot away.
    keepToken(new String(mark, UTF_8));
  }

  private void shell(String command) throws Exception {
    var shell = new ProcessBuilder("sh", "-ec", command).directory(server.dir.toFile());
    assertThat(shell.start().waitFor()).isZero();
  }

  void keepToken(String text) {
    Registry registry = site.mesh.registry();
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                registry.compareAndSet(
                    TOKEN, registry.get(TOKEN).orElseThrow(), text.getBytes(UTF_8)));
  }

  Site.Answer read(Connection connection) {
    try (Scope zone = site.enter("app")) {
      List<String> rows = Site.run(connection, "SELECT body FROM notes WHERE id = 1");
      return new Site.Answer(rows, site.zoneLabel());
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  void start(boolean withStandby) throws SQLException {
    if (withStandby) {
      a.standbyNames(List.of("b"));
      b.standbyNames(List.of("a"));
    }
    a.create();
    onA = server.start(a);
    if (withStandby) {
      b.cloneFrom(a.address());
      onB = server.start(b);
    }
    site = new Site(server, "pmesh", PATIENCE);
    site.write("INSERT INTO notes (id) VALUES (1), (2), (3)");
  }

  /** Raises a row, deletes one and adds one. The tests then take these writes away. */
  void loseWrites() throws SQLException {
    site.write(RAISE, "religion");
    site.write("DELETE FROM notes WHERE id = 3", "location");
    site.write("INSERT INTO notes (id) VALUES (4)", "no_ads");
  }

  void assertLostRowsKeepTheirLabels() throws SQLException {
    site.reconnect();
    assertThat(site.labelOf("notes", 1)).contains("religion");
    assertThat(site.labelOf("notes", 3)).contains("location");
    assertThat(site.labelOf("notes", 4)).contains("no_ads");
    assertThat(site.ask("matcher", "SELECT count(*) FROM notes").label()).contains("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows())
        .containsExactly("Ann");
  }
}
