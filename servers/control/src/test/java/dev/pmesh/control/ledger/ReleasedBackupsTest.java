package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.policy.Choice.Action;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.wire.RegistryRequest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each sample is what {@code pmesh control backup} wrote on a cluster of that commit. */
class ReleasedBackupsTest {
  @ParameterizedTest
  @ValueSource(strings = {"d6bc6f4", "98179f1a", "82dfd128", "ec6f335c"})
  void thePolicyAndItsHistoryOpen(String commit) throws IOException {
    Ledger ledger = open(commit);
    Policy policy = ledger.view().policy();
    assertThat(policy.source("route:edit-faith").or(() -> policy.source("edit-faith")))
        .contains(policy.label(List.of("religion")));

    History history = ledger.history();
    assertThat(history.versions())
        .hasSize((int) policy.version())
        .allSatisfy(
            version -> assertThat(history.yaml(version).orElseThrow()).contains("religion"));
    assertThat(history.policy(policy.version()).encode()).isEqualTo(policy.encode());
  }

  @ParameterizedTest
  @ValueSource(strings = {"d6bc6f4", "98179f1a"})
  void theLabelsOfTablesOpen(String commit) throws IOException {
    Ledger ledger = open(commit);
    Policy policy = ledger.view().policy();
    var tables = RegistryRequest.newBuilder().setKey("sql/").setLabels(Empty.getDefaultInstance());
    assertThat(ledger.read(tables.build()).getLabelsMap().values())
        .flatMap(label -> policy.categories(Label.decode(label.toByteArray())))
        .contains("religion");
  }

  @ParameterizedTest
  @ValueSource(strings = {"98179f1a", "82dfd128", "ec6f335c"})
  void choicesAndErasuresOpen(String commit) throws IOException {
    Choices choices = open(commit).choices();
    assertThat(choices.of(3, "ads")).contains(Action.GRANT);
    assertThat(choices.of(30, "ads")).isEmpty();
    assertThat(choices.of(Members.key("zoë"), "training")).contains(Action.GRANT);
    assertThat(List.of("6", "007", "ann", "123e4567-e89b-12d3-a456-426614174000"))
        .allSatisfy(id -> assertThat(choices.of(Members.key(id), "ads")).contains(Action.WITHDRAW));
    assertThat(List.of("6", "9", "ann", "bo"))
        .filteredOn(choices::isErased)
        .containsOnly("9", "bo");
    for (long imported = 100_001; imported < 125_000; imported += 2) {
      assertThat(choices.of(imported, "ads")).contains(Action.WITHDRAW);
      assertThat(choices.of(imported + 1, "training")).contains(Action.GRANT);
    }
  }

  /** As a root does that starts from the backup, and then from its own snapshot. */
  private static Ledger open(String commit) throws IOException {
    Path sample = Path.of("src/test/resources/releases", commit + ".backup.gz");
    try (InputStream in = new GZIPInputStream(Files.newInputStream(sample))) {
      return new Ledger(new Ledger(StateFile.decode(ByteString.readFrom(in), commit)).save());
    }
  }
}
