package dev.pmesh.protocol.internal.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.wire.DiskPosition;
import dev.pmesh.protocol.wire.Farewell;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.Seat;
import java.util.List;
import org.junit.jupiter.api.Test;

class FarewellsTest {
  private static final Seat HEIR = Seat.newBuilder().setName("a").setIncarnation(1).build();
  private static final Seat LEFT = Seat.newBuilder().setName("b").setIncarnation(2).build();
  private static final Seat BACK = LEFT.toBuilder().setIncarnation(3).build();
  private static final RootReport TOLD =
      RootReport.newBuilder()
          .setSeat(HEIR)
          .setPhase(RootReport.Phase.MEMBER)
          .addFarewells(Farewell.newBuilder().setSeat(LEFT).setHeir(HEIR).setDisk(log(9)))
          .build();

  @Test
  void onlyTheLogThatLeftMakesAPair() {
    RootReport.Builder back = RootReport.newBuilder().setSeat(BACK);

    assertThat(Farewells.arePair(3, List.of(TOLD, back.build()))).isFalse();
    assertThat(Farewells.arePair(3, List.of(TOLD, back.setDisk(log(8)).build()))).isFalse();
    assertThat(Farewells.arePair(3, List.of(TOLD, back.setDisk(log(9)).build()))).isTrue();
  }

  @Test
  void anHeirForgetsIfASuccessorMayHaveVotedOrItsOwnLogIsShort() {
    var unchanged = new Farewells.Ending(List.of(HEIR, LEFT), 9);
    var joint = new Farewells.Ending(List.of(HEIR, LEFT, BACK), 9);

    assertThat(Farewells.kept(TOLD, unchanged, log(9))).hasSize(1);
    assertThat(Farewells.kept(TOLD, unchanged, log(8))).isEmpty();
    assertThat(Farewells.kept(TOLD, joint, log(9))).isEmpty();
  }

  private static DiskPosition log(long index) {
    return DiskPosition.newBuilder().setWitness(true).setIndex(index).build();
  }
}
