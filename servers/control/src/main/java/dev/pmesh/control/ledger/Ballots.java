package dev.pmesh.control.ledger;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.UnsafeByteOperations;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Claims;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentState;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.StampedChoice;
import dev.pmesh.protocol.wire.Stretches;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The members' choices, and the edition that they make with the policy. */
final class Ballots {
  private static final int RECENT_KEPT = 3 * StampedChoices.LARGEST_BATCH;

  /** The latest grants, or the latest refusals. They include all with a stamp above the horizon. */
  private final class Recent {
    private final Deque<StampedChoice> oldestFirst = new ArrayDeque<>();
    private long horizon;

    /** Not in a recovery, which may be repeated or cut short and so needs its horizon to stand. */
    void forgetOldest() {
      while (oldestFirst.size() > RECENT_KEPT) {
        StampedChoice oldest = oldestFirst.remove();
        byMember.remove(oldest.getMember(), oldest);
        horizon = Math.max(horizon, oldest.getStamp());
      }
    }
  }

  private final Recent grants = new Recent();
  private final Recent refusals = new Recent();
  private final ListMultimap<Long, StampedChoice> byMember = ArrayListMultimap.create();
  private boolean maybeLost;
  private long horizonAtLoss = Long.MAX_VALUE;
  private Choices choices;
  private Claims claims;
  private Policy inForce;

  Ballots(ConsentState state, Policy policy) {
    choices = Choices.NONE.applyDelta(state.getChoices().asReadOnlyByteBuffer());
    inForce = policy.inForce(Math.max(state.getEdition(), policy.version()), choices);
    claims = Claims.decode(state.getClaims().asReadOnlyByteBuffer());
    maybeLost = state.getMaybeLost();
    if (state.hasHorizonAtLoss()) {
      horizonAtLoss = state.getHorizonAtLoss();
    }
    grants.horizon = state.getHorizon();
    refusals.horizon = state.hasRefusalHorizon() ? state.getRefusalHorizon() : state.getHorizon();
    state.getRecentList().forEach(this::remember);
  }

  Policy inForce() {
    return inForce;
  }

  Choices choices() {
    return choices;
  }

  long horizon() {
    return grants.horizon;
  }

  long wholeUpTo() {
    return Math.min(horizonAtLoss, grants.horizon);
  }

  /** {@code forGood} says that the audit cannot give all lost choices back. */
  void noteLoss(boolean forGood) {
    horizonAtLoss = wholeUpTo();
    maybeLost |= forGood;
  }

  /** Rejects a policy that begins to take members to consent whose withdrawals may be lost. */
  void requireChoicesFor(Policy next) {
    if (maybeLost && !optOuts(inForce).containsAll(optOuts(next))) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "these roots started empty or from an old backup, and lack any withdrawals and"
                  + " erasures that earlier ones had. If no member has chosen, run 'pmesh consent import --complete'. Otherwise"
                  + " apply opt_in, run that with a file of all choices, and then apply opt_out")
          .asRuntimeException();
    }
  }

  private static List<String> optOuts(Policy policy) {
    var asked = policy.rules().consent();
    return asked.names().stream().filter(name -> !asked.find(name).orElseThrow().optIn()).toList();
  }

  long publish(Policy policy) {
    return publish(policy, 0);
  }

  /** Begins an edition past one that is known to be lost. A resume's version is past the others. */
  long publish(Policy policy, long lost) {
    inForce =
        policy.inForce(Math.max(Math.max(inForce.edition(), lost) + 1, policy.version()), choices);
    return inForce.edition();
  }

  /** Tells which edition has the choices. Suspended roots keep them for the resume's. */
  Outcome cast(ChoiceBatch batch, Stretches history, boolean suspended) {
    if (!batch.getRecovered()) {
      requireFresh(batch, history, suspended);
    }
    maybeLost &= !batch.getComplete();
    Outcome.Builder outcome = count(batch.getChoicesList());
    if (!batch.getRecovered()) {
      grants.forgetOldest();
      refusals.forgetOldest();
    }
    return outcome
        .setEdition(suspended || inForce.version() == 0 ? inForce.edition() : publish(inForce))
        .setStretch(history.getCurrent())
        .build();
  }

  /**
   * A refusal's stamp must outrank the grants that are forgotten, and those that were recovered.
   */
  void requireFresh(ChoiceBatch batch, Stretches history, boolean suspended) {
    if (suspended) {
      throw Seeds.suspended();
    }
    // A batch in the log of an earlier release names no position, and was acknowledged.
    long lowest = Math.max(grants.horizon + 1, batch.hasStamped() ? history.getResumed() : 0);
    if (!Histories.contains(history, batch.getStamped())
        || batch.getChoicesList().stream()
            .anyMatch(
                choice ->
                    choice.getStamp() > inForce.edition()
                        || (!StampedChoices.isGrant(choice) && choice.getStamp() < lowest))) {
      throw Status.ABORTED.withDescription("the change needs a new stamp").asRuntimeException();
    }
  }

  private Outcome.Builder count(List<StampedChoice> batch) {
    Outcome.Builder outcome = Outcome.newBuilder();
    List<Choice> steps = new ArrayList<>();
    List<Integer> granted = new ArrayList<>();
    claims = claims.with(Lists.transform(batch, StampedChoices::plain));
    for (int i = 0; i < batch.size(); i++) {
      StampedChoice choice = batch.get(i);
      if (StampedChoices.isGrant(choice)) {
        if (claims.isShared(choice.getMember())
            || mayBeReversed(choice)
            || precedesOldErasure(choice)) {
          outcome.addDoubted(i);
          continue;
        }
        granted.add(i);
      }
      remember(choice);
      // Those that have overtaken it take effect again, after it.
      byMember.get(choice.getMember()).stream()
          .filter(
              other -> StampedChoices.ORDER.compare(other, choice) >= 0 && !mayBeReversed(other))
          .sorted(StampedChoices.ORDER)
          .forEach(other -> steps.add(StampedChoices.plain(other)));
    }
    // No label tells two ids with one key apart, so neither's grant may count.
    Set<Long> shared =
        batch.stream()
            .map(StampedChoice::getMember)
            .filter(claims::isShared)
            .collect(Collectors.toSet());
    steps.removeIf(step -> step.action() == Choice.Action.GRANT && shared.contains(step.member()));
    choices = choices.with(steps).withoutGrants(shared);
    granted.stream().filter(i -> meetsRefusal(batch.get(i))).forEach(outcome::addOvertaken);
    return outcome;
  }

  /** Whether its opposite stands, and may be a later choice that is forgotten. */
  private boolean mayBeReversed(StampedChoice choice) {
    return StampedChoices.isGrant(choice)
        ? choice.getStamp() <= refusals.horizon && meetsRefusal(choice)
        : choice.getStamp() <= grants.horizon && !meetsRefusal(choice);
  }

  /** Such an erasure cannot take effect again, as the grants that followed it may be forgotten. */
  private boolean precedesOldErasure(StampedChoice grant) {
    return byMember.get(grant.getMember()).stream()
        .filter(other -> other.getAction() == StampedChoice.Action.ERASE)
        .anyMatch(
            erasure ->
                erasure.getStamp() >= grant.getStamp() && erasure.getStamp() <= grants.horizon);
  }

  private boolean meetsRefusal(StampedChoice choice) {
    return StampedChoices.isRefused(choices, StampedChoices.plain(choice));
  }

  private void remember(StampedChoice choice) {
    (StampedChoices.isGrant(choice) ? grants : refusals).oldestFirst.add(choice);
    byMember.put(choice.getMember(), choice);
  }

  void save(RootState.Builder state) {
    if (maybeLost) {
      state.getConsentBuilder().setMaybeLost(true);
    }
    if (horizonAtLoss != Long.MAX_VALUE) {
      state.getConsentBuilder().setHorizonAtLoss(horizonAtLoss);
    }
    if (!byMember.isEmpty() || inForce.edition() != inForce.version()) {
      state
          .getConsentBuilder()
          .setEdition(inForce.edition())
          .setChoices(UnsafeByteOperations.unsafeWrap(choices.deltaFrom(Choices.NONE)))
          .setClaims(UnsafeByteOperations.unsafeWrap(claims.encode()))
          .addAllRecent(grants.oldestFirst)
          .addAllRecent(refusals.oldestFirst)
          .setHorizon(grants.horizon)
          .setRefusalHorizon(refusals.horizon);
    }
  }
}
