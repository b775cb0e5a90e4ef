package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.postgres.PostgresNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What loses no commit closes no table. */
class SameServerTest {
  private static final String TOKEN = "sql/pmesh/token";

  private final Server server = new Server();
  private final PostgresNode a = server.node("a");
  private Site site;

  @AfterEach
  void stop() throws Exception {
    try (server) {
      site.close();
    }
  }

  @Test
  void newModesOfItsFilesChangeNothing() throws Exception {
    a.create();
    // Times are in whole seconds, and the two must differ.
    Path version = a.data().resolve("PG_VERSION");
    Files.setLastModifiedTime(version, FileTime.fromMillis(1_000_000));
    Child running = server.start(a);
    fill();
    String changed = changeTime();
    byte[] mark = site.mesh.registry().get(TOKEN).orElseThrow();
    String ofFormatTwo = new String(mark, UTF_8).replace("a/1000000/", "a/" + changed + "/");
    assertThat(ofFormatTwo).contains("a/" + changed);
    assertThat(site.mesh.registry().compareAndSet(TOKEN, mark, ofFormatTwo.getBytes(UTF_8)))
        .isTrue();
    assertExactLabels();

    Site.patiently()
        .until(
            () -> {
              Files.setPosixFilePermissions(version, Files.getPosixFilePermissions(version));
              return !changeTime().equals(changed);
            });
    assertExactLabels();
    running.stop();
    server.start(a);
    assertExactLabels();
  }

  @ParameterizedTest
  @ValueSource(strings = {"FIRST 1 (b)", "any 1 ( \"B\" )"})
  void theOnlyStandbyTakesOverHoweverItIsNamed(String setting) throws Exception {
    failOver(setting);
    assertExactLabels();
  }

  @Test
  void oneOfSeveralStandbysIsInDoubtUntilAnOperatorVouches() throws Exception {
    failOver("ANY 1 (b, c)");
    assertThatThrownBy(this::assertExactLabels).isInstanceOf(RefusedException.class);
    site.vouch();
    assertExactLabels();
  }

  private String changeTime() throws SQLException {
    return site.admin("SELECT pmesh.millis((pg_stat_file('PG_VERSION')).change)").get(0);
  }

  private void failOver(String setting) throws SQLException {
    a.set("synchronous_standby_names", setting).create();
    Child primary = server.start(a);
    PostgresNode b = server.node("b");
    b.cloneFrom(a.address());
    server.start(b);
    fill();
    primary.kill();
    b.promote();
  }

  private void fill() throws SQLException {
    site = new Site(server, "pmesh", Duration.ofMinutes(1));
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.write("INSERT INTO notes (id) VALUES (2)", "religion");
    site.source("app").renewRestoreToken();
    site.closeGuard("app");
  }

  private void assertExactLabels() throws SQLException {
    site.closeGuard("ads");
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 1").rows()).hasSize(1);
    assertThatThrownBy(() -> site.ask("ads", "SELECT id FROM notes WHERE id = 2"))
        .isInstanceOf(BlockedException.class);
  }
}
