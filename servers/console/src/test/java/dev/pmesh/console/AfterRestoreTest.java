package dev.pmesh.console;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.control.ControlNode;
import dev.pmesh.control.NodeConfig;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.CommitRequest;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AfterRestoreTest {
  @TempDir Path dir;

  @Test
  void theVersionThatResumedIsComparedWithTheBackups() throws Exception {
    Credentials ada = issue(Role.ADMIN, "ada");
    Path backup = dir.resolve("backup");
    try (ControlNode lost = start("lost", null);
        AdminClient admin = client(ada, lost)) {
      admin.commit(LiveMesh.POLICY);
      Files.write(backup, admin.backup().toByteArray());
    }
    int port = Ports.free();
    try (ControlNode restored = start("restored", backup);
        Console console = Console.start(restored, port);
        AdminClient admin = client(ada, restored)) {
      String tighter = LiveMesh.POLICY.replace("allow: [matchmaking, ads]", "allow: [matchmaking]");
      var resume =
          CommitRequest.newBuilder().setChange(AdminClient.change(tighter)).setResume(true);
      long version = admin.commit(resume.build()).getVersion();
      assertThat(version).isGreaterThan(2);

      URI diff = URI.create("https://127.0.0.1:" + port + "/api/v1/policy/diff?version=" + version);
      String body =
          HttpClient.newBuilder()
              .sslContext(ada.sslContext(peer -> true))
              .build()
              .send(HttpRequest.newBuilder(diff).build(), HttpResponse.BodyHandlers.ofString())
              .body();
      assertThat(body).as("ids that were set aside").doesNotContain("*");
      assertThat(Exchange.JSON.readTree(body).path("lost").toString())
          .as(body)
          .isEqualTo("[{\"categories\":[\"city\"],\"destinations\":[\"ads\"]}]");
    }
  }

  private ControlNode start(String folder, Path backup) throws IOException {
    List<Member> roots = List.of(new Member("c0", "127.0.0.1:" + Ports.free()));
    Duration term = Duration.ofSeconds(1);
    return ControlNode.start(
        new NodeConfig(
            "c0",
            dir.resolve(folder),
            roots,
            null,
            null,
            term,
            Duration.ZERO,
            term,
            backup,
            Duration.ofDays(1)),
        issue(Role.CONTROL, "c0"));
  }

  private static AdminClient client(Credentials as, ControlNode node) {
    return new AdminClient(as, List.of(node.config().address()), LiveMesh.PATIENCE);
  }

  private Credentials issue(Role role, String name) {
    return Authority.open(dir.resolve("ca"))
        .issue(new Identity(role, name), dir.resolve(name), "127.0.0.1");
  }
}
