package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.control.raft.StateFile;
import dev.pmesh.protocol.wire.Formats;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FormatStepsTest {
  private static final Map<String, Integer> STATE_2 = Map.of("roots-state", 2);

  @Test
  void aReleasedStateKeepsItsFormatUntilTheUpgradeAndIsWrittenOnlyAfterItsOwnFence()
      throws IOException {
    Ledger ledger = sample("format-1");
    long edition = ledger.inForce().edition();
    assertThat(ledger.save().getFormat()).isOne();

    ledger.apply(FormatSteps.requiring(STATE_2).build());
    Formats first = formats(ledger);
    assertThat(first.getEdition()).isEqualTo(edition + 1).isEqualTo(ledger.inForce().edition());
    assertThat(first.getRequiredAt()).isEqualTo(ledger.view().directory().getRevision());
    assertThat(ledger.save().getFormat()).isEqualTo(2);

    ledger.apply(FormatSteps.requiring(Map.of("roots-state", 1)).build());
    ledger.apply(FormatSteps.writing(first).build());
    assertThat(formats(ledger).getRequiredMap()).isEqualTo(STATE_2);
    assertThat(formats(ledger).getWrittenMap()).isEmpty();
    ledger.apply(FormatSteps.writing(formats(ledger)).build());
    assertThat(formats(new Ledger(ledger.save())).getWrittenMap()).isEqualTo(STATE_2);
  }

  @Test
  void opensAStateOfFormat2() throws IOException {
    Ledger ledger = sample("format-2");
    assertThat(ledger.save().getFormat()).isEqualTo(2);
    assertThat(formats(ledger).getWrittenMap())
        .isEqualTo(Map.of("roots-state", 2, "sql-schema", 7));
    assertThat(ledger.view().policy().version()).isPositive();
  }

  @Test
  void aRootStopsAtAFormatThatItDoesNotKnow() throws IOException {
    Ledger ledger = sample("format-1");
    assertThatThrownBy(() -> ledger.apply(FormatSteps.requiring(Map.of("later", 1)).build()))
        .hasMessageContainingAll("too old", "later");
  }

  private static Ledger sample(String folder) throws IOException {
    return new Ledger(StateFile.read(Path.of("src/test/resources", folder, "backup")));
  }

  private static Formats formats(Ledger ledger) {
    return ledger.view().directory().getFormats();
  }
}
