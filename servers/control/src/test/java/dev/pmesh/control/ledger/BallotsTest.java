package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentState;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.StampedChoice;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BallotsTest {
  private Ballots ballots = new Ballots(ConsentState.getDefaultInstance(), Policy.EMPTY);

  private void cast(List<StampedChoice> choices) {
    ballots.cast(ChoiceBatch.newBuilder().addAllChoices(choices).build(), false);
    RootState.Builder state = RootState.newBuilder();
    ballots.save(state);
    ballots = new Ballots(state.getConsent(), Policy.EMPTY);
  }

  @Test
  void choicesTakeEffectInTheOrderOfTheirStampsHoweverTheyArrive() {
    var random = new Random(1);
    List<StampedChoice> arrived = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      String member = "" + i / 8;
      String purpose = random.nextBoolean() ? "ads" : "training";
      var any =
          List.of(
              Choice.grant(member, purpose),
              Choice.withdraw(member, purpose),
              Choice.erase(member));
      StampedChoice next = StampedChoices.of(any.get(random.nextInt(3)), 1 + random.nextInt(5));
      arrived.add(StampedChoices.of(StampedChoices.event(next, "a service", 1)));
      cast(List.of(next));

      Choices inOrder =
          Choices.NONE.with(
              arrived.stream().sorted(StampedChoices.ORDER).map(StampedChoices::plain).toList());
      for (String asked : List.of("ads", "training")) {
        assertThat(ballots.inForce().choices().of(i / 8, asked))
            .isEqualTo(inOrder.of(i / 8, asked));
      }
    }
    assertThat(ballots.inForce().edition()).isEqualTo(400);
  }

  @Test
  void aGrantIsRefusedOnceTheWithdrawalThatOvertookItMayBeForgotten() {
    cast(
        LongStream.range(0, 70_000)
            .mapToObj(id -> StampedChoices.of(Choice.withdraw("" + id, "ads"), 2))
            .toList());

    assertThatThrownBy(() -> cast(List.of(StampedChoices.of(Choice.grant("7", "ads"), 1))))
        .hasMessageContaining("too old");
    cast(List.of(StampedChoices.of(Choice.grant("8", "ads"), 3)));
    assertThat(ballots.inForce().choices().of(7, "ads")).contains(Choice.Action.WITHDRAW);
    assertThat(ballots.inForce().choices().of(8, "ads")).contains(Choice.Action.GRANT);
  }
}
