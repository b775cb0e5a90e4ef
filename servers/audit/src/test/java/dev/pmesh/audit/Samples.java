package dev.pmesh.audit;

import com.google.common.collect.Streams;
import dev.pmesh.audit.store.BatchStore;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.Disk;
import dev.pmesh.audit.store.Located;
import dev.pmesh.audit.store.Term;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.EventEncoder;
import dev.pmesh.protocol.audit.wire.Batch;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Events, batches and small stores for tests. */
final class Samples {
  static final Policy POLICY =
      Policy.EMPTY.next(
          """
          purposes: [matchmaking, ads]
          categories:
            religion: {owner: privacy, allow: [matchmaking]}
            city: {owner: geo, allow: ["*"]}
          destinations:
            ads: {kind: service, purposes: [ads]}
          """);
  static final Label RELIGION = POLICY.label(List.of("religion"));
  static final Label CITY = POLICY.label(List.of("city"));

  private static final AtomicLong STARTS = new AtomicLong();

  private Samples() {}

  static AuditEvent block(String destination, String reference) {
    return new AuditEvent(
        AuditEvent.Kind.BLOCK,
        RELIGION.join(CITY),
        "gateway",
        destination,
        "categories/religion",
        1,
        reference,
        List.of(new AuditEvent.Entry("geo", CITY), new AuditEvent.Entry("profiles", RELIGION)),
        1);
  }

  static CheckedBatch batch(long incarnation, long first, int count, long time, String to) {
    EventEncoder events = new EventEncoder();
    for (int i = 0; i < count; i++) {
      events.add(block(to, "request-" + (first + i)));
    }
    return new CheckedBatch(
        Batch.newBuilder()
            .setWriter("gateway")
            .setIncarnation(incarnation)
            .setFirstSequence(first)
            .setCount(count)
            .setTimeMillis(time)
            .setEvents(events.finish())
            .build());
  }

  /** A store whose segments fill after a few dozen batches. */
  static BatchStore store(Disk disk) throws IOException {
    return BatchStore.open(
        disk,
        new BatchStore.Limits(16 << 10, 1000),
        new SplittableRandom(STARTS.incrementAndGet()));
  }

  static List<Batch> contents(BatchStore store) {
    return Streams.stream(store.scan(Term.EVENTS, 0, Long.MAX_VALUE, false))
        .map(Located::read)
        .toList();
  }
}
