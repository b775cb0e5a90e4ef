package dev.pmesh.control.ledger;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.internal.lease.Warden;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.Panel;
import dev.pmesh.protocol.wire.PanelOffer;
import dev.pmesh.protocol.wire.Receipt;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Signer;
import dev.pmesh.protocol.wire.Tick;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The roots' part in rule 10. Holder N runs on machine N modulo the number of machines. */
class PanelsTest {
  private static final long MILLIS = 90_000;
  private static final Directory DIRECTORY =
      Directory.newBuilder().setReserveMillis(MILLIS).build();
  private static final long LOST = 100;
  private static final Panel ALONE = Panel.getDefaultInstance();
  private static final Panel FIRST = panel(1, 1);
  private static final Panel SECOND = panel(2, 7);

  private Reserves reserves = new Reserves(RootState.getDefaultInstance());
  private int machines = 30;
  private int zones = 3;
  private long version = 1;

  @Test
  void aMachinesEnforcersGetTheSameSixMachinesInTheOtherZones() {
    Receipt receipt = join(300);
    for (long holder = 1; holder <= 300; holder++) {
      List<Signer> signers = receipt.getOffersOrThrow(holder).getSignersList();
      assertThat(count(signers, Signer::getZone).values()).containsExactly(3L, 3L);
      assertThat(count(signers, Signer::getZone)).doesNotContainKey(site(holder).getZone());
      List<Signer> neighbours = receipt.getOffersOrThrow(1 + (holder - 1) % 30).getSignersList();
      assertThat(signers.stream().map(Signer::getMachine).collect(toSet()))
          .hasSize(6)
          .isEqualTo(count(neighbours, Signer::getMachine).keySet());
    }
  }

  @Test
  void withTwoZonesHalfAPanelIsAtHomeSoThatEitherOutlivesTheOther() {
    zones = 2;
    List<Signer> signers = join(60).getOffersOrThrow(1).getSignersList();
    assertThat(count(signers, Signer::getZone).values()).containsExactly(3L, 3L);
    assertThat(count(signers, Signer::getMachine)).doesNotContainKey(site(1).getMachine());
    ask(1, 1, offered(signers));
    assertThat(reserves.census(MILLIS).getMachine()).isEqualTo(1);
  }

  @Test
  void twoMachinesOrSixInstancesAreTooFew() {
    machines = 2;
    assertThat(join(40).getOffersOrThrow(1).getSignersList()).isEmpty();
    reserves = new Reserves(RootState.getDefaultInstance());
    machines = 30;
    assertThat(join(6).getOffersOrThrow(1).getSignersList()).isEmpty();
    assertThat(reserves.census(MILLIS).getUnsigned()).isEqualTo(6);
    assertThat(join(7).getOffersOrThrow(1).getSignersList()).hasSize(6);
  }

  @Test
  void aWholePanelIsLeftAloneAndOneThatHasLostASignerIsNot() {
    Panel panel = offered(join(60).getOffersOrThrow(1).getSignersList());
    assertThat(ask(1, 1, panel).getOffersMap()).isEmpty();
    long gone = panel.getSigners(0);
    file(Filing.newBuilder().addDeparted(gone));
    PanelOffer offer = ask(1, 1, panel).getOffersOrThrow(1);
    assertThat(offer.getSilentList()).containsExactly(gone);
    assertThat(offer.getSignersList()).hasSize(6).noneMatch(signer -> signer.getHolder() == gone);
  }

  @Test
  void aFencePassesOnceFourSignersOfEachPanelOnRecordAreClear() {
    join(12);
    ask(LOST, 1, ALONE);
    ask(LOST, 1, FIRST, 0L);
    ask(LOST, 1, SECOND, 1L);
    version = 2;
    clear(1, 2, 3, 4, 7, 8, 9);
    assertThat(isAwaited()).isTrue();
    clear(10);
    assertThat(isAwaited()).isFalse();
  }

  @Test
  void signersThatHaveRenouncedAPanelCountAsClearForThatOneAlone() {
    join(12);
    ask(LOST, 1, FIRST);
    version = 2;
    renounce(FIRST, 1, 2, 3, 7);
    assertThat(isAwaited()).isTrue();
    clear(4);
    assertThat(isAwaited()).isFalse();
    version = 3;
    assertThat(isAwaited()).isTrue();
    renounce(FIRST, 4);
    assertThat(isAwaited()).isFalse();

    ask(LOST, 3, FIRST.toBuilder().setNumber(2).build());
    renounce(FIRST, 1, 2, 3, 4);
    version = 4;
    assertThat(isAwaited()).isTrue();
  }

  @Test
  void aPanelIsCalledSilentOnceFencesHavePassedItForSecondsAndUntilItIsReplaced() {
    long second = 1_000_000_000;
    join(12);
    ask(LOST, 1, FIRST);
    assertThat(reserves.silentPanels(9 * second, version, DIRECTORY)).isEmpty();
    version = 2;
    clear(1, 2, 3, 4);
    assertThat(reserves.silentPanels(4 * second, version, DIRECTORY)).isEmpty();
    var silent = reserves.silentPanels(second, version, DIRECTORY);
    assertThat(silent)
        .singleElement()
        .matches(one -> one.getHolder() == LOST && one.getPanel().equals(FIRST));

    Directory told = DIRECTORY.toBuilder().addAllSilentPanels(silent).build();
    ask(LOST, 2, FIRST);
    assertThat(reserves.silentPanels(second, version, told)).isEqualTo(silent);
    ask(LOST, 2, SECOND);
    assertThat(reserves.silentPanels(second, version, told)).isEmpty();
  }

  private void renounce(Panel panel, long... signers) {
    Filing.Builder filing = Filing.newBuilder();
    for (long signer : signers) {
      filing
          .addReportsBuilder()
          .setHolder(signer)
          .getPanelBuilder()
          .putRenounced(LOST, panel.getNumber());
    }
    file(filing);
  }

  @Test
  void aReserveWithNoPanelIsWaitedOutUntilItsHolderDropsIt() {
    join(6);
    ask(LOST, 1, ALONE);
    ask(LOST, 1, FIRST, 0L);
    version = 2;
    clear(1, 2, 3, 4, 5, 6);
    assertThat(isAwaited()).isTrue();
    ask(LOST, 2, FIRST);
    version = 3;
    clear(1, 2, 3, 4);
    assertThat(isAwaited()).isFalse();
  }

  @Test
  void aNewHolderHoldsUpNoFenceUntilItHasAReserveThatItMayDrawOn() {
    ask(LOST, 1, Panel.newBuilder().setNumber(1).setPending(true).build());
    version = 2;
    assertThat(isAwaited()).isFalse();
    ask(LOST, 2, Panel.newBuilder().setNumber(2).build(), 1L);
    version = 3;
    assertThat(isAwaited()).isTrue();
  }

  @Test
  void aHolderThatAFenceHasPassedGetsNoOtherPanelUntilItHasCaughtUp() {
    join(12);
    ask(LOST, 1, FIRST);
    version = 3;
    clear(1, 2, 3, 4);
    assertThat(ask(LOST, 2, SECOND, 1L).getCatchingUpList()).isEmpty();
    assertThat(isAwaited()).isFalse();
    ask(LOST, 3, SECOND, 1L);
    version = 4;
    clear(1, 2, 3, 4);
    assertThat(isAwaited()).isTrue();
  }

  @Test
  void signersThatHaveLeftAreClearForGoodButOnlyForTheirOwnPanel() {
    join(12);
    ask(LOST, 1, FIRST);
    file(Filing.newBuilder().addAllDeparted(List.of(1L, 2L, 3L, 4L)));
    age(50);
    ask(LOST, 1, FIRST);
    age(50);
    version = 2;
    assertThat(isAwaited()).isFalse();
    ask(LOST, 2, ALONE.toBuilder().setNumber(2).build());
    version = 3;
    assertThat(isAwaited()).isTrue();
  }

  /** A holder's last request over a broken line may be filed beside its first over the next. */
  @Test
  void aWardenHandsOutNoPanelThatTheRootsHaveNotRecorded() {
    join(6);
    ask(LOST, 1, FIRST);
    version = 3;
    long[] now = {0};
    Queue<Runnable> filings = new ArrayDeque<>();
    Warden warden =
        new Warden(
            1,
            () -> now[0],
            () -> now[0],
            (filing, answer) -> filings.add(() -> answer.accept(file(filing.toBuilder()))));
    var directory = DIRECTORY.toBuilder().setRevision(1);
    warden
        .holder()
        .receive("root", LeaseNotice.newBuilder().setLineage(7).setDirectory(directory).build());
    var request = LeaseRequest.newBuilder().setLineage(7).setDrained(2).setReserveNanos(0);
    // Another holder's filing is under way meanwhile.
    warden.receive(warden.open("ranker", notice -> {}), request.clone().setHolder(1).build());

    request.setHolder(LOST).getPanelBuilder().setWanted(FIRST).addKept(FIRST.getNumber());
    var broken = warden.open("ads", notice -> {});
    warden.receive(broken, request.build());
    warden.close(broken);
    List<LeaseNotice> given = new ArrayList<>();
    request.getPanelBuilder().setWanted(Panel.newBuilder().setNumber(2));
    warden.receive(warden.open("ads", given::add), request.build());
    while (!filings.isEmpty()) {
      filings.remove().run();
      now[0] += 1_000_000_000;
      warden.tick();
    }

    boolean drawsAlone = given.stream().anyMatch(notice -> notice.getReserve().getPanel() == 2);
    clear(1, 2, 3, 4);
    assertThat(isAwaited())
        .as("awaited, while it may draw alone: " + drawsAlone)
        .isEqualTo(drawsAlone);
  }

  /** As a root would answer that has just read the state from its disk. */
  private boolean isAwaited() {
    RootState.Builder state = RootState.newBuilder();
    reserves.save(state);
    reserves = new Reserves(state.build());
    return reserves.below(version).stream().anyMatch(lease -> lease.getIncarnation() == LOST);
  }

  private Receipt join(int holders) {
    Filing.Builder filing = Filing.newBuilder();
    LongStream.rangeClosed(1, holders).forEach(one -> filing.addReports(request(one, 1, ALONE)));
    return file(filing);
  }

  private Receipt ask(long holder, long drained, Panel wanted, Long... kept) {
    return file(Filing.newBuilder().addReports(request(holder, drained, wanted, kept)));
  }

  private void clear(long... signers) {
    Filing.Builder filing = Filing.newBuilder();
    for (long signer : signers) {
      filing.addReportsBuilder().setHolder(signer).setDrained(version).setClear(version);
    }
    file(filing);
  }

  private Receipt file(Filing.Builder filing) {
    return reserves.file(filing.build(), version, DIRECTORY);
  }

  private Filing.Report.Builder request(long holder, long drained, Panel wanted, Long... kept) {
    var report = Filing.Report.newBuilder().setHolder(holder).setName("ads").setDrained(drained);
    report.getPanelBuilder().setSelf(site(holder)).setWanted(wanted).addAllKept(List.of(kept));
    return report;
  }

  private Signer site(long holder) {
    long machine = holder % machines;
    return Signer.newBuilder().setMachine("m" + machine).setZone("z" + machine % zones).build();
  }

  private void age(int seconds) {
    for (int i = 0; i < seconds; i++) {
      long from = reserves.clockNanos();
      reserves.age(Tick.newBuilder().setFromNanos(from).setToNanos(from + 1_000_000_000).build());
    }
  }

  private static Panel panel(long number, long firstSigner) {
    List<Long> signers = LongStream.range(firstSigner, firstSigner + 6).boxed().toList();
    return Panel.newBuilder().setNumber(number).addAllSigners(signers).build();
  }

  private static Panel offered(List<Signer> signers) {
    List<Long> holders = signers.stream().map(Signer::getHolder).toList();
    return Panel.newBuilder().setNumber(1).addAllSigners(holders).build();
  }

  private static Map<String, Long> count(List<Signer> signers, Function<Signer, String> by) {
    return signers.stream().collect(groupingBy(by, counting()));
  }
}
