package dev.pmesh.cli.kafka;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cli.Pmesh;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.StockKafka;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands on an unmodified broker that knows its clients by SASL. */
@Timeout(300)
class StockBrokersTest {
  private static final String POLICY =
      """
      purposes: [matchmaking]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        events: {kind: topic, carrier: true}
      sources:
        topic:events: [religion]
      """;
  private static final String APP = "--principal=User:app";

  @TempDir Path dir;

  @AfterEach
  void down() {
    pmesh(0, "down");
  }

  @Test
  void eachCommandDoesWhatItsLoginMayAndSaysWhatIsLeft() throws IOException {
    pmesh(0, "up", "--policy", Files.writeString(dir.resolve("policy.yaml"), POLICY).toString());
    var tls =
        new ClusterFolder(dir.resolve("cluster")).credentials(new Identity(Role.PLAIN, "kafka"));
    try (var stock = new StockKafka(dir.resolve("stock"), tls)) {
      String admin = file("admin", stock.login("SASL_SSL", "SCRAM-SHA-512", "admin"));
      String app = file("app", stock.login("SASL_PLAINTEXT", "PLAIN", "app"));
      assertThat(pmesh(0, "kafka", "create", "events", admin)).contains("Partitions of events: 3");
      assertThat(pmesh(0, "policy", "init", admin)).contains("\"topic:events\": {kind: topic");
      assertThat(pmesh(1, "kafka", "acls", app))
          .contains("needed: User:app may WRITE TOPIC events", "may not manage the ACLs");
      assertThat(pmesh(1, "doctor", admin, APP))
          .contains("missing ACL: User:app may READ TOPIC events");

      pmesh(0, "kafka", "acls", admin, APP, "--principal=User:crm");
      assertThat(pmesh(1, "doctor", admin, APP))
          .contains("User:crm may READ TOPIC events without an enforcer");
      assertThat(pmesh(1, "kafka", "acls", admin, APP)).doesNotContain("removed");
      pmesh(0, "kafka", "acls", admin, APP, "--revoke=User:crm");
      assertThat(pmesh(0, "doctor", admin, APP))
          .contains("have the logins of [User:app]", "transactions, keyed state")
          .doesNotContain("unencrypted", "secret");
      assertThat(pmesh(1, "doctor", app))
          .contains("lacks DESCRIBE on the cluster", "unencrypted")
          .doesNotContain("DESCRIBE_CONFIGS", "secret");

      pmesh(0, "kafka", "adopt", "events", app);
      assertThat(pmesh(0, "kafka", "cut-over", "events", app))
          .contains("require labels from offsets");
    }
    try (var open =
        new StockKafka(dir.resolve("open"), tls, "allow.everyone.if.no.acl.found=true")) {
      String admin = file("open", open.login("SASL_SSL", "SCRAM-SHA-512", "admin"));
      pmesh(0, "kafka", "acls", admin, APP);
      assertThat(pmesh(1, "doctor", admin, APP)).contains("allow.everyone.if.no.acl.found");
    }
  }

  /** As an editor on Windows saves it. */
  private String file(String name, Map<String, String> login) throws IOException {
    String text =
        login.entrySet().stream().map(Object::toString).collect(joining("\r\n", "\uFEFF", ""));
    return "--command-config=" + Files.writeString(dir.resolve(name + ".properties"), text);
  }

  private String pmesh(int expectedCode, String... args) {
    return Pmesh.run(dir.resolve("cluster"), expectedCode, args);
  }
}
