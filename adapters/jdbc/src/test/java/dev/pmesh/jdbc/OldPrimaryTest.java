package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two servers without keepers: neither guards nor commands take the wrong one for the primary. */
class OldPrimaryTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String READ = "SELECT body FROM notes WHERE id = 1";

  private final Server server = new Server();
  private final PostgresNode a = server.node("a").standbyNames(List.of("b"));
  private final PostgresNode b = server.node("b");
  private Child onA;
  private Child onB;
  private Site site;

  @BeforeEach
  void start() throws SQLException {
    a.create();
    onA = server.start(a);
    b.cloneFrom(a.address());
    onB = server.start(b);
    site = new Site(server, "pmesh", PATIENCE);
    site.write("INSERT INTO notes (id, body) VALUES (1, 'old')");
    site.write("INSERT INTO notes (id) VALUES (2)", "religion");
  }

  @AfterEach
  void stop() throws SQLException, IOException {
    try (Server closing = server;
        Site open = site) {}
  }

  @Test
  void restartsOfTheNewPrimaryDoNotBringTheOldOneBack() throws SQLException {
    failOver();
    for (int i = 0; i < 17; i++) {
      onB.stop();
      onB = server.start(b);
      site.reconnect();
      assertThat(site.ask("app", READ).rows()).containsExactly("new");
    }
    server.start(a);
    assertThat(readByANewGuard()).containsExactly("new");
  }

  /** A backup from before the first mark knows neither server. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesAVouchForAControlPlaneThatWentBack(boolean fromABackup) throws SQLException {
    failOver();
    if (fromABackup) {
      site.mesh.backUpControl();
      site.mesh.restoreControl(Site.POLICY);
    } else {
      site.mesh.foundAnew(Site.POLICY);
    }
    assertThat(check().problems()).singleElement().asString().contains("pmesh sql vouch");
    site.vouch();
    assertThat(check().problems()).isEmpty();
    server.start(a);
    assertThat(readByANewGuard()).containsExactly("new");
    assertThat(chosen()).isEqualTo("b");

    // A restored copy still takes over.
    Path backup = server.dir.resolve("backup");
    b.backup(backup);
    site.source("app").renewRestoreToken();
    onB.kill();
    b.restore(backup);
    server.start(b);
    assertThat(readByANewGuard()).containsExactly("new");
  }

  @Test
  void commandsFindTheNewPrimaryAndNameTheOldOne() throws SQLException {
    assertThat(chosen()).isEqualTo("a");
    assertThat(check().problems()).isEmpty();
    failOver();
    server.start(a);
    assertThat(chosen()).isEqualTo("b");
    assertThat(check().problems()).singleElement().asString().startsWith(a.address() + " was repl");
    onB.stop();
    assertThatThrownBy(this::check).hasMessageContaining(a.address() + " was replaced");
  }

  @Test
  void commandsDoNotGuessBetweenTwoPrimaries() {
    b.promote();
    assertThatThrownBy(this::check).hasMessageContaining("each call themselves the primary");
  }

  @Test
  void aPrimaryThatLostItsDataIsNotMadeAnewAndOneThatWasIsFoundOut() throws IOException {
    onA.stop();
    Files.move(a.data(), a.dir().resolve("lost"));
    assertThatThrownBy(a::createIfAbsent).hasMessageContaining("is missing");
    a.create();
    server.start(a);
    assertThatThrownBy(this::check)
        .hasMessageContaining(a.address() + " is a new, empty database, and " + b.address());
  }

  @Test
  void aCrashIsReportedBeforeAnyGuardComesUnlessTheStandbyWitnessedIt() throws SQLException {
    site.source("app").renewRestoreToken();
    site.source("app").close();
    onA.kill();
    onA = server.start(a);
    await().atMost(PATIENCE).untilAsserted(() -> assertThat(check().problems()).isEmpty());
    onB.kill();
    onA.kill();
    server.start(a);
    assertThat(check().problems()).singleElement().asString().contains("pmesh sql vouch");
    assertThatThrownBy(site::vouch).hasMessageContaining("Start the standby");
    server.start(b);
    site.admin("SELECT pg_logical_emit_message(true, '', '')");
    site.vouch();
    assertThat(check().problems()).isEmpty();
  }

  private void failOver() throws SQLException {
    onA.kill();
    b.promote();
    site.reconnect();
    site.write("UPDATE notes SET body = 'new' WHERE id = 1");
  }

  private ShardCheck check() throws SQLException {
    return new ShardCheck(site.plain(Role.OPERATOR, "ops"), site.mesh.registry());
  }

  private String chosen() throws SQLException {
    try (Connection primary = check().primary().getConnection()) {
      return Site.run(primary, "SHOW cluster_name").get(0);
    }
  }

  private List<String> readByANewGuard() throws SQLException {
    var servers = site.plain(Role.SERVICE, "app");
    // The driver would else remember that the first server was down.
    servers.setHostRecheckSeconds(0);
    try (var source = new GuardedDataSource(site.mesh.enforcer("app"), servers);
        Scope zone = site.enter("app")) {
      try (Connection first = source.getConnection()) {
        return Site.run(first, READ);
      } catch (SQLException ledToTheOldPrimary) {
        assertThat(ledToTheOldPrimary.getSQLState()).isEqualTo("08006");
      }
      try (Connection second = source.getConnection()) {
        return Site.run(second, READ);
      }
    }
  }
}
