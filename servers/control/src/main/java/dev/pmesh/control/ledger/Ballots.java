package dev.pmesh.control.ledger;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.UnsafeByteOperations;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentState;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.StampedChoice;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The members' choices, and the edition that they make with the policy. */
final class Ballots {
  /** A choice is refused once so many others have overtaken it. */
  private static final int RECENT_KEPT = 3 * StampedChoices.LARGEST_BATCH;

  private final Deque<StampedChoice> recent = new ArrayDeque<>();
  private final ListMultimap<Long, StampedChoice> byMember = ArrayListMultimap.create();
  private final boolean maybeLost;
  private Choices choices;
  private Policy inForce;
  private long horizon;
  private long millis;

  Ballots(ConsentState state, Policy policy) {
    choices = Choices.NONE.applyDelta(state.getChoices().asReadOnlyByteBuffer());
    inForce = policy.inForce(Math.max(state.getEdition(), policy.version()), choices);
    maybeLost = state.getMaybeLost();
    horizon = state.getHorizon();
    millis = state.getMillis();
    state.getRecentList().forEach(this::remember);
  }

  Policy inForce() {
    return inForce;
  }

  long horizon() {
    return horizon;
  }

  long millis() {
    return millis;
  }

  /** Rejects a first policy that takes members to consent whose withdrawals may have been lost. */
  void requireChoicesFor(Policy next) {
    var asked = next.rules().consent();
    if (mayLackChoices()
        && asked.names().stream().anyMatch(name -> !asked.find(name).orElseThrow().optIn())) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "these roots started empty, and lack any withdrawals that earlier ones had; write"
                  + " opt_in in the first policy, run 'pmesh consent import' if members have chosen,"
                  + " and then apply opt_out")
          .asRuntimeException();
    }
  }

  private boolean mayLackChoices() {
    return maybeLost && inForce.version() == 0;
  }

  /** Begins an edition. A resume's version is past all that was lost, editions included. */
  long publish(Policy policy) {
    inForce = policy.inForce(Math.max(inForce.edition() + 1, policy.version()), choices);
    return inForce.edition();
  }

  /** Gives the edition that has the choices. Suspended roots keep them for the resume's. */
  long cast(ChoiceBatch batch, boolean suspended) {
    if (batch.getRecovered()) {
      count(batch.getChoicesList());
      return suspended ? inForce.edition() : publish(inForce);
    }
    if (suspended) {
      throw Seeds.suspended();
    }
    if (batch.getChoicesList().stream().anyMatch(choice -> choice.getStamp() <= horizon)) {
      throw Status.ABORTED.withDescription("the stamp is too old").asRuntimeException();
    }
    count(batch.getChoicesList());
    forgetOldest();
    millis = batch.getMillis();
    return publish(inForce);
  }

  private void count(List<StampedChoice> batch) {
    List<Choice> steps = new ArrayList<>();
    for (StampedChoice choice : batch) {
      remember(choice);
      // Those that have overtaken it take effect again, after it.
      byMember.get(choice.getMember()).stream()
          .filter(other -> StampedChoices.ORDER.compare(other, choice) >= 0)
          .sorted(StampedChoices.ORDER)
          .forEach(other -> steps.add(StampedChoices.plain(other)));
    }
    choices = choices.with(steps);
  }

  /** Not in a recovery, which may be repeated or cut short and so needs its horizon to stand. */
  private void forgetOldest() {
    while (recent.size() > RECENT_KEPT) {
      StampedChoice oldest = recent.remove();
      byMember.remove(oldest.getMember(), oldest);
      horizon = Math.max(horizon, oldest.getStamp());
    }
  }

  private void remember(StampedChoice choice) {
    recent.add(choice);
    byMember.put(choice.getMember(), choice);
  }

  void save(RootState.Builder state) {
    if (mayLackChoices()) {
      state.getConsentBuilder().setMaybeLost(true);
    }
    if (!recent.isEmpty() || inForce.edition() != inForce.version()) {
      state
          .getConsentBuilder()
          .setEdition(inForce.edition())
          .setChoices(UnsafeByteOperations.unsafeWrap(choices.deltaFrom(Choices.NONE)))
          .addAllRecent(recent)
          .setHorizon(horizon)
          .setMillis(millis);
    }
  }
}
