package dev.pmesh.protocol.internal.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.wire.Filing;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.Reader;
import dev.pmesh.protocol.wire.Receipt;
import dev.pmesh.protocol.wire.Reserve;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two enforcers, while each edition is followed by the next before both have reported it. */
class ClerkTest {
  private static final long MILLI = 1_000_000;

  private final List<Filing> filings = new ArrayList<>();
  private final List<Consumer<Receipt>> answers = new ArrayList<>();
  private final List<Reserve> reserves = new ArrayList<>();
  private final Clerk.Client quick = new Clerk.Client(Reader.getDefaultInstance(), reserves::add);
  private final Clerk.Client slow = new Clerk.Client(Reader.getDefaultInstance(), reserves::add);
  private long now;
  private final Clerk clerk =
      new Clerk(
          () -> now,
          (filing, answer) -> {
            filings.add(filing);
            answers.add(answer);
          },
          () -> {});

  @BeforeEach
  void fileTheFirstEdition() {
    clerk.note(quick, report(1, 1).build());
    clerk.note(slow, report(2, 1).build());
    work(1);
    answers.remove(0).accept(Receipt.getDefaultInstance());
    filings.clear();
  }

  @Test
  void anEditionsReportsGoTogetherAsSoonAsTheLastHasCome() {
    clerk.note(quick, report(1, 2).build());
    now += 200 * MILLI;
    work(1);
    assertThat(filings).isEmpty();

    clerk.note(slow, report(2, 2).build());
    work(2);
    assertThat(filings).singleElement().extracting(Filing::getReportsCount).isEqualTo(2);
  }

  /** Signers' reports are what lets a fence pass a lost enforcer. */
  @Test
  void theOthersDoNotWaitLongForOneThatIsSilent() {
    clerk.note(quick, report(1, 2).build());
    now += 250 * MILLI;
    work(1);

    assertThat(filings).hasSize(1);
  }

  @Test
  void aFilingUnderWayHoldsUpNoFenceAndIsAnsweredAsItWasAsked() {
    clerk.note(quick, report(1, 2).setReserveNanos(10).build());
    now += 250 * MILLI;
    work(1);
    clerk.note(quick, report(1, 2).setReserveNanos(20).build());
    clerk.note(slow, report(2, 2).build());
    work(2);
    assertThat(filings).hasSize(2);

    answers.get(0).accept(Receipt.newBuilder().setVersion(2).build());
    assertThat(reserves).map(Reserve::getSentNanos).containsExactly(10L);
  }

  private void work(long clear) {
    clerk.work(90_000 * MILLI, clear, false, true);
  }

  private static LeaseRequest.Builder report(long holder, long drained) {
    return LeaseRequest.newBuilder().setHolder(holder).setDrained(drained);
  }
}
