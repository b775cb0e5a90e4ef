package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentState;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Stretches;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two ids with one key. Each choice passes through an audit record, and the state a snapshot. */
class SharedKeysTest {
  private static final String HERS = "member-13165";
  private static final String HIS = "0775232873828438";

  private static final Policy POLICY =
      Policy.EMPTY.next(
          "{purposes: [ads, training], categories: {}, destinations: {},"
              + " consent: {ads: opt_out, training: opt_in}}");

  private Ballots ballots = new Ballots(ConsentState.newBuilder().setEdition(5).build(), POLICY);

  private Outcome cast(Choice... choices) {
    ChoiceBatch.Builder batch = ChoiceBatch.newBuilder();
    for (Choice choice : choices) {
      var stamped = StampedChoices.of(choice, ballots.inForce().edition());
      batch.addChoices(StampedChoices.of(StampedChoices.event(stamped, "a service", 1, 1)));
    }
    Outcome outcome = ballots.cast(batch.build(), Stretches.getDefaultInstance(), false);
    RootState.Builder state = RootState.newBuilder();
    ballots.save(state, FormatsInUse.ofThisBuild());
    ballots = new Ballots(state.getConsent(), POLICY);
    return outcome;
  }

  private boolean admits(String id, String purpose) {
    return ballots.inForce().consent().screenFor(List.of(purpose)).admits(Members.key(id));
  }

  @Test
  void hisGrantLiftsNoWithdrawalOfHers() {
    assertThat(Members.key(HIS)).isEqualTo(Members.key(HERS));
    cast(Choice.withdraw(HERS, "ads"));
    assertThat(cast(Choice.grant("other", "ads"), Choice.grant(HIS, "ads")).getDoubtedList())
        .containsExactly(1);
    assertThat(admits(HERS, "ads")).isFalse();
    cast(Choice.withdraw(HIS, "ads"));
    cast(Choice.grant(HIS, "ads"));
    assertThat(admits(HERS, "ads")).isFalse();
  }

  @Test
  void hisGrantsEndOnceSheHasChosenAnything() {
    cast(Choice.grant(HIS, "training"));
    assertThat(admits(HIS, "training")).isTrue();
    cast(Choice.withdraw(HERS, "ads"));
    assertThat(admits(HERS, "training")).isFalse();
  }

  @Test
  void herErasureIsNotHisAndOutlastsHisGrant() {
    cast(Choice.erase(HERS));
    cast(Choice.grant(HIS, "ads"));
    assertThat(ballots.choices().isErased(HERS)).isTrue();
    assertThat(ballots.choices().isErased(HIS)).isFalse();
    cast(Choice.erase(HIS));
    assertThat(ballots.choices().isErased(HERS)).isTrue();
    assertThat(ballots.choices().isErased(HIS)).isTrue();
  }

  @Test
  void anErasureThatNamesOnlyAKeyIsOfEachIdWithIt() {
    cast(new Choice(Members.key(HERS), Choice.Action.ERASE, ""));
    cast(Choice.erase(HIS));
    assertThat(ballots.choices().isErased(HERS)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "ann, ann",
    "-7, -7",
    "007, 007",
    "0A1B2C3D00004000800000000000FFFF, 0a1b2c3d-0000-4000-8000-00000000ffff"
  })
  void aMemberLiftsHerOwnRefusalsHoweverSheSpellsHerId(String first, String later) {
    cast(Choice.withdraw(first, "ads"), Choice.withdraw("07", "training"));
    cast(Choice.erase(first));
    assertThat(ballots.choices().isErased(later)).isTrue();
    assertThat(cast(Choice.grant(later, "ads")).getDoubtedList()).isEmpty();
    assertThat(admits(first, "ads")).isTrue();
    assertThat(ballots.choices().isErased(first)).isFalse();
  }
}
