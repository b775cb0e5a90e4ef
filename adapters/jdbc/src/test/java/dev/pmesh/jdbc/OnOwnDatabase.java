package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.postgres.Binaries;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** The commands of an operator who owns the database and is no superuser. */
@Tag("owner")
abstract class OnOwnDatabase extends OnDatabase {
  @TempDir Path dir;

  record Ended(int code, String output) {}

  /** The policy with a sink for matchmaking that leaves some tables open. */
  String opening(String tables, String policy) {
    String sink = "  'unguarded:%s.%s': {kind: sink, purposes: [matchmaking]}\n";
    return policy.replace("sources:", sink.formatted(site.database, tables) + "sources:");
  }

  void enrol() throws SQLException {
    try (Connection operator = site.operator()) {
      Enrolment.enrol(
          operator, site.database, site::operator, site.mesh.registry(), site.mesh.policy());
    }
  }

  void unenrol() throws SQLException {
    try (Connection operator = site.operator()) {
      assertThat(
              Unenrolment.unenrol(
                  operator, site.mesh.registry(), site.mesh.policy(), "ops", record -> {}))
          .isNotEmpty();
    }
  }

  @CanIgnoreReturnValue
  Map<String, Long> erase(String member) throws SQLException {
    site.mesh.erase(member);
    try (Connection operator = site.operator()) {
      return new Erasure(operator, site.mesh.enforcer("app").gate().policy())
          .erase(member, "ops", record -> {});
    }
  }

  /** The provider's, which no row security binds. */
  Connection superuser() throws SQLException {
    return server.byCertificate(site.database, Role.OPERATOR, "ops").getConnection();
  }

  @CanIgnoreReturnValue
  List<String> asSuperuser(String sql) throws SQLException {
    try (Connection superuser = superuser()) {
      return Site.run(superuser, sql);
    }
  }

  /** As the owner, with no guard and no setting. */
  @CanIgnoreReturnValue
  List<String> unguarded(String sql) throws SQLException {
    try (Connection old = site.operator()) {
      return Site.run(old, sql);
    }
  }

  /** The command in the manual's table of backups whose row starts with these words. */
  static String manual(String task) throws IOException {
    Matcher row =
        Pattern.compile("(?m)^\\| " + task + ".* \\| `(.*)` \\|$")
            .matcher(Files.readString(Path.of("../../docs/own-postgres.md")));
    assertThat(row.find()).as(task).isTrue();
    return row.group(1);
  }

  @CanIgnoreReturnValue
  String succeed(String command) throws IOException, InterruptedException {
    Ended ended = shell(command);
    assertThat(ended.code).as(ended.output).isZero();
    return ended.output;
  }

  Ended shell(String command) throws IOException, InterruptedException {
    var builder = new ProcessBuilder("sh", "-c", command).directory(dir.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "PATH",
                Path.of(Binaries.find().path("pg_dump")).getParent() + ":" + System.getenv("PATH"),
                "PGHOST",
                "127.0.0.1",
                "PGPORT",
                "" + site.plain(Role.OPERATOR, "ops").getPortNumbers()[0],
                "PGUSER",
                "shop",
                "PGPASSWORD",
                Server.PASSWORD,
                "PGDATABASE",
                site.database));
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Ended(process.waitFor(), output);
  }
}
