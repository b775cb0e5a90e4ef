package dev.pmesh.control;

import static dev.pmesh.control.Policies.CONSENTING;
import static dev.pmesh.control.Policies.MEMBER;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.policy.Choice;
import dev.pmesh.protocol.admin.ConsentClient;
import dev.pmesh.protocol.admin.Outset;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentsGrpc;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A grant that is held up does not undo the withdrawal that its member made after it. */
class LateGrantsTest extends Restores {
  private static final List<Choice> GRANT = List.of(Choice.grant(MEMBER, "ads"));
  private static final List<Choice> WITHDRAW = List.of(Choice.withdraw(MEMBER, "ads"));

  private static ChoiceBatch unplaced(List<Choice> one, long stamp) {
    return ChoiceBatch.newBuilder().addChoices(StampedChoices.of(one.get(0), stamp)).build();
  }

  @Test
  void aGrantLiftsOnlyTheWithdrawalsFromBeforeItBegan() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      plane.admin.apply(CONSENTING);
      Enforcer gateway = plane.enforcer("gateway");
      ConsentClient consent = plane.admin.consent();

      // Its first word with the roots comes only after her withdrawal.
      Outset heldUp = Outset.ago(Duration.ZERO);
      consent.apply(WITHDRAW);
      assertThatThrownBy(() -> consent.apply(GRANT, heldUp))
          .hasMessageContaining("a grant had no effect");
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      consent.apply(GRANT);
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.ALLOWED);

      // A service's call stalls while it reads its list.
      Supplier<Choice> stalled =
          Suppliers.memoize(
              () -> {
                consent.apply(WITHDRAW);
                return GRANT.get(0);
              });
      Throwable refusal =
          catchThrowable(
              () -> gateway.consent().change(Lists.transform(GRANT, same -> stalled.get())));
      assertThat(refusal == null || refusal instanceof RefusedException).isTrue();
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      await()
          .atMost(Plane.LONG)
          .ignoreException(RefusedException.class)
          .untilAsserted(() -> gateway.consent().change(GRANT));
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.ALLOWED);

      assertThatThrownBy(() -> consent.apply(List.of(Choice.erase(MEMBER), GRANT.get(0))))
          .hasMessageContaining("make two changes");

      // A client of an earlier release names no position, so it can only withdraw.
      Channels channels = plane.own(new Channels(plane.credentials(Role.ADMIN, "admin")));
      var old = ConsentsGrpc.newBlockingStub(channels.to(plane.address("c0")));
      long stamp = consent.inForce().edition();
      await()
          .atMost(Plane.LONG)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> old.change(unplaced(GRANT, stamp)))
                      .hasMessageContaining("upgrade it"));
      await()
          .atMost(Plane.LONG)
          .ignoreException(StatusRuntimeException.class)
          .until(() -> old.change(unplaced(WITHDRAW, stamp)).getNumber() > stamp);
      await().atMost(Plane.LONG).until(() -> verdict(gateway, "ads") == Outcome.BLOCKED);
    }
  }
}
