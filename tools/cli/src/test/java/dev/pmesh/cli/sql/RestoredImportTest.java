package dev.pmesh.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class RestoredImportTest extends OnALocalCluster {
  @Test
  void rootsThatMayHaveLostAnImportsStartLetItsNextRunLiftNoWithdrawal() throws Exception {
    String policy =
        file(
            "policy.yaml",
            "{purposes: [ads], categories: {}, destinations: {}, consent: {ads: opt_in}}");
    pmesh(
        0,
        "up",
        "--topology",
        file("topology.json", "{\"queues\": 0, \"shards\": 0, \"reserve_ms\": 0}"),
        "--policy",
        policy);
    pmesh(0, "down");
    Files.move(dir.resolve("cluster"), dir.resolve("original"));
    Process copy =
        new ProcessBuilder("cp", "-a", "original", "cluster").directory(dir.toFile()).start();
    assertThat(copy.waitFor()).isZero();
    assertThat(pmesh(1, "up", "--policy", policy)).contains("--resume");
    pmesh(0, "policy", "apply", policy, "--resume", "--timeout=240");
    pmesh(0, "consent", "withdraw", "42", "ads");

    String rows = file("choices.csv", "member,purpose,choice\n8,ads,grant\n42,ads,grant\n");
    assertThat(pmesh(0, "consent", "import", rows))
        .contains("since the import began: 1", "fenced: 1", "run it again");
    assertThat(pmesh(0, "consent", "import", rows)).contains("fenced: 2");
  }
}
