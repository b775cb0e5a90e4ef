package dev.pmesh.benchmarks.audit;

import static com.google.common.base.Verify.verify;

import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.Search;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.EventEncoder;
import dev.pmesh.protocol.audit.wire.Batch;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Queries through a real cell over 30 days of records from 1,800 enforcers. Half go to one
 * destination, and the rest to 25,000. Arguments: records, and records a batch.
 */
public final class QuerySpeed {
  private static final int ENFORCERS = 1800;
  private static final int TABLES = 25_000;
  private static final long SPAN_MILLIS = Duration.ofDays(30).toMillis();
  private static final int ROUNDS = 20;

  private final long records;
  private final int batchSize;
  private final long batches;
  private final long startMillis = System.currentTimeMillis() - SPAN_MILLIS;
  private final SplittableRandom random = new SplittableRandom(1);

  private QuerySpeed(long records, int batchSize) {
    this.batchSize = batchSize;
    this.batches = records / batchSize;
    this.records = batches * batchSize;
  }

  public static void main(String[] args) throws IOException {
    QuerySpeed bench =
        new QuerySpeed(
            args.length > 0 ? Long.parseLong(args[0]) : 100_000_000,
            args.length > 1 ? Integer.parseInt(args[1]) : 10);
    try (BenchCell cell = new BenchCell()) {
      cell.load(bench.batches, bench::batch);
      long startNanos = System.nanoTime();
      cell.start(0);
      System.out.printf(
          "%,d records in %,d MB; the cell started and caught up in %d ms%n",
          bench.records, cell.storedBytes() >> 20, (System.nanoTime() - startNanos) / 1_000_000);
      time("by id", () -> bench.byId(cell));
      time("rare destination, 30 days", () -> bench.byDestination(cell, true, SPAN_MILLIS));
      time("busy destination, 10 min", () -> bench.byDestination(cell, false, 600_000));
    }
  }

  private CheckedBatch batch(long batch) {
    EventEncoder events = new EventEncoder();
    long first = batch * batchSize;
    for (long number = first; number < first + batchSize; number++) {
      events.add(Blocks.event(number, destination(batch)));
    }
    return new CheckedBatch(
        Batch.newBuilder()
            .setWriter("gateway")
            .setIncarnation(id(first).incarnation())
            .setFirstSequence(id(first).sequence())
            .setCount(batchSize)
            .setTimeMillis(millis(batch))
            .setEvents(events.finish())
            .build());
  }

  private AuditId id(long number) {
    long batch = number / batchSize;
    return new AuditId(batch % ENFORCERS, batch / ENFORCERS * batchSize + number % batchSize);
  }

  private long millis(long batch) {
    return startMillis + batch * SPAN_MILLIS / batches;
  }

  private static String destination(long batch) {
    return batch % 2 == 0 ? "ads" : "ads" + batch / 2 % TABLES;
  }

  /** Returns the nanoseconds taken, as does the next. */
  private long byId(BenchCell cell) {
    long number = random.nextLong(records);
    List<AuditRecord> found = new ArrayList<>();
    long startNanos = System.nanoTime();
    Completeness completeness = cell.reader.find(List.of(id(number)), found::add);
    long nanos = System.nanoTime() - startNanos;
    check(found, completeness, LongStream.of(number));
    return nanos;
  }

  private long byDestination(BenchCell cell, boolean rare, long windowMillis) {
    String name = rare ? "ads" + random.nextInt(TABLES) : "ads";
    long from = startMillis + random.nextLong(SPAN_MILLIS - windowMillis + 1);
    long to = from + windowMillis;
    Search search =
        Search.ALL.destination(name).from(Instant.ofEpochMilli(from)).to(Instant.ofEpochMilli(to));
    List<AuditRecord> found = new ArrayList<>();
    long startNanos = System.nanoTime();
    Completeness completeness = cell.reader.search(search, found::add);
    long nanos = System.nanoTime() - startNanos;
    check(
        found,
        completeness,
        LongStream.range(0, batches)
            .parallel()
            .filter(b -> millis(b) >= from && millis(b) < to && destination(b).equals(name))
            .flatMap(b -> LongStream.range(b * batchSize, (b + 1) * batchSize)));
    return nanos;
  }

  private void check(List<AuditRecord> found, Completeness completeness, LongStream numbers) {
    List<AuditRecord> expected =
        numbers
            .mapToObj(
                n ->
                    new AuditRecord(
                        id(n),
                        Instant.ofEpochMilli(millis(n / batchSize)),
                        "gateway",
                        Blocks.event(n, destination(n / batchSize))))
            .toList();
    verify(completeness.complete() && found.equals(expected), "wrong answer, %s", completeness);
  }

  private static void time(String name, LongSupplier query) {
    long[] millis =
        LongStream.generate(query).limit(ROUNDS).map(n -> n / 1_000_000).sorted().toArray();
    System.out.printf(
        "%-26s median %d ms, slowest %d ms%n", name, millis[ROUNDS / 2], millis[ROUNDS - 1]);
  }
}
