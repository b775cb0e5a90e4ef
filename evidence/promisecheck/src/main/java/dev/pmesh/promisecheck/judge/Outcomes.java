package dev.pmesh.promisecheck.judge;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.promisecheck.judge.Verdict.Promise;
import java.util.stream.Stream;

/** Holds the answer to each addition against the rows that the database has at the end. */
final class Outcomes {
  private final Evidence evidence;
  private final Verdict verdict;

  /** The operator may have put back files that are older than any write before this. */
  private final long lastRestore;

  Outcomes(Evidence evidence, Verdict verdict, long skew) {
    this.evidence = evidence;
    this.verdict = verdict;
    lastRestore =
        Stream.of("RESTORE", "RESTORE_DUMP", "ROLL_BACK")
            .flatMap(action -> evidence.faults(action).stream())
            .mapToLong(fault -> fault.to() + skew)
            .max()
            .orElse(Long.MIN_VALUE);
  }

  void weigh(Event event) {
    boolean stored = evidence.sums.contains(event.id());
    switch (event.kind()) {
      case STORED ->
          require(event.note().equals(Integer.toString(Rules.SUM)), "twice or in part", event);
      case BLOCKED, REFUSED -> require(!stored, "stored in spite of", event);
      case ACKED -> {
        if (event.from() > lastRestore) {
          require(stored, "not stored", event);
        }
      }
      default -> {}
    }
  }

  private void require(boolean kept, String what, Event event) {
    verdict.tally("outcomes held against the rows");
    verdict.require(kept, Promise.OUTCOMES_ARE_TRUE, () -> what + ": " + event);
  }
}
