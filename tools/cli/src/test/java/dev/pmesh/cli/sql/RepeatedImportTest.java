package dev.pmesh.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import dev.pmesh.cli.Pmesh;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RepeatedImportTest extends OnALocalCluster {
  @Test
  void anImportThatIsRunAgainUndoesNoWithdrawalFromSinceItBegan() throws Exception {
    String policy = "{purposes: [ads], categories: {}, destinations: {}, consent: {ads: opt_in}}";
    pmesh(
        0,
        "up",
        "--topology",
        file("topology.json", "{\"queues\": 0, \"shards\": 0}"),
        "--policy",
        file("policy.yaml", policy));
    pmesh(0, "consent", "withdraw", "7", "ads");
    String rows =
        file("choices.csv", "member,purpose,choice\n7,ads,grant\n8,ads,grant\n42,ads,grant\n");

    cutShort(rows, "0 of 3");
    assertThat(consenting()).isEmpty();
    pmesh(0, "consent", "withdraw", "42", "ads");

    String shown = pmesh(0, "consent", "import", rows);
    assertThat(consenting()).containsExactly(7L, 8L);
    assertThat(shown).contains("since the import began: 1");
    pmesh(0, "consent", "import", rows);
    assertThat(consenting())
        .as("after a whole run it is a new import")
        .containsExactly(7L, 8L, 42L);

    cutShort(rows, "3 of 3");
    pmesh(0, "consent", "withdraw", "8", "ads");
    assertThat(pmesh(0, "consent", "import", rows)).contains("since the import began: 1");
    assertThat(consenting()).as("the first run had granted hers").containsExactly(7L, 42L);
    pmesh(0, "consent", "grant", "8", "ads");

    String erasure = "member,purpose,choice\n8,,erase\n";
    assertThat(pmesh(1, "consent", "import", file("back.csv", erasure + "8,ads,grant")))
        .contains("row 3: a grant cannot follow");
    assertThat(consenting()).containsExactly(7L, 8L, 42L);
    assertThat(pmesh(0, "consent", "import", "--complete", file("erased.csv", erasure)))
        .contains("erase --again", "count as complete");
    assertThat(consenting()).containsExactly(7L, 42L);
    assertThat(pmesh(1, "consent", "import")).contains("give a FILE");
  }

  /** The run ends as it shows that progress. */
  private void cutShort(String rows, String progress) {
    PrintWriter broken =
        new PrintWriter(new StringWriter()) {
          @Override
          public void write(String text, int from, int length) {
            Preconditions.checkState(!text.contains(progress), "cut short");
          }
        };
    assertThat(Pmesh.showingOn(broken, "consent", "import", rows, "--cluster=" + cluster().dir()))
        .isNotZero();
  }

  private List<Long> consenting() {
    try (var admin =
        new AdminClient(cluster().credentials(Role.ADMIN), cluster().controlAddresses())) {
      Choices all = admin.consent().inForce().choices();
      return Stream.of(7L, 8L, 42L)
          .filter(member -> all.of(member, "ads").equals(Optional.of(Choice.Action.GRANT)))
          .toList();
    }
  }
}
