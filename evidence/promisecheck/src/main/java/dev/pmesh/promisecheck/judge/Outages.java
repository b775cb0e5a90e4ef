package dev.pmesh.promisecheck.judge;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.promisecheck.judge.Verdict.Promise;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/** Measures what single failures cost. Only a refusal is a violation; times are reported. */
final class Outages {
  private final Evidence evidence;
  private final Event run;
  private final List<Event> calls = new ArrayList<>();
  private final List<Event> upkeep = new ArrayList<>();
  private final List<Event> losses = new ArrayList<>();

  Outages(Evidence evidence, Event run) {
    this.evidence = evidence;
    this.run = run;
  }

  void add(Event event) {
    if (isPlainCall(event)) {
      calls.add(event);
    } else if (isLoss(event)) {
      losses.add(event);
    } else if (event.kind() == Kind.GROWN || event.kind() == Kind.REVOKED) {
      upkeep.add(event);
    }
  }

  /** Calls to the relay may wait for an audit, and ads is a victim here itself. */
  static boolean isPlainCall(Event event) {
    return event.kind() == Kind.ACKED
        && event.hop() == Hop.CALL
        && event.subject().equals(Rules.MATCH);
  }

  static boolean isLoss(Event event) {
    // The calls that go to the wrong address on purpose are meant to fail.
    return (event.kind() == Kind.REFUSED || event.kind() == Kind.FAILED)
        && (event.hop() != Hop.NONE || !event.subject().equals(Rules.ADS));
  }

  void report(Verdict verdict) {
    for (Event job : upkeep) {
      // What fails only after a wait shows as late as this.
      int lost =
          requireNoLoss(
              job.kind() + " " + job.subject(), job.from(), job.to() + 6 * Event.SECOND, verdict);
      verdict.figure(
          "%s %s in %d ms, %d refused or failed"
              .formatted(job.kind(), job.subject(), (job.to() - job.from()) / 1000, lost));
    }
    long blackoutEnded = 0;
    for (Event fault :
        evidence.faults.stream().sorted(Comparator.comparingLong(Event::from)).toList()) {
      String when = "%4d s: ".formatted((fault.from() - run.from()) / Event.SECOND);
      if (fault.subject().equals(Rules.ADS)) {
        verdict.figure(
            when
                + "enforcer "
                + fault.note()
                + ", slowest acknowledgement "
                + slowestFence(fault)
                + " ms");
      } else if (fault.note().equals("KILL")) {
        verdict.figure(when + controlKill(fault, verdict));
      } else if (fault.from() > blackoutEnded) {
        blackoutEnded = fault.to();
        verdict.figure(when + resumption(fault));
      }
    }
  }

  private long slowestFence(Event fault) {
    return evidence.versions.acknowledged().stream()
            .filter(
                change ->
                    change.to() > fault.from() && change.from() < fault.from() + 6 * Event.SECOND)
            .mapToLong(change -> change.to() - change.from())
            .max()
            .orElse(0)
        / 1000;
  }

  private int requireNoLoss(String during, long from, long to, Verdict verdict) {
    List<Event> lost =
        losses.stream().filter(loss -> loss.from() >= from && loss.from() < to).toList();
    lost.forEach(
        loss ->
            verdict.require(false, Promise.ONE_FAILURE_IS_NO_OUTAGE, () -> during + ": " + loss));
    return lost.size();
  }

  private String controlKill(Event fault, Verdict verdict) {
    int lost = requireNoLoss(fault.subject() + " was down", fault.from(), fault.to(), verdict);
    long[] before =
        LongStream.rangeClosed(1, 5)
            .map(back -> p99(fault.from() - back * Event.SECOND))
            .sorted()
            .toArray();
    return "%s killed, %d refused or failed, p99 of that second %.1f ms, usually %.1f ms"
        .formatted(fault.subject(), lost, p99(fault.from()) / 1000.0, before[2] / 1000.0);
  }

  private long p99(long second) {
    long[] waits =
        calls.stream()
            .filter(call -> call.from() >= second && call.from() < second + Event.SECOND)
            .mapToLong(call -> call.to() - call.from())
            .sorted()
            .toArray();
    return waits.length == 0 ? Event.SECOND : waits[(int) Math.ceil(waits.length * 0.99) - 1];
  }

  private String resumption(Event fault) {
    long listening =
        evidence.returns.stream()
            .filter(back -> Math.abs(back.from() - fault.to()) < 2 * Event.SECOND)
            .mapToLong(Event::to)
            .max()
            .orElse(fault.to());
    long first =
        calls.stream()
            .mapToLong(Event::to)
            .filter(time -> time > fault.to())
            .min()
            .orElse(run.to());
    long lastRefusal =
        losses.stream()
            .filter(
                loss -> loss.kind() == Kind.REFUSED && loss.from() < fault.to() + 21 * Event.SECOND)
            .mapToLong(Event::from)
            .max()
            .orElse(first);
    return "all control nodes killed; listening %d ms after their start, first call %d ms and last refusal %d ms after that"
        .formatted(
            (listening - fault.to()) / 1000,
            (first - listening) / 1000,
            (lastRefusal - listening) / 1000);
  }
}
