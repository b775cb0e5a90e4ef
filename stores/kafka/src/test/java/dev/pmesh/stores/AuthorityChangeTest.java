package dev.pmesh.stores;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import dev.pmesh.stores.postgres.PostgresNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.SslAuthenticationException;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Running stores follow the three steps of a change of authority, and need no restart. */
class AuthorityChangeTest {
  private static final Identity STORE = new Identity(Role.STORE, "store");
  private static final String HOST = "127.0.0.1";

  @TempDir Path dir;

  @Test
  void brokersAndDatabasesMoveToTheNewAuthorityAndShutOutTheOld() throws Exception {
    Credentials live = issue("old", "live");
    Credentials stale = issue("old", "stale");
    Credentials next = issue("new", "next");
    String both = Files.readString(live.caFile()) + Files.readString(next.caFile());
    Files.writeString(stale.caFile(), both);
    int port = Ports.free();
    PostgresNode primary = database("primary", port, live).standbyNames(List.of("standby"));
    PostgresNode standby = database("standby", Ports.free(), live);
    primary.create();
    try (LocalKafka kafka = LocalKafka.start(dir, 1, identity -> live);
        Child first = primary.start()) {
      standby.cloneFrom(primary.address());
      try (Child second = standby.start()) {
        eventually(() -> use(kafka, port, live));

        replace(live.caFile(), both);
        Credentials early = issue("new", "early");
        Files.writeString(early.caFile(), both);
        eventually(() -> use(kafka, port, early));
        use(kafka, port, stale);

        issue("new", "live");
        eventually(() -> use(kafka, port, next));
        use(kafka, port, stale);

        replace(live.caFile(), Files.readString(next.caFile()));
        eventually(
            () -> assertThatThrownBy(() -> commit(port, stale)).isInstanceOf(SQLException.class));
        eventually(
            () ->
                assertThatThrownBy(() -> createTopic(kafka, stale))
                    .hasCauseInstanceOf(SslAuthenticationException.class));
        use(kafka, port, next);
        assertThat(first.handle().isAlive() && second.handle().isAlive()).isTrue();
      }
    }
  }

  private void use(LocalKafka kafka, int port, Credentials client) throws Exception {
    createTopic(kafka, client);
    commit(port, client);
  }

  /** The commit waits for the standby, which must first connect again with what it has now. */
  private void commit(int port, Credentials client) throws SQLException {
    try (Connection connection = database("client", port, client).admin();
        Statement sql = connection.createStatement()) {
      sql.execute("SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_replication");
      sql.execute("CREATE TABLE \"" + UUID.randomUUID() + "\" ()");
    }
  }

  private static void createTopic(LocalKafka kafka, Credentials client) throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", kafka.bootstrap(),
            "security.protocol", "SSL",
            "ssl.keystore.type", "PEM",
            "ssl.keystore.key", Files.readString(client.keyFile()),
            "ssl.keystore.certificate.chain", Files.readString(client.certFile()),
            "ssl.truststore.type", "PEM",
            "ssl.truststore.location", client.caFile().toString());
    try (Admin admin = Admin.create(settings)) {
      admin.createTopics(List.of(new NewTopic("" + UUID.randomUUID(), 1, (short) 1))).all().get();
    }
  }

  private PostgresNode database(String name, int port, Credentials credentials) {
    return PostgresNode.of(name, dir.resolve(name), HOST, port, credentials);
  }

  private Credentials issue(String authority, String folder) {
    return Authority.open(dir.resolve(authority)).issue(STORE, dir.resolve(folder), HOST);
  }

  private static void replace(Path file, String text) throws IOException {
    Path draft = Files.createTempFile(file.getParent(), "draft", "");
    Files.move(Files.writeString(draft, text), file, ATOMIC_MOVE);
  }

  private static void eventually(ThrowingRunnable step) {
    await().atMost(Duration.ofMinutes(2)).ignoreExceptions().untilAsserted(step);
  }
}
