package dev.pmesh.cli.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.cli.Pmesh.Run;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.control.ControlNode;
import dev.pmesh.control.NodeConfig;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.local.Ports;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminCommandsTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [%s]}
      destinations:
        ads: {kind: service, purposes: [ads]}
      """;

  @TempDir Path dir;
  private final String address = "127.0.0.1:" + Ports.free();

  @Test
  void anAdminAndAnOwnerChangeThePolicyAndGoBack() throws IOException {
    String tight =
        file("tight.yaml", "\uFEFF" + POLICY.formatted("matchmaking").replace("\n", "\r\n"));
    String loose = file("loose.yaml", POLICY.formatted("matchmaking, ads"));
    String wrong = file("wrong.yaml", POLICY.formatted("adz"));
    ClusterFolder folder = new ClusterFolder(dir);
    var credentials =
        Authority.open(folder.authorityDir())
            .issue(new Identity(Role.CONTROL, "root"), dir.resolve("tls"));
    assertThat(pmesh(3, "status", "--timeout=1").err()).contains(address);

    try (ControlNode node = ControlNode.start(loneRoot(), credentials)) {
      assertThat(pmesh(0, "policy", "apply", tight, "-m", "first").out())
          .contains("Version 1 replaces version 0");
      assertThat(pmesh(1, "policy", "apply", wrong).err()).contains(wrong + ":3:", "adz");
      assertThat(
              json(pmesh(1, "policy", "apply", tight, "--replaces=0", "--json"))
                  .get("error")
                  .asText())
          .isEqualTo("ABORTED");
      assertThat(pmesh(1, "policy", "shadow", wrong).err()).contains(wrong + ":3:");
      assertThat(pmesh(1, "policy", "approve", wrong).err()).contains(wrong + ":3:");
      pmesh(0, "policy", "shadow", loose);
      assertThat(pmesh(1, "status").out())
          .contains("version 1 is fenced", "shadow", "leader", "No warden can grant");

      assertThat(pmesh(1, "policy", "apply", loose).err()).contains("privacy", "religion");
      assertThat(pmesh(0, "policy", "approve", loose, "--owner=privacy").out())
          .contains("can be applied");
      assertThat(json(pmesh(0, "policy", "apply", loose, "--json")).get("version").asLong())
          .isEqualTo(2);
      pmesh(0, "policy", "rollback", "1", "-m", "one\nline\u202E");

      assertThat(pmesh(0, "policy", "history").out().lines())
          .hasSize(3)
          .anyMatch(line -> line.endsWith("one\uFFFDline\uFFFD"))
          .anyMatch(line -> line.contains("approved by privacy"));
      assertThat(pmesh(0, "policy", "show", "2").out())
          .isEqualToIgnoringNewLines(Files.readString(Path.of(loose)));
      pmesh(1, "policy", "show", "--at=2001-01-01T00:00:00Z");
      assertThat(pmesh(0, "policy", "show", "--at=2999-01-01").err()).contains("Version 3");
      assertThat(json(pmesh(1, "status", "--json")).get("fenced").isNumber()).isTrue();
      assertThat(pmesh(1, "control", "retire-cell", "a", "--into=b").err()).contains("no cell a");

      String backup = dir.resolve("backup").toString();
      pmesh(0, "control", "backup", backup);
      assertThat(pmesh(1, "control", "backup", backup).err()).contains("exists");
      assertThat(StateFile.read(Path.of(backup)).getHistoryCount()).isEqualTo(3);
    }
  }

  @Test
  void statusNamesTheHoldersOfCertificatesThatExpireSoon() throws IOException {
    Authority usual = Authority.open(new ClusterFolder(dir).authorityDir());
    Authority brief = usual.issuingFor(Duration.ofHours(1));
    var own = brief.issue(new Identity(Role.CONTROL, "root"), dir.resolve("tls"));
    var late = brief.issue(new Identity(Role.SERVICE, "ads"), dir.resolve("ads"));
    var renewed = usual.issue(new Identity(Role.SERVICE, "ranker"), dir.resolve("ranker"));

    try (ControlNode node = ControlNode.start(loneRoot(), own)) {
      pmesh(0, "policy", "history");
      for (var service : List.of(late, renewed)) {
        try (var client = new AdminClient(service, List.of(address))) {
          assertThat(client.registry().get("key")).isEmpty();
        }
      }

      assertThat(pmesh(0, "status").out())
          .contains("certificate of control root", "certificate of service ads", "expires at")
          .doesNotContain("ranker");
      assertThat(pmesh(1, "doctor", "--database=127.0.0.1:" + Ports.free()).err())
          .contains("certificate of service ads");
    }
  }

  private NodeConfig loneRoot() {
    List<Member> roots = List.of(new Member("root", address));
    return new NodeConfig(
        "root",
        dir.resolve("root"),
        roots,
        null,
        null,
        NodeConfig.DEFAULT_TERM,
        NodeConfig.MAX_TERM,
        null,
        Duration.ofDays(1));
  }

  private String file(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text).toString();
  }

  private Run pmesh(int expectedCode, String... args) {
    String[] where = {"--cluster=" + dir, "--control=" + address};
    return Pmesh.expect(expectedCode, ObjectArrays.concat(args, where, String.class));
  }

  private static JsonNode json(Run run) throws IOException {
    return new ObjectMapper().readTree(run.out());
  }
}
