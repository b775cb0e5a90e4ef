package dev.pmesh.examples.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class ProfilesTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        matcher: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        bios: {kind: table, carrier: true}
      sources:
        edit-faith: [religion]
        browse: []
      """;

  @Test
  void bioWrittenWithReligionReachesMatchmakingAndNotAds(@TempDir Path dir) throws SQLException {
    try (TestMesh mesh = TestMesh.start(POLICY)) {
      withTheTable(mesh, dir, servers -> run(mesh, servers));
    }
  }

  @Test
  void soDoesOneThatIsPipelined(@TempDir Path dir) throws SQLException {
    try (TestMesh mesh = TestMesh.start(POLICY)) {
      withTheTable(mesh, dir, servers -> runPipelined(mesh, servers));
    }
  }

  private static void runPipelined(TestMesh mesh, List<String> servers) {
    try (Bios matcher = new Bios(mesh.enforcer("matcher"), servers);
        Bios ads = new Bios(mesh.enforcer("ads"), servers)) {
      try (Scope request = mesh.enforcer("matcher").enter("edit-faith")) {
        matcher.save(1, "a quaker").toCompletableFuture().join();
      }
      try (Scope request = mesh.enforcer("matcher").enter("browse")) {
        matcher.save(2, "plays chess").toCompletableFuture().join();
        assertThat(matcher.find(1).toCompletableFuture().join()).contains("a quaker");
      }
      try (Scope request = mesh.enforcer("ads").enter("browse")) {
        assertThat(ads.find(2).toCompletableFuture().join()).contains("plays chess");
        assertThatThrownBy(ads.find(1).toCompletableFuture()::join)
            .hasCauseInstanceOf(BlockedException.class);
      }
    }
  }

  public static void withTheTable(TestMesh mesh, Path dir, ThrowingConsumer<List<String>> use)
      throws SQLException {
    PostgresNode node =
        PostgresNode.of("db", dir, "127.0.0.1", Ports.free(), mesh.credentials(Role.STORE, "db"));
    node.create();
    try (Child server = node.start();
        Connection operator = node.admin()) {
      operator.createStatement().execute("CREATE TABLE bios (id bigint PRIMARY KEY, bio text)");
      Enrolment.enrol(operator, "members");
      Roles.follow(operator, mesh.policy());
      use.accept(List.of(node.address()));
    }
  }

  private static void run(TestMesh mesh, List<String> servers) throws SQLException {
    try (Profiles matcher = new Profiles(mesh.enforcer("matcher"), servers);
        Profiles ads = new Profiles(mesh.enforcer("ads"), servers)) {
      try (Scope request = mesh.enforcer("matcher").enter("edit-faith")) {
        matcher.saveBio(1, "a quaker");
      }
      try (Scope request = mesh.enforcer("matcher").enter("browse")) {
        matcher.saveBio(2, "plays chess");
        assertThat(matcher.bio(1)).contains("a quaker");
      }
      try (Scope request = mesh.enforcer("ads").enter("browse")) {
        assertThat(ads.bio(2)).contains("plays chess");
        assertThatThrownBy(() -> ads.bio(1)).isInstanceOf(BlockedException.class);
      }
    }
  }
}
