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
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class AdminCommandsTest {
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

  /** With a list in force, PostgreSQL refuses every client of an intermediate that has none. */
  @Test
  void theFirstListOfARootThatMayHaveIntermediatesNeedsAnAdminsWord() throws Exception {
    Path company = new ClusterFolder(dir).authorityDir();
    writeUnconstrainedRoot(company);
    Authority root = Authority.open(company);
    var own = root.issue(new Identity(Role.CONTROL, "root"), dir.resolve("tls"));
    var admin = root.issue(new Identity(Role.ADMIN, "reader"), dir.resolve("reader"));
    String signer = "--authority=" + company;

    try (ControlNode node = ControlNode.start(loneRoot(), own);
        var client = new AdminClient(admin, List.of(address))) {
      pmesh(0, "control", "found");
      assertThat(pmesh(0, "control", "revoke", "--serial=1", signer).err())
          .contains("--intermediates-listed");
      Revocations unsigned = client.directory().getRevoked();
      assertThat(unsigned.getCertificatesList()).hasSize(1);
      assertThat(unsigned.getListsList()).isEmpty();

      assertThat(pmesh(0, "control", "revoke", signer, "--intermediates-listed").err())
          .doesNotContain("no database can confirm");
      assertThat(client.directory().getRevoked().getListsList()).hasSize(1);

      assertThat(pmesh(0, "control", "revoke", "--serial=2", signer).err())
          .doesNotContain("no database can confirm");
      Revocations signed = client.directory().getRevoked();
      assertThat(signed.getCertificatesList()).hasSize(2);
      assertThat(RevocationLists.outdated(signed)).isEmpty();
      assertThat(Authority.open(dir.resolve("own")).mayLockOutIntermediates(unsigned)).isFalse();
    }
  }

  public static void writeUnconstrainedRoot(Path folder) throws Exception {
    KeyPair pair = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X500Principal name = new X500Principal("CN=company");
    Instant now = Instant.now();
    var draft =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(now.minus(Duration.ofDays(1))),
                Date.from(now.plus(Duration.ofDays(900))),
                name,
                pair.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(true));
    var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(pair.getPrivate());
    Files.createDirectories(folder);
    writePem(folder.resolve("ca.pem"), "CERTIFICATE", draft.build(signer).getEncoded());
    writePem(folder.resolve("ca-key.pem"), "PRIVATE KEY", pair.getPrivate().getEncoded());
  }

  private static void writePem(Path file, String kind, byte[] der) throws IOException {
    try (var out = new PemWriter(Files.newBufferedWriter(file))) {
      out.writeObject(new PemObject(kind, der));
    }
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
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
