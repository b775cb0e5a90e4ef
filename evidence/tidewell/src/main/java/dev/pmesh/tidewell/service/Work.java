package dev.pmesh.tidewell.service;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.platform.Input;
import dev.pmesh.tidewell.platform.Unit;
import dev.pmesh.tidewell.traffic.Cause;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Reply;
import dev.pmesh.tidewell.workload.Step;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One call, batch or query under way, with what it has really read so far. */
final class Work {
  final Unit unit;
  final Cause cause;

  /** When in the run its request was due. */
  final double second;

  final long deadline;
  private final Work outermost;
  private volatile Provenance truth;
  private volatile boolean audited;
  private volatile boolean degraded;
  private volatile @Nullable RuntimeException block;

  /** A consumer's batch, and each actor's first record in it. */
  record Batch(Input input, Map<Integer, Integer> firstOfActor) {}

  private @Nullable Batch batch;

  Work(Unit unit, Cause cause, double second, long deadline, Provenance truth) {
    this(unit, cause, second, deadline, truth, null);
  }

  private Work(
      Unit unit,
      Cause cause,
      double second,
      long deadline,
      Provenance truth,
      @Nullable Work outer) {
    this.unit = unit;
    this.cause = cause;
    this.second = second;
    this.deadline = deadline;
    this.truth = truth;
    this.outermost = outer == null ? this : outer.outermost;
  }

  /** The part of this work that runs after a declassification. */
  Work lowered(Unit loweredUnit, Provenance loweredTruth) {
    return new Work(loweredUnit, cause, second, deadline, loweredTruth, this);
  }

  /** Call it before the first step. */
  void consumes(Batch input) {
    batch = input;
  }

  @Nullable Batch batch() {
    return outermost.batch;
  }

  Provenance truth() {
    return truth;
  }

  synchronized void absorb(Provenance read) {
    truth = truth.join(read);
  }

  void markAudited() {
    outermost.audited = true;
  }

  void markBlocked(RuntimeException cause) {
    markAudited();
    outermost.block = cause;
  }

  /** Throws a block that one of its steps has met. */
  void passBlockOn() {
    RuntimeException met = block;
    if (met != null) {
      throw met;
    }
  }

  void markDegraded() {
    outermost.degraded = true;
  }

  Message message(Step step, long seed, int attempt, long now) {
    return new Message(truth, cause, step.id(), seed, attempt, second, now, deadline);
  }

  Reply reply(Outcome outcome) {
    return new Reply(truth, outcome, audited, degraded);
  }
}
