package dev.pmesh.control.root;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Choices;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.StampedChoice;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * Sifts the audit's choices, oldest first, for roots that went back. Stamps order only the choices
 * of one history, and the audit may hold several. So a grant lifts a refusal only if both its stamp
 * and its record are the later.
 */
final class RecordedChoices {
  private record Refusal(StampedChoice choice, boolean own) {}

  private final long lineage;
  private final long foundedMillis;
  private final long horizon;
  private final long wholeUpTo;
  private final Choices known;
  private final List<StampedChoice> lost = new ArrayList<>();
  private final SetMultimap<Long, Refusal> unlifted = LinkedHashMultimap.create();

  /** Each member's last so far, of this control plane. */
  private final Map<Long, StampedChoice> erasures = new HashMap<>();

  /**
   * The stamp of a member's last erasure that a grant has lifted, if it has nothing left to do. The
   * roots may doubt that grant by now, so a replay would leave her erased.
   */
  private final Map<Long, Long> spent = new HashMap<>();

  RecordedChoices(Ledger ledger) {
    lineage = ledger.view().lineage();
    foundedMillis =
        ledger.history().versions().stream()
            .mapToLong(version -> version.getInfo().getCommittedMillis())
            .min()
            .orElse(0);
    horizon = ledger.consentHorizon();
    wholeUpTo = ledger.refusalsWholeUpTo();
    known = ledger.choices();
  }

  /** Whether this control plane made a record. */
  boolean isOwn(AuditEvent event, long millis) {
    return StampedChoices.lineage(event).map(its -> its == lineage).orElse(millis >= foundedMillis);
  }

  void add(StampedChoice choice, boolean own) {
    boolean settled = own && choice.getStamp() <= horizon;
    if (StampedChoices.isGrant(choice)) {
      StampedChoice erasure = erasures.get(choice.getMember());
      if (own && erasure != null && spends(choice, erasure)) {
        spent.put(choice.getMember(), erasure.getStamp());
      }
      unlifted
          .get(choice.getMember())
          .removeIf(refusal -> (own || !refusal.own) && lifts(choice, refusal.choice));
      // A grant may be committed long after its stamp, as in an import.
      settled &=
          known.of(choice.getMember(), choice.getPurpose()).orElse(null) == Choice.Action.GRANT;
    } else if (!own || choice.getStamp() > wholeUpTo) {
      unlifted.put(choice.getMember(), new Refusal(choice, own));
    }
    if (own && isPlainErasure(choice)) {
      erasures.merge(choice.getMember(), choice, BinaryOperator.maxBy(StampedChoices.ORDER));
    }
    if (own && !settled) {
      lost.add(choice);
    }
  }

  /** Those of this control plane that the roots may lack. */
  List<StampedChoice> toReplay() {
    return lost.stream().filter(choice -> !isSpent(choice)).sorted(StampedChoices.ORDER).toList();
  }

  /** With such an erasure go the choices before it, whose replay would make it again. */
  private boolean isSpent(StampedChoice choice) {
    return (!isErasure(choice) || isPlainErasure(choice))
        && choice.getStamp() <= spent.getOrDefault(choice.getMember(), -1L);
  }

  /** Whether the grant lifts an erasure, and she is already as the erasure would leave her then. */
  private boolean spends(StampedChoice grant, StampedChoice erasure) {
    long member = grant.getMember();
    return grant.getStamp() > erasure.getStamp()
        && lifts(grant, erasure)
        // Only one who is back from an erasure counts as withdrawn from no purpose in particular.
        && known.of(member, "").equals(Optional.of(Choice.Action.WITHDRAW))
        && known.withoutGrants(Set.of(member)).mark().equals(known.mark());
  }

  private static boolean isPlainErasure(StampedChoice choice) {
    return isErasure(choice) && choice.getPurpose().isEmpty();
  }

  /**
   * The refusals that no later record lifts and the replay has not upheld, with a stamp that wins.
   */
  List<StampedChoice> toUphold(Ledger replayed) {
    long top =
        lost.stream()
            .mapToLong(StampedChoice::getStamp)
            .reduce(replayed.inForce().edition(), Math::max);
    return unlifted.values().stream()
        .map(Refusal::choice)
        .filter(refusal -> !stands(refusal, replayed.choices()))
        .map(refusal -> refusal.toBuilder().setStamp(top).build())
        .toList();
  }

  private static boolean lifts(StampedChoice grant, StampedChoice refusal) {
    return (isErasure(refusal) || refusal.getPurpose().equals(grant.getPurpose()))
        && (grant.getCheck() == refusal.getCheck()
            || grant.getCheck() == 0
            || refusal.getCheck() == 0);
  }

  private static boolean stands(StampedChoice refusal, Choices choices) {
    return isErasure(refusal)
        ? choices.isErased(refusal.getMember())
        : StampedChoices.isRefused(choices, StampedChoices.plain(refusal));
  }

  private static boolean isErasure(StampedChoice choice) {
    return choice.getAction() == StampedChoice.Action.ERASE;
  }
}
