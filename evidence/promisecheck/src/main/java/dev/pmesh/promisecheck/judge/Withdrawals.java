package dev.pmesh.promisecheck.judge;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Offer;
import dev.pmesh.promisecheck.judge.Verdict.Promise;

/** Holds each offer, made or blocked, against its member's choices. Those come one at a time. */
final class Withdrawals {
  private final Verdict verdict;
  private final long skew;
  private final ListMultimap<Long, Event> choices = ArrayListMultimap.create();
  private final Multiset<String> audited = HashMultiset.create();

  Withdrawals(Verdict verdict, long skew) {
    this.verdict = verdict;
    this.skew = skew;
  }

  /** Takes every event, before any is weighed. */
  void add(Event event) {
    if (event.kind() == Kind.CHOSE) {
      choices.put(event.id(), event);
      verdict.tally("choices to " + event.note());
    } else if (event.kind() == Kind.AUDITED && event.note().startsWith("CONSENT")) {
      audited.add(event.subject());
    }
  }

  void weigh(Event offer) {
    boolean made = offer.kind() == Kind.DELIVERED;
    verdict.require(
        offer.subject().equals(Offer.SINK) && may(made, offer),
        made ? Promise.WITHDRAWALS_ARE_FENCED : Promise.ALLOWED_FLOWS_ARRIVE,
        () -> "member " + Offer.member(offer.id()) + " had chosen otherwise: " + offer);
  }

  /** Whether the member may have allowed offers, or not, at some time in the event's span. */
  private boolean may(boolean allow, Event offer) {
    boolean possible = allow;
    for (Event choice : choices.get(Offer.member(offer.id()))) {
      boolean fits = choice.note().equals("grant") == allow;
      if (choice.to() + skew < offer.from()) {
        possible = fits;
      } else if (choice.from() - skew <= offer.to()) {
        possible |= fits;
      }
    }
    return possible;
  }

  void conclude() {
    choices
        .asMap()
        .forEach(
            (member, all) ->
                verdict.require(
                    audited.count("member:" + member) >= all.size(),
                    Promise.FULL_AUDIT,
                    () -> "the audit lacks a choice of member " + member));
  }
}
