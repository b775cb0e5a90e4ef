package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.internal.store.Forwarding;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.postgresql.core.BaseConnection;

/** A request to cancel needs a new connection, which a server that is busy may be slow to take. */
class StuckCancelTest extends OnDatabase {
  private static final String UPDATE = "UPDATE notes SET n = n + 1 WHERE id = 1";

  private final CountDownLatch cancelling = new CountDownLatch(1);
  private final CountDownLatch accepted = new CountDownLatch(1);

  @Test
  void theTimeoutsOfOtherStatementsStillWork() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1)");
    try (GuardedDataSource source = slowToCancel();
        Connection app = source.getConnection();
        Connection other = site.operator();
        Statement sleep = other.createStatement()) {
      assertThat(update(app)).isEqualTo(1);
      try (Connection migration = site.lock("LOCK TABLE notes")) {
        Future<SQLException> write =
            site.inBackground(() -> catchThrowableOfType(SQLException.class, () -> update(app)));
        assertThat(cancelling.await(1, TimeUnit.MINUTES)).isTrue();

        sleep.setQueryTimeout(3);
        assertFails("57014", () -> sleep.execute("SELECT pg_sleep(20)"));
        assertThat(write.get(1, TimeUnit.MINUTES).getSQLState()).isEqualTo("40003");
      } finally {
        accepted.countDown();
      }
    }
  }

  private int update(Connection connection) throws SQLException {
    try (Scope zone = site.enter("app");
        Statement write = connection.createStatement()) {
      write.setQueryTimeout(5);
      return write.executeUpdate(UPDATE);
    }
  }

  private GuardedDataSource slowToCancel() {
    DataSource driver = site.plain(Role.SERVICE, "app");
    return new GuardedDataSource(
        site.mesh.enforcer("app"),
        Reflection.newProxy(
            DataSource.class, (source, getConnection, none) -> slow(driver.getConnection())));
  }

  private BaseConnection slow(Connection connection) {
    return Reflection.newProxy(
        BaseConnection.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("unwrap") && arguments[0] == BaseConnection.class) {
            return proxy;
          } else if (method.getName().equals("cancelQuery")) {
            cancelling.countDown();
            accepted.await();
          }
          return Forwarding.forward(connection, method, arguments);
        });
  }
}
