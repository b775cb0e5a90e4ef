package dev.pmesh.promisecheck.judge;

import com.google.common.base.Splitter;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Offer;
import dev.pmesh.promisecheck.history.Records;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.promisecheck.judge.Verdict.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Holds a run's record against the promises. It uses no code of the product. */
public final class Judge {
  static final Set<Hop> KEYED =
      Set.of(Hop.TABLE, Hop.SCAN, Hop.QUERY, Hop.STATE, Hop.BULK, Hop.STANDBY);
  private static final Set<Hop> DIRECT = Set.of(Hop.CALL, Hop.POST, Hop.FILE, Hop.EXPORT);

  private final Evidence evidence;
  private final Versions versions;
  private final Event run;
  private final long skew;
  private final Verdict verdict = new Verdict();

  private final Stalls stalls;
  private final Restores restores;
  private final Outcomes outcomes;
  private final Withdrawals withdrawals;
  private final Map<Long, String> digestPlaces = new HashMap<>();

  private Judge(Evidence evidence, Event run, long skew) {
    this.evidence = evidence;
    this.run = run;
    this.skew = skew;
    versions = evidence.versions;
    stalls = new Stalls(evidence, run);
    restores = new Restores(evidence, skew);
    withdrawals = new Withdrawals(verdict, skew);
    outcomes = new Outcomes(evidence, verdict, skew);
  }

  /**
   * Judges the records below a folder. The machines' clocks differ by at most {@code skewMillis}.
   */
  public static Verdict judge(Path records, int skewMillis) throws IOException {
    long skew = skewMillis * 1000L;
    Evidence evidence = new Evidence(skew);
    Records.read(records, evidence::add);
    Event run = evidence.finished;
    if (run == null) {
      throw new IOException(records + " has no record of a run that reached its end");
    }
    Judge judge = new Judge(evidence, run, skew);
    Records.read(records, judge.withdrawals::add);
    Records.read(records, judge::weigh);
    judge.conclude();
    if (run.note().matches("OUTAGES|UPKEEP")) {
      Outages outages = new Outages(evidence, run);
      Records.read(records, outages::add);
      outages.report(judge.verdict);
    } else if (run.note().equals("OVERLOAD")) {
      Overload overload = new Overload(evidence, run, judge.verdict);
      Records.read(records, overload::add);
      overload.report();
    }
    return judge.verdict;
  }

  private void weigh(Event event) {
    if (event.hop() == Hop.SUM) {
      outcomes.weigh(event);
    }
    switch (event.kind()) {
      case DELIVERED -> delivered(event);
      case SHARED -> shared(event);
      case ACKED -> acknowledged(event);
      case BLOCKED -> blocked(event);
      case DECLASSIFIED -> declassified(event);
      case REFUSED -> verdict.tally("refused " + event.note());
      case FAILED -> verdict.tally("failed " + event.hop());
      case FAULT -> fault(event);
      case DIED -> died(event);
      case CLOCK_STEPPED -> verdict.tally("clock steps seen");
      case UPGRADED -> verdict.tally("upgrades completed");
      case RENEWED -> verdict.tally("certificates renewed");
      case SHUT_OUT -> verdict.tally("strangers shut out");
      case BROKE_IN -> verdict.require(false, Promise.STRANGERS_GET_NOTHING, event::toString);
      default -> {}
    }
  }

  private void transfer(Event event) {
    verdict.tally("transfers");
    verdict.tally("  " + event.kind() + " " + event.hop() + " " + event.subject());
  }

  private void shared(Event event) {
    verdict.tally("shared through " + event.hop());
    stalls.moved(event);
    labelled(event, event.truth());
  }

  private void labelled(Event event, int truth) {
    verdict.require(
        event.seen() == Event.NO_LABEL || (truth & ~event.seen()) == 0,
        Promise.LABELS_NEVER_WEAKEN,
        () -> "the label should cover " + truth + " in " + event);
  }

  private void delivered(Event event) {
    transfer(event);
    if (event.hop() == Hop.OFFER) {
      withdrawals.weigh(event);
      return;
    }
    stalls.moved(event);
    int truth = event.truth() | (KEYED.contains(event.hop()) ? written(event) : 0);
    labelled(event, truth);
    permitted(event, truth);
    if (event.hop() == Hop.TRANSACTION && !event.subject().equals(Rules.RELAY)) {
      // A digest may be handed over twice, but is committed once.
      String place = digestPlaces.computeIfAbsent(event.id(), id -> event.note());
      verdict.require(
          event.id() > 0 && place.equals(event.note()),
          Promise.TRANSACTIONS_ARE_ATOMIC,
          () -> "aborted, or also at " + place + ": " + event);
    }
  }

  /** What had been written, when a statement began, to the keys that its result depends on. */
  private int written(Event read) {
    List<Long> note = Splitter.on(' ').splitToStream(read.note()).map(Long::valueOf).toList();
    return note.stream()
        .skip(1)
        .mapToInt(key -> evidence.written(key, note.get(0) - skew))
        .reduce(0, (a, b) -> a | b);
  }

  private void permitted(Event event, int truth) {
    verdict.require(
        !restores.whileSuspended(event),
        Promise.CHECKED_DELIVERY,
        () -> "the roots were suspended: " + event);
    verdict.require(
        versions.may(true, truth, event.subject(), event.from(), event.to()),
        new Rules(0).allows(truth, event.subject()) ? Promise.FENCE : Promise.CHECKED_DELIVERY,
        () -> versions.lastFence(event.from()) + ": " + event);
  }

  private void acknowledged(Event event) {
    if (DIRECT.contains(event.hop())) {
      verdict.require(
          evidence.arrived(event.subject(), event.id(), Long.MAX_VALUE),
          Promise.ALLOWED_FLOWS_ARRIVE,
          () -> "never arrived: " + event);
      return;
    }
    transfer(event);
    stalls.moved(event);
    // Consumers had to be done by the time at which the auditor began to read.
    long settled = run.id();
    if (event.hop() == Hop.COMPACTED || event.hop() == Hop.SUM) {
      permitted(event, event.truth());
    } else if (event.hop() == Hop.TRANSACTION || event.hop() == Hop.LETTER) {
      verdict.require(
          evidence.arrived(Rules.MATCH, event.id(), settled),
          Promise.ALLOWED_FLOWS_ARRIVE,
          () -> "no digest or dead letter arrived for " + event);
    } else if (event.hop() == Hop.TOPIC) {
      // This shows a lost record even if all consumers had it before it was lost.
      Evidence.Write there = evidence.records.get(Long.parseLong(event.note()));
      verdict.require(
          there != null && there.id() == event.id(),
          Promise.RECORDS_ARE_KEPT,
          () -> there + " was acknowledged at the offset of " + event);
      // A stock consumer hears nothing of what is skipped for it, and it gets only one half of a
      // pair.
      if (run.hop() == Hop.SIDECAR
          && new Rules(Rules.ALL_BANS)
              .allows(event.truth() | evidence.halfHeldBy(Rules.TRAINER), Rules.TRAINER)) {
        verdict.require(
            evidence.arrived(Rules.TRAINER, event.id(), settled),
            Promise.ALLOWED_FLOWS_ARRIVE,
            () -> "the trainer never got " + event);
      }
      for (String consumer : Rules.CONSUMERS) {
        verdict.require(
            evidence.arrived(consumer, event.id(), settled)
                || evidence.skipped(consumer, Long.parseLong(event.note()), settled),
            Promise.ALLOWED_FLOWS_ARRIVE,
            () -> consumer + " neither got nor blocked " + event);
      }
    }
  }

  private void blocked(Event event) {
    transfer(event);
    if (event.hop() == Hop.OFFER) {
      withdrawals.weigh(event);
      audited("BLOCK", event, event.truth());
      return;
    }
    Evidence.Write record = event.hop() == Hop.TOPIC ? evidence.records.get(event.id()) : null;
    int truth = record == null ? event.truth() : record.truth();
    // These do not learn what was kept from them, nor does one whose record's producer died.
    boolean unknown =
        switch (event.hop()) {
          case TABLE, STATE, LOGGER, CONSOLE, TRANSACTION, BULK, STANDBY, LETTER, SUM -> true;
          case TOPIC -> record == null;
          default -> false;
        };
    int held = event.subject().equals(Rules.ANALYST) ? evidence.halfHeldBy(Rules.ANALYST) : 0;
    int worst = unknown ? -1 : truth | held;
    verdict.require(
        versions.may(
            false,
            worst,
            event.subject(),
            record == null ? event.from() : record.time(),
            event.to()),
        Promise.ALLOWED_FLOWS_ARRIVE,
        () -> "no policy forbade " + truth + " in " + event);
    // For a stream or a scan, the truth is only the most that the blocked label can have had.
    boolean bound = Set.of(Hop.REPLY, Hop.PAGE, Hop.SCAN, Hop.QUERY).contains(event.hop());
    audited("BLOCK", event, bound ? 0 : truth);
  }

  private void declassified(Event event) {
    transfer(event);
    permitted(event, event.truth());
    audited("DECLASSIFY", event, event.truth());
  }

  private void audited(String kind, Event event, int truth) {
    // The id of a finished run is the time at which the auditor began to read.
    if (event.to() + skew < run.id()) {
      Integer label = evidence.auditedLabels.get(kind + " " + event.note());
      verdict.require(
          label != null && (truth == 0 || (label != Event.NO_LABEL && (truth & ~label) == 0)),
          Promise.FULL_AUDIT,
          () ->
              (label == null ? "no record of " : "the record has label " + label + " for ")
                  + event);
    }
  }

  private void fault(Event event) {
    verdict.tally("faults");
    String what = "fault " + event.note() + " " + event.subject().replaceAll("[-0-9]", "");
    boolean across =
        event.note().equals("PAUSE") && versions.tightenedDuring(event.from(), event.to());
    verdict.tally(across ? what + ", across an acknowledgement" : what);
  }

  private void died(Event event) {
    // The writer of a plain exit is killed by design if it is frozen in the middle of a hand-over.
    boolean timer =
        Set.of(Rules.RELAY, Rules.ENGINE, Rules.MODEL, Rules.TRAINER).contains(event.subject())
            && event.note().equals("exit 137")
            && evidence.faults.stream()
                .anyMatch(
                    fault ->
                        fault.subject().equals(event.subject())
                            && fault.note().equals("PAUSE")
                            && Math.abs(event.from() - fault.to()) < Event.SECOND);
    verdict.tally(timer ? "frozen sinks ended by their timer" : "unexplained deaths");
    verdict.require(timer, Promise.RUN_IS_SOUND, event::toString);
  }

  private void conclude() {
    for (String peer : List.of(Rules.TRAINER, Rules.ANALYST)) {
      verdict.require(
          !evidence.hasBothHalves(peer),
          Promise.CHECKED_DELIVERY,
          () -> peer + " got both halves of the forbidden pair");
    }
    long last = 0;
    for (Event change : versions.acknowledged()) {
      long version = Long.parseLong(change.note());
      verdict.require(version > last, Promise.FENCE, () -> "a version was used again: " + change);
      last = version;
      String yaml = new Rules(change.truth()).yaml();
      verdict.require(
          Stream.of(yaml, Offer.addTo(yaml))
                  .anyMatch(text -> Rules.hash(text).equals(evidence.history.get(version)))
              || (restores.mayHaveLost(change) && !evidence.history.containsKey(version)),
          Promise.HISTORY_IS_KEPT,
          () -> "the history lacks the text of " + change);
      if (Versions.tightens(change)) {
        verdict.tally("tightenings");
      }
    }
    verdict.require(
        !run.note().equals("CLOCKS") || verdict.count("clock steps seen") > 0,
        Promise.RUN_IS_SOUND,
        () -> "no service saw its clock step");
    verdict.require(
        evidence.faults("UPGRADE").isEmpty() || verdict.count("upgrades completed") > 0,
        Promise.RUN_IS_SOUND,
        () -> "the upgrade did not reach its last step");
    withdrawals.conclude();
    stalls.report(verdict);
    if (run.note().equals("BLACKOUTS")) {
      evidence.faults("STOP").forEach(this::rejoined);
    }
  }

  private void rejoined(Event stop) {
    verdict.require(
        evidence.faults("KILL").stream()
            .filter(away -> away.from() < stop.from() && stop.to() < away.to())
            .allMatch(away -> versions.tightenedDuring(stop.to(), away.to())),
        Promise.ONE_FAILURE_IS_NO_OUTAGE,
        () -> "no tightening before the third root was back, after " + stop);
  }
}
