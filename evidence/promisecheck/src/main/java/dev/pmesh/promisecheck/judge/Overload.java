package dev.pmesh.promisecheck.judge;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.promisecheck.judge.Verdict.Promise;
import java.util.ArrayList;
import java.util.List;

/** Judges a run whose only faults are surges: early refusals, no lost lease, and recovery. */
final class Overload {
  private static final long EARLY = Event.SECOND / 10;

  // The manual gives an audit record 5 s.
  private static final long PATIENCE = 6 * Event.SECOND;

  private static final long RECOVERY = 2 * Event.SECOND;

  private final Event run;
  private final Verdict verdict;
  private final RangeSet<Long> surges = TreeRangeSet.create();
  private final List<Event> storm = new ArrayList<>();
  private final Multiset<Integer> callsBySecond = HashMultiset.create();

  Overload(Evidence evidence, Event run, Verdict verdict) {
    this.run = run;
    this.verdict = verdict;
    evidence.faults("STARVE").forEach(fault -> surges.add(Range.closed(fault.from(), fault.to())));
  }

  void add(Event event) {
    if (event.hop() == Hop.STORM) {
      storm.add(event);
    } else if (Outages.isPlainCall(event)) {
      callsBySecond.add(second(event.to()));
    }
    // Before the first surge, services may still be starting.
    if (Outages.isLoss(event) && surges.intersects(Range.atMost(event.to()))) {
      require(!event.note().equals("NO_LEASE"), "a lease was lost: " + event);
      boolean needsNoAudit = event.hop() == Hop.CALL && event.subject().equals(Rules.MATCH);
      require(
          surges.intersects(
              Range.closed(event.from() - (needsNoAudit ? RECOVERY : PATIENCE), event.to())),
          "not recovered: " + event);
    }
  }

  void report() {
    verdict.require(!surges.isEmpty(), Promise.RUN_IS_SOUND, () -> "there was no surge");
    surges.asRanges().forEach(this::report);
  }

  private void report(Range<Long> surge) {
    int from = second(surge.lowerEndpoint());
    int to = second(surge.upperEndpoint());
    List<Event> sends = storm.stream().filter(send -> surge.contains(send.from())).toList();
    long audited = sends.stream().filter(send -> send.kind() == Kind.BLOCKED).count();
    long refused = sends.size() - audited;
    long late =
        sends.stream().filter(send -> send.kind() != Kind.BLOCKED && took(send) > EARLY).count();
    long slowest = sends.stream().mapToLong(Overload::took).max().orElse(0);
    String figure =
        "surge at %d s: of %d sampled sends %d were audited and %d refused, %d of those late; slowest %d ms"
            .formatted(from, sends.size(), audited, refused, late, slowest / 1000);
    verdict.figure(figure);
    verdict.require(
        refused > 0 && sends.size() >= 3 * audited,
        Promise.RUN_IS_SOUND,
        () -> "under three times the capacity: " + figure);
    require(audited > 0 && late * 10 <= refused && slowest <= PATIENCE, figure);
    long before = 0;
    long during = 0;
    for (int second = from; second <= to; second++) {
      require(callsBySecond.contains(second), "no allowed call in second " + second);
      before += callsBySecond.count(2 * from - 1 - second);
      during += callsBySecond.count(second);
    }
    String calls =
        "surge at %d s: %d allowed calls completed, and %d in as long before it"
            .formatted(from, during, before);
    verdict.figure(calls);
    require(during * 10 >= before * 8, calls);
  }

  private static long took(Event send) {
    return send.to() - send.from();
  }

  private int second(long time) {
    return (int) Math.max(0, (time - run.from()) / Event.SECOND);
  }

  private void require(boolean kept, String evidence) {
    verdict.require(kept, Promise.OVERLOAD_IS_SHED, () -> evidence);
  }
}
