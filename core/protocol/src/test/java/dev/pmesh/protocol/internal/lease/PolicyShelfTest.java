package dev.pmesh.protocol.internal.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Screen;
import dev.pmesh.protocol.wire.PolicyUpdate;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PolicyShelfTest {
  private static final String TEXT =
      "{purposes: [ads], categories: {}, destinations: {}, consent: {ads: opt_out}}";

  private final Policy first = Policy.EMPTY.next(TEXT).inForce(1, Choices.NONE);
  private final Policy second = after(first, Choice.withdraw("7", "ads"));
  private final Policy third =
      after(second, Choice.grant("7", "ads"), Choice.withdraw("5000", "ads"));
  private final Policy held = PolicyShelf.unpack(PolicyShelf.pack(second));
  private final Screen kept = held.consent().screenFor(List.of("ads"));

  private static Policy after(Policy policy, Choice... choices) {
    return policy.inForce(policy.edition() + 1, policy.choices().with(List.of(choices)));
  }

  @Test
  void aHolderOfAnEditionThatTheGrantorSkippedGetsADelta() {
    PolicyShelf shelf = new PolicyShelf();
    shelf.add(first);
    shelf.add(third);
    PolicyUpdate pushed = shelf.from(1);

    assertThat(shelf.from(2).hasBase()).isTrue();
    assertThat(PolicyShelf.fits(pushed, held)).isTrue();
    assertThat(PolicyShelf.apply(pushed, held).edition()).isEqualTo(3);
    assertThat(kept.exceptions()).containsExactly(5000);
  }

  @Test
  void manyChoicesAreSentWholeOnlyToAHolderThatAsks() {
    long[] many = new Random(1).longs(20_000, 0, Long.MAX_VALUE).toArray();
    PolicyShelf shelf = new PolicyShelf();
    shelf.add(second);
    // As after a snapshot, these did not come from the choices before.
    shelf.add(second.inForce(3, Choices.NONE.withAll(Choice.Action.WITHDRAW, "ads", many)));

    assertThat(shelf.pushFrom(2).getVersion()).isEqualTo(3);
    assertThat(PolicyShelf.fits(shelf.pushFrom(2), held)).isFalse();
    assertThat(PolicyShelf.apply(shelf.from(2), held).edition()).isEqualTo(3);
    assertThat(kept.exceptions().length).isEqualTo(many.length);
  }

  @Test
  void whatWasCompiledFromAVersionFollowsAWholeCopyOfIt() {
    assertThat(PolicyShelf.apply(PolicyShelf.pack(third), held).edition()).isEqualTo(3);
    assertThat(kept.exceptions()).containsExactly(5000);
  }
}
