package dev.pmesh.control.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.FormatsInUse;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentState;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Stretches;
import org.junit.jupiter.api.Test;

class LostChoicesTest {
  @Test
  void rootsThatMayLackWithdrawalsRefuseOptOutUntilTheyAreImported() {
    String text = "{purposes: [ads], categories: {}, destinations: {}, consent: {ads: %s}}";
    Ballots ballots =
        new Ballots(ConsentState.newBuilder().setMaybeLost(true).build(), Policy.EMPTY);
    assertThatThrownBy(
            () -> ballots.requireChoicesFor(Policy.EMPTY.next(text.formatted("opt_out"))))
        .hasMessageContaining("started empty");
    Policy first = Policy.EMPTY.next(text.formatted("opt_in"));
    assertThat(ballots.publish(first)).isOne();
    Policy second = first.next(text.formatted("opt_out"));
    RootState.Builder saved = RootState.newBuilder();
    ballots.save(saved, FormatsInUse.ofThisBuild());
    Ballots later = new Ballots(saved.getConsent(), first);
    assertThatThrownBy(() -> later.requireChoicesFor(second)).hasMessageContaining("started empty");
    ChoiceBatch complete = ChoiceBatch.newBuilder().setComplete(true).build();
    assertThat(later.cast(complete, Stretches.getDefaultInstance(), false).getEdition())
        .isEqualTo(2);
    later.requireChoicesFor(second);
  }
}
