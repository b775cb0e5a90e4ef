package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** An operator has the server log all statements, while a guard's connection is open. */
class LaterLoggingTest {
  @Test
  void itsValuesStayOutOfTheLog() throws Exception {
    assertThat(logsAFaith(new Server())).isFalse();
  }

  @Test
  void alsoWithNoSuperuser() throws Exception {
    boolean logged = logsAFaith(new Server(true));
    ExpectedFailure.of("stock-server-logs-values", () -> assertThat(logged).isFalse());
  }

  private static boolean logsAFaith(Server server) throws Exception {
    try (server) {
      PostgresNode node = server.node("db");
      node.create();
      Child running = server.start(node);
      try (Site site = new Site(server);
          Connection superuser = node.admin()) {
        String write = "UPDATE notes SET body = '%s' WHERE id = 1";
        site.write("INSERT INTO notes (id) VALUES (1)", "religion");
        site.write(write.formatted("none"), "religion");
        Site.run(superuser, "ALTER SYSTEM SET log_statement = 'all'");
        Site.run(superuser, "SELECT pg_reload_conf()");
        Site.patiently().until(() -> Site.run(superuser, "SHOW log_statement").contains("all"));
        // A new session comes only after the server has signalled all others.
        site.admin("SELECT 1");

        assertThat(site.write(write.formatted("quaker"), "religion").rows()).containsExactly("1");
        Site.run(superuser, "SELECT 'the end'");
        Site.patiently().until(() -> running.says("the end").isPresent());
        return running.says("quaker").isPresent();
      }
    }
  }
}
