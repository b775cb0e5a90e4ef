package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import java.io.IOException;
import java.sql.SQLException;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;

/**
 * Gives a test class a server, and each test a site on it. Under the tag {@code owner}, nobody is a
 * superuser.
 */
abstract class OnDatabase {
  static Server server;
  Site site;

  @BeforeAll
  static void startServer(TestInfo test) {
    server = test.getTags().contains("owner") ? Server.single(new Server(true)) : Server.single();
  }

  @AfterAll
  static void stopServer() throws IOException {
    server.close();
  }

  @BeforeEach
  void openSite() throws SQLException {
    site = new Site(server);
  }

  @AfterEach
  void closeSite() throws SQLException {
    site.close();
  }

  /** Asserts a block whose record is in the audit. */
  void assertBlocked(ThrowingCallable work) {
    BlockedException blocked = catchThrowableOfType(BlockedException.class, work);
    assertThat(blocked).as("a block").isNotNull();
    assertThat(site.mesh.audit(blocked.auditId())).isPresent();
  }

  /**
   * Asserts the same of a timeout or a conflict, which comes as a refusal so that it is retried.
   */
  void assertWithheld(ThrowingCallable work) {
    RefusedException refused = catchThrowableOfType(RefusedException.class, work);
    assertThat(refused).as("a refusal").isNotNull();
    assertThat(refused.reason()).isEqualTo(RefusedException.Reason.CONTENDED);
    String id = refused.getMessage().replaceFirst("(?s).*pmesh why ([^']+)'.*", "$1");
    assertThat(site.mesh.audit(AuditId.parse(id)).map(AuditEvent::kind))
        .contains(AuditEvent.Kind.BLOCK);
  }

  static void assertFails(String state, ThrowingCallable work) {
    SQLException failure = catchThrowableOfType(SQLException.class, work);
    assertThat((Throwable) failure).as("an error").isNotNull();
    assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo(state);
  }
}
