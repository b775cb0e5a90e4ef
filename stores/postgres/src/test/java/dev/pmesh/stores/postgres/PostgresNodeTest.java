package dev.pmesh.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresNodeTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsSurviveFailoverAndRebuild(boolean embedded) throws Exception {
    Binaries binaries = embedded ? Binaries.embedded() : Binaries.find();
    PostgresNode a = node("db-a").binaries(binaries).standbyNames(List.of("db-b"));
    PostgresNode b = node("db-b").binaries(binaries).standbyNames(List.of("db-a"));
    a.create();
    try (Child first = a.start()) {
      b.cloneFrom(a.address());
      try (Child second = b.start()) {
        run(a, "CREATE TABLE t AS SELECT 1 AS n");
        assertThat(run(a, "SELECT sync_state FROM pg_stat_replication")).isEqualTo("sync");
        first.kill();
        b.promote();
        a.cloneFrom(b.address());
        try (Child rebuilt = a.start()) {
          run(b, "INSERT INTO t VALUES (2)");
          second.kill();
          a.promote();
          assertThat(run(a, "SELECT sum(n) FROM t")).isEqualTo("3");
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashKeepsCommitsAndRestoreGoesBack(boolean embedded) throws Exception {
    PostgresNode node = node("db").binaries(embedded ? Binaries.embedded() : Binaries.find());
    if (embedded && ServerUser.choose() != ServerUser.SELF) {
      node.user(ServerUser.NOBODY);
    }
    node.create();
    try (Child server = node.start()) {
      run(node, "CREATE TABLE t AS SELECT 1 AS n");
      node.backup(dir.resolve("backup"));
      run(node, "INSERT INTO t VALUES (2)");
      server.kill();
      server.start();
      node.awaitReady(server);
      assertThat(run(node, "SELECT sum(n) FROM t")).isEqualTo("3");
      try (Connection lingering = node.admin()) {
        server.stop();
      }
      assertThat(server.exitCode()).isZero();
    }
    node.restore(dir.resolve("backup"));
    try (Child server = node.start()) {
      assertThat(run(node, "SELECT sum(n) FROM t")).isEqualTo("1");
    }
  }

  /** A server syncs the whole file system exactly if it logs that it "was interrupted". */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrashedServerRecoversInFullAndSyncsNoOtherProgramsFiles(boolean embedded) throws Exception {
    PostgresNode node = node("db").binaries(embedded ? Binaries.embedded() : Binaries.find());
    node.create();
    try (Child server = node.start()) {
      run(node, "CREATE TABLE t AS SELECT 1 AS n; CREATE UNLOGGED TABLE u AS SELECT 1 AS n");
      Path control = node.data().resolve("global/pg_control");
      byte[] running = Files.readAllBytes(control);
      var unused = node.launch();
      assertThat(control).as("a running server's file").hasBinaryContent(running);
      server.kill();
    }
    try (Child server = node.start()) {
      assertThat(run(node, "SELECT n FROM t")).isEqualTo("1");
      assertThat(run(node, "SELECT count(*) FROM u")).as("the sign of a crash").isEqualTo("0");
      assertThat(server.launch().log())
          .content()
          .contains("redo starts")
          .doesNotContain("was interrupted");
    }
  }

  @Test
  void aCrashedServerStartsThoughAnotherProcessHasItsNumber() throws Exception {
    PostgresNode node = node("db");
    Path lock = node.data().resolve("postmaster.pid");
    node.create();
    try (Child server = node.start()) {
      run(node, "CREATE TABLE t AS SELECT 1 AS n");
      String holder = Files.readAllLines(lock).get(0);
      var unused = node.launch();
      assertThat(Files.readAllLines(lock)).as("a running server's lock").startsWith(holder);
      server.kill();
    }
    Process stranger =
        new ProcessBuilder(ServerUser.choose().command(List.of("sleep", "600"))).start();
    try {
      Files.writeString(lock, Files.readString(lock).replaceFirst("\\d+", "" + stranger.pid()));
      try (Child server = node.start()) {
        assertThat(run(node, "SELECT n FROM t")).isEqualTo("1");
      }
    } finally {
      stranger.destroyForcibly();
    }
  }

  @Test
  void onlyCertificatesGetInAndValuesStayOutOfTheLog() throws Exception {
    PostgresNode node = node("db");
    node.create();
    try (Child server = node.start()) {
      assertThat(run(node, "SHOW fsync")).isEqualTo("on");
      assertThatThrownBy(() -> run(node, "SELECT 'quaker'::int")).hasMessageContaining("quaker");
      for (String mode : List.of("disable", "require")) {
        String url = "jdbc:postgresql://" + node.address() + "/pmesh?user=postgres&sslmode=" + mode;
        assertThatThrownBy(() -> DriverManager.getConnection(url)).isInstanceOf(SQLException.class);
      }
      HostAndPort address = HostAndPort.fromString(node.address());
      assertThat(new Endpoint(address, issue(Role.SERVICE, "postgres")).answers()).isFalse();
      assertThat(new Endpoint(address, issue(Role.OPERATOR, "ops")).answers()).isTrue();
      assertThat(Files.readString(server.launch().log())).doesNotContain("quaker");
    }
  }

  @Test
  void dataOfAnotherMajorVersionIsNotCopied() throws Exception {
    Path newer =
        Files.writeString(
            dir.resolve("postgres"), "#!/bin/sh\necho 'postgres (PostgreSQL) 99.1'\n");
    assertThat(newer.toFile().setExecutable(true)).isTrue();
    PostgresNode a = node("db-a").binaries(Binaries.embedded());
    PostgresNode b = node("db-b").binaries(new Binaries(dir));
    a.create();
    try (Child primary = a.start()) {
      assertThatThrownBy(() -> b.copyFrom(a.address()))
          .hasMessageContainingAll("runs PostgreSQL 14", "has 99");
      assertThat(b.hasData()).isFalse();
      b.binaries(Binaries.embedded()).copyFrom(a.address());
      assertThat(b.hasData()).isTrue();
    }
  }

  private PostgresNode node(String name) {
    Path folder = dir.resolve("it's " + name);
    return PostgresNode.of(name, folder, "127.0.0.1", Ports.free(), issue(Role.STORE, name));
  }

  private Credentials issue(Role role, String name) {
    return Authority.open(dir.resolve("ca")).issue(new Identity(role, name), dir.resolve(name));
  }

  private static String run(PostgresNode node, String sql) throws SQLException {
    try (Connection admin = node.admin();
        Statement statement = admin.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getString(1)
          : "";
    }
  }
}
