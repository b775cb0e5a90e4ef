package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.protocol.wire.CellEntry;
import dev.pmesh.protocol.wire.Directory;
import java.util.List;
import org.junit.jupiter.api.Test;

class AwaitedWardensTest {
  @Test
  void wardensThatReplaceAwaitedOnesAreAwaitedInTheirPlace() {
    Directory waiting =
        Directory.newBuilder()
            .addCells(cell("w0", "w1", "w2"))
            .addAllAwaitedWardens(List.of("w1", "w2"))
            .build();
    Directory renamed = Cells.register(waiting, cell("w0", "w3", "w4"));
    assertThat(renamed.getAwaitedWardensList()).containsExactly("w3", "w4");
    Directory heard = Cells.heard(renamed, "w3");
    assertThat(heard.getAwaitedWardensList()).isEmpty();
    assertThat(Cells.register(heard, cell("w0", "w5", "w6")).getAwaitedWardensList()).isEmpty();
  }

  @Test
  void anExcusedCellIsReadThoughItReturnsUnderOtherNames() {
    Directory excused =
        Directory.newBuilder()
            .addCells(cell("w0", "w1", "w2"))
            .addAllAbsentWardens(List.of("w1", "w2"))
            .build();
    Directory heard = Cells.heard(Cells.register(excused, cell("w0", "w3", "w4")), "w3");
    assertThat(heard.getAbsentWardensList()).isEmpty();
    assertThat(heard.getUnreadCellsList()).containsExactly("cell1");
  }

  @Test
  void wardensWhoseSuccessionWasLostAreTakenBackOnlyWhileTheirCellIsInDoubt() {
    Directory backup = Directory.newBuilder().addCells(cell("w0", "w1", "w2")).build();
    CellEntry present = cell("w3", "w4", "w5");
    assertThat(Cells.reinstate(backup, present, true).getCellsList()).containsExactly(present);
    Directory excused = backup.toBuilder().addAllAbsentWardens(List.of("w0", "w1", "w2")).build();
    assertThat(Cells.reinstate(excused, present, false).getAbsentWardensList())
        .containsExactly("w3", "w4", "w5");
    assertThatThrownBy(() -> Cells.reinstate(backup, present, false))
        .hasMessageContaining("which hold its audit");
  }

  private static CellEntry cell(String... wardens) {
    CellEntry.Builder cell = CellEntry.newBuilder().setName("cell1");
    List.of(wardens).forEach(name -> cell.addWardensBuilder().setName(name));
    return cell.build();
  }
}
