package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** The sample is a dump of a {@link Site} whose notes have clicks, religion and a tombstone. */
class EnrolledSampleTest extends OnDatabase {
  private String database;

  @Test
  void aDatabaseEnrolledInFormatOneIsReadAndWritten() throws IOException, SQLException {
    database = Site.newDatabase(server);
    try (InputStream dump =
            new GZIPInputStream(getClass().getResourceAsStream("/format-1.sql.gz"));
        Connection operator = server.plain(database, Role.OPERATOR, "ops").getConnection();
        Statement restore = operator.createStatement()) {
      restore.execute(new String(dump.readAllBytes(), UTF_8));
      Vouching.vouch(operator, site.mesh.registry(), site.mesh.policy(), "ops", event -> {});
    }

    Site.Answer note = ask("matcher", "SELECT body FROM notes WHERE id = 2");
    assertThat(note.rows()).containsExactly("prayer");
    assertThat(note.label()).contains("religion");
    assertBlocked(() -> ask("ads", "SELECT body FROM notes WHERE id = 2"));
    assertThat(ask("ads", "SELECT name FROM members WHERE id = 1"))
        .isEqualTo(new Site.Answer(List.of("Ann"), List.of("profile")));

    ask("app", "INSERT INTO notes (id, body) VALUES (3, 'back')");
    assertBlocked(() -> ask("ads", "SELECT body FROM notes WHERE id = 3"));
    assertThat(ask("app", "UPDATE notes SET n = 1 WHERE id = 1").rows()).containsExactly("1");
    assertThat(ask("app", "DELETE FROM notes WHERE id BETWEEN 1 AND 3").rows())
        .containsExactly("3");

    try (Connection operator = server.plain(database, Role.OPERATOR, "ops").getConnection()) {
      Enrolment.enrol(operator, Site.run(operator, "SELECT name FROM pmesh.state").get(0));
      String source = "SELECT prosrc FROM pg_proc WHERE proname = 'new_epoch'";
      assertThat(Site.run(operator, source)).isEqualTo(site.admin(source));
    }
    assertThat(ask("ads", "SELECT name FROM members WHERE id = 1").rows()).containsExactly("Ann");
  }

  private Site.Answer ask(String service, String sql) throws SQLException {
    try (var source =
            new GuardedDataSource(
                site.mesh.enforcer(service), server.plain(database, Role.SERVICE, service));
        Connection connection = source.getConnection();
        Scope request = site.enter(service)) {
      return new Site.Answer(Site.run(connection, sql), site.zoneLabel());
    }
  }
}
