package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.CellEntry.State;
import dev.pmesh.protocol.wire.Directory;
import org.junit.jupiter.api.Test;

class RetirementTest {
  @Test
  void aRetirementThatHasSealedNothingCanBeCalledOff() {
    Directory.Builder both = Directory.newBuilder();
    both.addCellsBuilder().setName("old");
    both.addCellsBuilder().setName("heir");
    CellEntry.Builder step = CellEntry.newBuilder().setName("old").setHeir("heir");
    Directory begun = Cells.retire(both.build(), step.setState(State.RETIRING).build());
    assertThat(begun.getCells(0).getState()).isEqualTo(State.RETIRING);

    State after = Cells.retire(begun, step.setState(State.ACTIVE).build()).getCells(0).getState();
    ExpectedFailure.of("retire-with-warden-down", () -> assertThat(after).isEqualTo(State.ACTIVE));
  }
}
