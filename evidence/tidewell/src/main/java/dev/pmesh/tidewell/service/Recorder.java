package dev.pmesh.tidewell.service;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import dev.pmesh.checker.History;
import dev.pmesh.checker.Provenance;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.pipeline.BatchWriter;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.meter.Meter;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.wire.Reference;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Table;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes down what a service sees happen, for the checker, and measures what that costs. */
final class Recorder {
  private static final Logger log = LoggerFactory.getLogger(Recorder.class);
  private static final int TIME_ONE_IN = 32;

  /** What is made of more members' data is an aggregate, which no withdrawal recalls. */
  private static final int MOST_MEMBERS_FOLLOWED = 8;

  /** A longer sample is a thread that lost its core, not the cost of an entry. */
  private static final long LONGEST_SAMPLE_NANOS = 50_000;

  private final String service;
  private final History history;
  private final RunClock clock;
  private final Meter meter;
  private final Set<String> needingConsent;
  private volatile long start = Long.MAX_VALUE;

  /** The times of a consumer's last batch, by which the entries of its next one are dated. */
  static final class LastBatch {
    long end;
    volatile double second = -1;
  }

  /**
   * Where a batch's rows go, and what each has besides its record. That comes from the whole batch,
   * but is only for the checker and the draws, and so is kept here where it has no label.
   */
  static final class RowsOfBatch {
    final BatchWriter.Batch rows;
    final Table table;
    final long seed;
    final Object[] more;

    RowsOfBatch(BatchWriter.Batch rows, Table table, long seed, List<Object> more) {
      this.rows = rows;
      this.table = table;
      this.seed = seed;
      this.more = new Object[more.size()];
      for (int i = 0; i < this.more.length; i++) {
        this.more[i] = more.get(i);
      }
    }
  }

  Recorder(Workload workload, String service, History history, RunClock clock, Meter meter) {
    this.needingConsent =
        Set.copyOf(
            Maps.filterValues(workload.purposes(), workload.needingConsent()::contains).keySet());
    this.service = service;
    this.history = history;
    this.clock = clock;
    this.meter = meter;
  }

  void runStartsAt(long micros) {
    start = micros;
  }

  /** The second of the run at a time, for what happens to a record that cannot be read. */
  double second(long micros) {
    return (micros - start) / 1e6;
  }

  void record(double second, Consumer<History> entry) {
    if (ThreadLocalRandom.current().nextInt(TIME_ONE_IN) != 0) {
      write(entry);
      return;
    }
    long before = System.nanoTime();
    write(entry);
    long took = Math.min(System.nanoTime() - before, LONGEST_SAMPLE_NANOS);
    meter.count(second, Count.RECORDER_NANOS, took * TIME_ONE_IN);
    meter.count(second, Count.RECORDED, TIME_ONE_IN);
  }

  /** An entry names where a payload came from, and holds none of it. It may grow the file. */
  private void write(Consumer<History> entry) {
    try (Pass noPayload = Pass.withoutData()) {
      entry.accept(history);
    }
  }

  /** A payload reached a destination, through a check that came after {@code from}. */
  void delivered(Work work, String destination, Provenance payload, long from) {
    record(work.second, h -> h.delivered(destination, payload, from, clock.micros(), service));
    if (needsConsent(destination)) {
      List<Integer> batch = work.cause.batch();
      if (batch.size() <= MOST_MEMBERS_FOLLOWED) {
        reached(work, destination, batch.isEmpty() ? List.of(work.cause.actor()) : batch, from);
      }
    }
  }

  /** Data of these members reached a destination, through a check that came after {@code from}. */
  void reached(Work work, String destination, List<Integer> members, long from) {
    if (needsConsent(destination)) {
      long to = clock.micros();
      for (int member : members) {
        record(work.second, h -> h.reached(member, destination, from, to));
      }
    }
  }

  /** Whether any destination does. */
  boolean needsConsent() {
    return !needingConsent.isEmpty();
  }

  boolean needsConsent(String destination) {
    return needingConsent.contains(destination);
  }

  /** The work was handed a payload, so its label must now cover what that came from. */
  void received(Work work, String origin, Provenance payload, long from) {
    work.absorb(payload);
    delivered(work, service, payload, from);
    if (!work.unit.isPlain()) {
      record(work.second, h -> h.labelSeen(origin, payload, work.unit.label(), service));
    }
  }

  /** The outcome of a transfer that threw. */
  Outcome failed(Work work, String destination, Provenance added, long from, Throwable error) {
    String auditId = auditId(work, error);
    if (auditId == null) {
      return failure(destination, error);
    }
    List<String> parties = List.of(destination, service);
    Provenance touched = work.truth().join(added);
    record(
        work.second,
        h -> h.blocked(parties, touched, auditId, from, clock.micros(), reference(work)));
    return Outcome.BLOCKED;
  }

  /** As {@link #failed}, for a transfer whose block or refusal is not known yet. */
  CompletableFuture<Outcome> denied(
      Work work,
      String destination,
      Provenance added,
      long from,
      CompletionStage<? extends Throwable> denial) {
    return denial.thenApply(e -> failed(work, destination, added, from, e)).toCompletableFuture();
  }

  void declassified(Work work, String declassifier, long from) {
    work.markAudited();
    meter.count(work.second, Count.DECLASSIFICATIONS);
    meter.time(work.second, Wait.AUDIT, clock.micros() - from);
    record(
        work.second,
        h -> h.declassified(declassifier, service, from, clock.micros(), work.unit.id()));
  }

  Outcome declassificationFailed(Work work, String declassifier, long from, Throwable error) {
    String auditId = auditId(work, error);
    if (auditId == null) {
      return failure(declassifier, error);
    }
    record(
        work.second,
        h ->
            h.declassificationBlocked(
                declassifier, service, auditId, from, clock.micros(), reference(work)));
    return Outcome.BLOCKED;
  }

  Outcome failure(String where, Throwable error) {
    if (meter.failure(where + ": " + Throwables.getRootCause(error))) {
      log.warn("The first failure of its kind, at {}", where, error);
    }
    return Outcome.FAILED;
  }

  /** If the error is a block, counts it and gives its id. */
  private @Nullable String auditId(Work work, Throwable error) {
    for (Throwable cause : Throwables.getCausalChain(error)) {
      if (cause instanceof BlockedException block) {
        work.markBlocked(block);
        meter.count(work.second, Count.BLOCKS);
        return block.auditId().toString();
      }
    }
    return null;
  }

  private static String reference(Work work) {
    return new Reference.Work(work.cause).text();
  }
}
