package dev.pmesh.control.root;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.PackedLists;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.PackedChoices;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.StampedChoice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RecordedChoicesTest {
  private static final long OURS = 1;
  private static final long ANOTHER = 2;
  private static final Choice GRANT = Choice.grant("42", "ads");
  private static final Choice WITHDRAW = Choice.withdraw("42", "ads");

  @Test
  void aGrantLiftsOnlyARefusalThatIsEarlierByStampAndByRecord() {
    assertThat(consents(of(WITHDRAW, 3, OURS), of(GRANT, 4, OURS))).isTrue();
    assertThat(consents(of(WITHDRAW, 4, OURS), of(GRANT, 3, OURS))).as("held up").isFalse();
    assertThat(consents(of(GRANT, 9, OURS), of(WITHDRAW, 3, OURS))).as("rolled back").isFalse();
  }

  @Test
  void anotherControlPlanesStampsOutrankNothingButItsRefusalsCount() {
    assertThat(consents(of(GRANT, 9, OURS), of(WITHDRAW, 2, ANOTHER))).isFalse();
    assertThat(consents(of(WITHDRAW, 2, OURS), of(GRANT, 9, ANOTHER))).isFalse();
    assertThat(consents(of(WITHDRAW, 9, ANOTHER), of(GRANT, 2, OURS))).isTrue();
  }

  @Test
  void aLateCellsWithdrawalStandsHoweverManyGrantsHaveComeSinceTheResume() {
    RootState.Builder state = RootState.newBuilder().setFormat(Ledger.FORMAT).setLineage(OURS);
    state.setSuspended(true).getConsentBuilder().setHorizon(2).setEdition(3);
    Ledger restored = new Ledger(state.build());
    Policy policy = Policy.EMPTY.next("{purposes: [ads], categories: {}, destinations: {}}");
    Command.Builder resume = Ledger.command();
    resume
        .getVersionBuilder()
        .setResume(true)
        .setDelta(ByteString.copyFrom(policy.deltaFrom(Policy.EMPTY)));
    assertThat(restored.apply(resume.build()).getMessage()).isEmpty();
    RootState.Builder later = restored.save().toBuilder();
    later.getConsentBuilder().setHorizon(100).setEdition(101);
    Supplier<Ledger> ledger = () -> new Ledger(later.build());

    assertThat(consents(ledger.get(), of(WITHDRAW, 3, OURS))).isFalse();
    assertThat(consents(ledger.get(), of(WITHDRAW, 3, OURS), of(GRANT, 50, OURS))).isTrue();
    assertThat(consents(ledger.get(), of(WITHDRAW, 2, OURS))).as("lifted in the backup").isTrue();
  }

  /** A padded id takes the roots' slow path, where a low stamp would lose to what is forgotten. */
  @Test
  void anImportOfAnotherPlaneCountsHoweverLowItsStampIs() {
    RootState.Builder state = RootState.newBuilder().setFormat(Ledger.FORMAT).setLineage(OURS);
    state.setSuspended(true).getConsentBuilder().setHorizon(100).setEdition(101);
    Ledger ledger = new Ledger(state.build());
    List<Choice> imported = List.of(WITHDRAW, Choice.withdraw("007", "ads"));
    RecordedImports recorded = new RecordedImports(ledger, new RecordedChoices(ledger));
    var like =
        PackedChoices.newBuilder()
            .setAction(StampedChoice.Action.WITHDRAW)
            .setPurpose("ads")
            .setStamp(2)
            .build();
    for (Choice choice : imported) {
      var rows = new PackedLists.Rows(new long[] {choice.member()}, new long[] {choice.check()});
      PackedLists.events(rows.pack(like, rows.positions()), "an admin", 1, ANOTHER)
          .forEach(event -> recorded.add(event, 0));
    }

    ledger.apply(
        Ledger.command()
            .setChoices(ChoiceBatch.newBuilder().addAllPacked(recorded.sift()).setRecovered(true))
            .build());

    assertThat(imported).allMatch(choice -> StampedChoices.isRefused(ledger.choices(), choice));
  }

  /** Since an import, the roots doubt her old grant. Taken for erased, she would lose her rows. */
  @Test
  void anErasureThatAGrantHasLiftedIsNotMadeAgain() {
    Choice erase = Choice.erase("42");
    List<AuditEvent> audit =
        new ArrayList<>(
            List.of(
                of(WITHDRAW, 1, OURS),
                of(erase, 2, OURS),
                of(GRANT, 3, OURS),
                of(WITHDRAW, 4, OURS)));
    Ledger ledger =
        new Ledger(
            RootState.newBuilder()
                .setFormat(Ledger.FORMAT)
                .setLineage(OURS)
                .setSuspended(true)
                .build());
    recover(ledger, audit.stream().map(StampedChoices::of).toList());
    var imported = ChoiceBatch.newBuilder().setRecovered(true);
    imported
        .addPackedBuilder()
        .setAction(StampedChoice.Action.WITHDRAW)
        .setPurpose("ads")
        .setStamp(5)
        .addSteps(7);
    ledger.apply(Ledger.command().setChoices(imported).build());

    assertThat(consents(ledger, audit.toArray(AuditEvent[]::new))).isFalse();
    assertThat(ledger.choices().isErased(42)).isFalse();

    audit.addAll(
        List.of(
            of(GRANT, 6, OURS), of(erase, 7, OURS), of(Choice.grant("42", "training"), 8, OURS)));
    assertThat(consents(ledger, audit.toArray(AuditEvent[]::new)))
        .as("granted before a lost erasure")
        .isFalse();
    assertThat(ledger.choices().of(42, "training")).contains(Choice.Action.GRANT);

    audit.add(of(erase, 9, OURS));
    assertThat(consents(ledger, audit.toArray(AuditEvent[]::new))).isFalse();
    assertThat(ledger.choices().isErased(42)).isTrue();
  }

  private static AuditEvent of(Choice choice, long stamp, long lineage) {
    return StampedChoices.event(StampedChoices.of(choice, stamp), "a service", 1, lineage);
  }

  /** The policy was committed by a clock that is far ahead of all the records. */
  private static boolean consents(AuditEvent... oldestFirst) {
    RootState.Builder backup =
        RootState.newBuilder().setFormat(Ledger.FORMAT).setLineage(OURS).setSuspended(true);
    backup.addHistoryBuilder().getInfoBuilder().setCommittedMillis(Long.MAX_VALUE);
    return consents(new Ledger(backup.build()), oldestFirst);
  }

  private static boolean consents(Ledger ledger, AuditEvent... oldestFirst) {
    RecordedChoices recorded = new RecordedChoices(ledger);
    for (AuditEvent event : oldestFirst) {
      recorded.add(StampedChoices.of(event), recorded.isOwn(event, 0));
    }
    recover(ledger, recorded.toReplay());
    recover(ledger, recorded.toUphold(ledger));
    return !StampedChoices.isRefused(ledger.choices(), GRANT);
  }

  private static void recover(Ledger ledger, List<StampedChoice> choices) {
    ledger.apply(
        Ledger.command()
            .setChoices(ChoiceBatch.newBuilder().addAllChoices(choices).setRecovered(true))
            .build());
  }
}
