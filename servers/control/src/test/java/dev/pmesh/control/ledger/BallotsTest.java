package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.link.PackedLists;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentState;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.PackedChoices;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.StampedChoice;
import dev.pmesh.protocol.wire.Stretches;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BallotsTest {
  private static final Policy POLICY =
      Policy.EMPTY.next("{purposes: [ads], categories: {}, destinations: {}}");

  private Ballots ballots = new Ballots(ConsentState.newBuilder().setEdition(5).build(), POLICY);

  private Outcome cast(List<StampedChoice> choices) {
    return cast(ChoiceBatch.newBuilder().addAllChoices(choices));
  }

  private Outcome cast(ChoiceBatch.Builder batch) {
    Outcome outcome = ballots.cast(batch.build(), Stretches.getDefaultInstance(), false);
    RootState.Builder state = RootState.newBuilder();
    ballots.save(state, FormatsInUse.ofThisBuild());
    ballots = new Ballots(state.getConsent(), POLICY);
    return outcome;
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
      arrived.add(StampedChoices.of(StampedChoices.event(next, "a service", 1, 1)));
      cast(List.of(next));

      Choices inOrder =
          Choices.NONE.with(
              arrived.stream().sorted(StampedChoices.ORDER).map(StampedChoices::plain).toList());
      for (String asked : List.of("ads", "training")) {
        assertThat(ballots.inForce().choices().of(i / 8, asked))
            .isEqualTo(inOrder.of(i / 8, asked));
      }
    }
    assertThat(ballots.inForce().edition()).isEqualTo(405);
  }

  private Outcome castPacked(long stamp, Choice... alike) {
    var rows =
        new PackedLists.Rows(
            Stream.of(alike).mapToLong(Choice::member).toArray(),
            Stream.of(alike).mapToLong(Choice::check).toArray());
    var like =
        PackedChoices.newBuilder()
            .setAction(StampedChoices.of(alike[0], stamp).getAction())
            .setPurpose(alike[0].purpose())
            .setStamp(stamp);
    return cast(ChoiceBatch.newBuilder().addPacked(rows.pack(like.build(), rows.positions())));
  }

  @Test
  void importedChoicesKeepTheOrderOfStampsAlthoughTheyAreNotRemembered() {
    cast(List.of(StampedChoices.of(Choice.withdraw("bob", "ads"), 4)));
    castPacked(
        3, Choice.withdraw("1", "ads"), Choice.withdraw("2", "ads"), Choice.withdraw("ann", "ads"));

    assertThat(cast(List.of(StampedChoices.of(Choice.grant("1", "ads"), 2))).getDoubtedCount())
        .isOne();
    Outcome early =
        castPacked(
            3, Choice.grant("ann", "ads"), Choice.grant("bob", "ads"), Choice.grant("3", "ads"));
    assertThat(early.getLeftOut()).isEqualTo(2);
    assertThat(granted("1", "2", "3", "ann", "bob")).containsExactly("3");

    assertThat(
            castPacked(
                    5,
                    Choice.grant("2", "ads"),
                    Choice.grant("ann", "ads"),
                    Choice.grant("bob", "ads"))
                .getLeftOut())
        .isZero();
    assertThat(granted("1", "2", "3", "ann", "bob")).containsExactly("2", "3", "ann", "bob");
    assertThatThrownBy(() -> castPacked(5, Choice.withdraw("2", "ads")))
        .hasMessageContaining("new stamp");
  }

  private List<String> granted(String... ids) {
    return Stream.of(ids)
        .filter(id -> !StampedChoices.isRefused(ballots.choices(), Choice.grant(id, "ads")))
        .filter(id -> ballots.choices().of(Members.key(id), "ads").isPresent())
        .toList();
  }

  /** Each of the two comes alone or in an import, whichever is first. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void anImportTellsIdsWithOneKeyApart(boolean hersPacked, boolean hisPacked) {
    Choice hers = Choice.withdraw("ann", "ads");
    Choice his = new Choice(hers.member(), Choice.Action.GRANT, "ads", ~hers.check() | 1);
    Choice unchecked = new Choice(Members.key("eve"), Choice.Action.WITHDRAW, "ads");
    choose(unchecked, false);
    choose(Choice.withdraw("bob", "ads"), true);
    choose(hers, hersPacked);
    choose(his, hisPacked);
    choose(Choice.grant("bob", "ads"), hisPacked);
    choose(Choice.grant("eve", "ads"), hisPacked);
    assertThat(granted("ann", "bob", "eve")).containsExactly("bob", "eve");
  }

  private void choose(Choice choice, boolean packed) {
    long now = ballots.inForce().edition();
    var unused = packed ? castPacked(now, choice) : cast(List.of(StampedChoices.of(choice, now)));
  }

  @Test
  void aLateGrantRevivesNoChoiceWhoseSuccessorIsForgotten() {
    cast(List.of(StampedChoices.of(Choice.grant("0", "ads"), 2)));
    cast(crowd(Choice.Action.WITHDRAW, 0, 3));
    cast(List.of(StampedChoices.of(Choice.grant("0", "training"), 1)));
    assertThat(ballots.choices().of(0, "ads")).contains(Choice.Action.WITHDRAW);
    assertThat(ballots.choices().of(0, "training")).contains(Choice.Action.GRANT);

    cast(crowd(Choice.Action.GRANT, 69_999, 4));
    cast(List.of(StampedChoices.of(Choice.grant("69999", "training"), 1)));
    assertThat(ballots.choices().of(69_999, "ads")).contains(Choice.Action.GRANT);
  }

  private static List<StampedChoice> crowd(Choice.Action action, long first, long stamp) {
    return LongStream.range(first, first + 70_000)
        .mapToObj(id -> StampedChoices.of(new Choice(id, action, "ads"), stamp))
        .toList();
  }

  @Test
  void aWithdrawalThatWasStampedBeforeAResumeIsStampedAgain() {
    Stretches resumed = Stretches.newBuilder().setResumed(5).build();
    ChoiceBatch.Builder batch =
        ChoiceBatch.newBuilder()
            .setStamped(Histories.at(0, 4))
            .addChoices(StampedChoices.of(Choice.withdraw("7", "ads"), 4));
    assertThatThrownBy(() -> ballots.cast(batch.build(), resumed, false))
        .hasMessageContaining("new stamp");
    batch.getChoicesBuilder(0).setStamp(5);
    ballots.cast(batch.build(), resumed, false);
    assertThat(ballots.inForce().choices().of(7, "ads")).contains(Choice.Action.WITHDRAW);
  }

  @Test
  void aGrantIsRefusedOnceTheWithdrawalThatOvertookItMayBeForgotten() {
    cast(
        LongStream.range(0, 70_000)
            .mapToObj(id -> StampedChoices.of(Choice.withdraw("" + id, "ads"), 2))
            .toList());

    Outcome late =
        cast(
            List.of(
                StampedChoices.of(Choice.grant("70000", "ads"), 1),
                StampedChoices.of(Choice.grant("7", "ads"), 1)));
    assertThat(late.getDoubtedList()).containsExactly(1);
    assertThat(ballots.inForce().choices().of(70_000, "ads")).contains(Choice.Action.GRANT);
    cast(List.of(StampedChoices.of(Choice.grant("8", "ads"), 3)));
    assertThat(ballots.inForce().choices().of(7, "ads")).contains(Choice.Action.WITHDRAW);
    assertThat(ballots.inForce().choices().of(8, "ads")).contains(Choice.Action.GRANT);
  }
}
