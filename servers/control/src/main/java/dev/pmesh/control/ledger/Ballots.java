package dev.pmesh.control.ledger;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.policy.Claims;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.lease.PolicyShelf;
import dev.pmesh.protocol.internal.link.PackedLists;
import dev.pmesh.protocol.internal.link.PackedLists.Rows;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.ConsentState;
import dev.pmesh.protocol.wire.Formats;
import dev.pmesh.protocol.wire.Outcome;
import dev.pmesh.protocol.wire.PackedChoices;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.StampedChoice;
import dev.pmesh.protocol.wire.Stretches;
import io.grpc.Status;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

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
    this(state, policy, List.of(), List.of());
  }

  Ballots(
      ConsentState state,
      Policy policy,
      List<ByteBuffer> choicesBeside,
      List<ByteBuffer> claimsBeside) {
    choices = Choices.NONE.applyDelta(orElse(state.getChoices(), choicesBeside));
    inForce = policy.inForce(Math.max(state.getEdition(), policy.version()), choices);
    claims =
        state.getClaims().isEmpty()
            ? Claims.decode(orElse(state.getLongClaims(), claimsBeside), true)
            : Claims.decode(state.getClaims().asReadOnlyByteBufferList(), false);
    maybeLost = state.getMaybeLost();
    if (state.hasHorizonAtLoss()) {
      horizonAtLoss = state.getHorizonAtLoss();
    }
    grants.horizon = state.getHorizon();
    refusals.horizon = state.hasRefusalHorizon() ? state.getRefusalHorizon() : state.getHorizon();
    state.getRecentList().forEach(this::remember);
  }

  private static List<ByteBuffer> orElse(ByteString field, List<ByteBuffer> beside) {
    return field.isEmpty() ? beside : field.asReadOnlyByteBufferList();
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
    for (PackedChoices list : batch.getPackedList()) {
      outcome.setLeftOut(outcome.getLeftOut() + countAll(list, batch.getRecovered()));
    }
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
        || Stream.concat(
                batch.getChoicesList().stream(),
                batch.getPackedList().stream().map(PackedLists::heading))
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
    claims = claims.with(Lists.transform(batch, StampedChoices::plain), choices);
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

  /**
   * Counts a list as if each choice were counted and at once forgotten. Gives the number of grants
   * that had no effect.
   */
  private int countAll(PackedChoices list, boolean recovered) {
    boolean grant = list.getAction() == StampedChoice.Action.GRANT;
    Rows rows = Rows.of(list);
    long[] members = rows.members();
    long[] sorted = members.clone();
    Arrays.sort(sorted);
    Set<Long> repeated = new HashSet<>();
    for (int i = 1; i < sorted.length; i++) {
      if (sorted[i] == sorted[i - 1]) {
        repeated.add(sorted[i]);
      }
    }
    List<StampedChoice> singles = new ArrayList<>();
    LongStream.Builder plain = LongStream.builder();
    BitSet newcomers = new BitSet();
    int leftOut = 0;
    for (int i = 0; i < members.length; i++) {
      long member = members[i];
      long check = rows.checks()[i];
      boolean isNew = check != 0 && claims.isVacant(member, choices);
      if (byMember.containsKey(member)
          || repeated.contains(member)
          || !choices.isPlain(member)
          || (member < 0 && !isNew && (claims.isShared(member) || !claims.knows(member, check)))) {
        singles.add(rows.single(list, i));
      } else if (grant && mayBeReversed(rows.single(list, i))) {
        leftOut++;
      } else {
        plain.add(member);
        newcomers.set(i, isNew);
      }
    }
    claims =
        claims.withImported(
            newcomers.stream().mapToLong(i -> members[i]).toArray(),
            newcomers.stream().mapToLong(i -> rows.checks()[i]).toArray(),
            choices);
    Choice.Action action = grant ? Choice.Action.GRANT : Choice.Action.WITHDRAW;
    choices = choices.withAll(action, list.getPurpose(), plain.build().toArray());
    Outcome.Builder others = count(singles);
    // A recovery may be repeated, and goes by the grants' horizon.
    if (!(grant && recovered)) {
      Recent forgetting = grant ? grants : refusals;
      forgetting.horizon = Math.max(forgetting.horizon, list.getStamp());
    }
    return leftOut + others.getDoubtedCount() + others.getOvertakenCount();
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

  /** Large sets are shared with the state, not copied. */
  void save(RootState.Builder state, Formats inUse) {
    if (maybeLost) {
      state.getConsentBuilder().setMaybeLost(true);
    }
    if (horizonAtLoss != Long.MAX_VALUE) {
      state.getConsentBuilder().setHorizonAtLoss(horizonAtLoss);
    }
    // Imports show that the format was in use, even to roots that were restored to before that.
    boolean keyed = PolicyShelf.mayKey(inUse) || claims.hasImports();
    if (choices.mark() != Choices.NONE.mark()
        || !byMember.isEmpty()
        || inForce.edition() != inForce.version()) {
      ByteString checks = PolicyShelf.wrap(claims.encode(keyed));
      state
          .getConsentBuilder()
          .setEdition(inForce.edition())
          .setChoices(PolicyShelf.wrap(choices.encode(keyed)))
          .setClaims(keyed ? ByteString.EMPTY : checks)
          .setLongClaims(keyed ? checks : ByteString.EMPTY)
          .addAllRecent(grants.oldestFirst)
          .addAllRecent(refusals.oldestFirst)
          .setHorizon(grants.horizon)
          .setRefusalHorizon(refusals.horizon);
    }
  }
}
