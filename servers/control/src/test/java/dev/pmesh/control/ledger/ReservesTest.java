package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Tick;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class ReservesTest {
  private static final long SECOND = 1_000_000_000;
  private static final long HOLDER = 5;
  private static final Directory TEN_SECONDS =
      Directory.newBuilder().setReserveMillis(10_000).build();

  private Reserves reserves = new Reserves(RootState.getDefaultInstance());
  private long now;

  @Test
  void aStalledTimekeeperTakesNothingOffAReserveThatWasGivenMeanwhile() {
    Timekeeper keeper = new Timekeeper(() -> now);
    assertThat(keeper.next(clock())).isEmpty();
    now += 60 * SECOND;
    Tick heldUp = keeper.next(clock()).orElseThrow();
    now += 60 * SECOND;
    ask(1, 1);
    reserves.age(heldUp);
    long given = now;

    while (reserves.clear(2) == 1) {
      now += SECOND;
      Tick tick = keeper.next(clock()).orElseThrow();
      reserves.age(tick);
      reserves.age(tick);
      reopen();
    }

    assertThat(now - given).isBetween(10 * SECOND, 12 * SECOND);
  }

  @Test
  void aHolderThatLagsIsNotRenewed() {
    ask(1, 1);
    age(9);
    ask(1, 2);
    age(3);

    assertThat(reserves.clear(2)).isEqualTo(2);
  }

  @Test
  void aHolderThatIsAlwaysOneEditionBehindIsRenewed() {
    ask(1, 1);
    age(9);
    ask(2, 3);
    age(9);

    assertThat(reserves.clear(3)).isEqualTo(2);
  }

  @Test
  void aLateRequestUndoesNeitherAReportNorADeparture() {
    ask(1, 1);
    assertThat(reserves.clear(2)).isEqualTo(1);
    ask(2, 2);
    ask(1, 2);
    assertThat(reserves.clear(2)).isEqualTo(2);

    var unused = reserves.file(Filing.newBuilder().addDeparted(HOLDER).build(), 2, TEN_SECONDS);
    ask(2, 2);
    assertThat(reserves.clear(3)).isEqualTo(3);
  }

  @Test
  void anAnnouncementWaitsOnlyForFollowersOfItsKey() {
    ask(1, 1);

    assertThat(reserves.heard(0b01, 8)).isZero();
    assertThat(reserves.heard(0b10, 8)).isEqualTo(8);
  }

  private void ask(long drained, long version) {
    Filing.Builder filing = Filing.newBuilder();
    filing.addReportsBuilder().setHolder(HOLDER).setName("ads").setDrained(drained).setFollows(1);
    assertThat(reserves.file(filing.build(), version, TEN_SECONDS).getVersion()).isEqualTo(version);
  }

  private void age(int seconds) {
    for (int i = 0; i < seconds; i++) {
      long from = reserves.clockNanos();
      reserves.age(Tick.newBuilder().setFromNanos(from).setToNanos(from + SECOND).build());
    }
  }

  private OptionalLong clock() {
    return OptionalLong.of(reserves.clockNanos());
  }

  private void reopen() {
    RootState.Builder state = RootState.newBuilder();
    reserves.save(state);
    reserves = new Reserves(state.build());
  }
}
