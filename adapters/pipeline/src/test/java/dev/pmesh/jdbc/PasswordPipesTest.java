package dev.pmesh.jdbc;

import static dev.pmesh.jdbc.Clients.READ;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** A server that knows its clients by their passwords. */
@Timeout(100)
class PasswordPipesTest extends OnDatabase {
  private final PGSimpleDataSource source = new PGSimpleDataSource();

  @BeforeEach
  void admitByPassword() throws Exception {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'quaker')", "religion");
    site.admin(
        "DROP ROLE IF EXISTS ann; CREATE ROLE ann LOGIN NOINHERIT PASSWORD 'sesame' IN ROLE pmesh_guard");
    Path access = Path.of(site.admin("SHOW hba_file").get(0));
    Files.writeString(
        access, "host all ann 127.0.0.1/32 scram-sha-256\n" + Files.readString(access));
    site.admin("SELECT pg_reload_conf()");
    source.setUrl(
        "jdbc:postgresql://127.0.0.1:%d/%s?user=ann&password=sesame"
            .formatted(site.plain(Role.SERVICE, "app").getPortNumbers()[0], site.database));
    Site.patiently().ignoreExceptions().untilAsserted(() -> source.getConnection().close());
  }

  @ParameterizedTest
  @ValueSource(strings = {"disable", "prefer", "verify-full"})
  void statementsArePipelinedUnderTheGuardOfSockets(String mode) throws Exception {
    source.setSslMode(mode);
    source.setSslRootCert(server.credentials(Role.SERVICE, "app").caFile().toString());
    try (Exits exits = Exits.guard(site.mesh.enforcer("app").gate());
        Clients clients = new Clients(site)) {
      clients.use("app", SqlClient.newBuilder(source).poolSize(1).timeout(Duration.ofMinutes(1)));
      clients.ask("app", READ, 1L).get();
      clients.piped(
          () -> {
            assertThat(clients.ask("app", READ, 1L).get())
                .isEqualTo(new Answer(List.of("[quaker]"), List.of("religion")));
          });
    }
  }

  @Test
  void aWrongPasswordIsNamed() {
    source.setPassword("wrong");
    try (Clients clients = new Clients(site)) {
      clients.use("app", SqlClient.newBuilder(source));
      assertThat(Clients.stateOf(clients.ask("app", READ, 1L))).isEqualTo("28P01");
    }
  }

  @Test
  void aSettingThatNoPipeHonoursStillHolds() throws Exception {
    source.setStringType("unspecified");
    try (Clients clients = new Clients(site)) {
      clients.use("app", SqlClient.newBuilder(source).timeout(Duration.ofMinutes(1)));
      for (int i = 0; i < 3; i++) {
        assertThat(
                clients
                    .ask("app", "SELECT 'a '::char(2) = ?, n + ? FROM notes WHERE id = 1", "a", "1")
                    .get()
                    .rows())
            .containsExactly("[true, 1]");
      }
    }
  }
}
