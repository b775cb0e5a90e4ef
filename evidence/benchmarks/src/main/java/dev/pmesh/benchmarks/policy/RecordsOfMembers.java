package dev.pmesh.benchmarks.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.ReadBatch;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * What the enforcer spends on a topic's record, as it is written and as a batch is read. With the
 * argument {@code consent}, a header names one of 60 million members, and the reader needs theirs.
 */
public final class RecordsOfMembers {
  private static final int MEMBERS = 60_000_000;
  private static final int ONE_IN = 10;
  private static final int BATCH = 500;
  private static final int BATCHES = 1000;
  private static final int ROUNDS = 8;
  private static final String POLICY =
      """
      purposes: [ads, training]
      categories: {activity: {owner: privacy, allow: [ads, training]}}
      destinations:
        gateway: {kind: service, carrier: true}
        events: {kind: topic, carrier: true}
        trainer: {kind: service, purposes: [training]}
      """;
  private static final String CONSENT =
      """
      consent: {ads: opt_out, training: opt_out}
      subjects: {events: m}
      """;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Event(byte[] key, byte[] value, List<Field> fields) implements Item {}

  private static final class Cost {
    long nanos;
    long bytes;

    void of(Runnable work) {
      nanos -= THREADS.getCurrentThreadCpuTime();
      bytes -= THREADS.getCurrentThreadAllocatedBytes();
      work.run();
      bytes += THREADS.getCurrentThreadAllocatedBytes();
      nanos += THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public String toString() {
      return nanos / BATCH / BATCHES + " ns and " + bytes / BATCH / BATCHES + " bytes";
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Enforcer gateway;
  private final Label activity;
  private final Store written;
  private final Boundary trainer;
  private final Store read;
  private final ReadBatch reads;
  private final Event[] events = new Event[BATCH];
  private final Zone[] zones = new Zone[BATCH];
  private final byte[][] seals = new byte[BATCH][];

  private RecordsOfMembers(TestMesh mesh) {
    gateway = mesh.enforcer("gateway");
    activity = mesh.label("activity");
    written = gateway.gate().boundary().appendOnlyStore("topic:events");
    trainer = mesh.enforcer("trainer").gate().boundary();
    read = trainer.appendOnlyStore("topic:events");
    reads = trainer.newReadBatch();
  }

  public static void main(String[] args) {
    boolean consent = List.of(args).contains("consent");
    try (TestMesh mesh = TestMesh.start(consent ? POLICY + CONSENT : POLICY)) {
      for (long from = 0; consent && from < MEMBERS; from += MEMBERS / 60) {
        for (String purpose : List.of("ads", "training")) {
          mesh.chooseAsync(
                  LongStream.range(from / ONE_IN, (from + MEMBERS / 60) / ONE_IN)
                      .mapToObj(i -> new Choice(i * ONE_IN, Choice.Action.WITHDRAW, purpose))
                      .toList())
              .join();
        }
      }
      RecordsOfMembers records = new RecordsOfMembers(mesh);
      for (int round = 0; round < ROUNDS; round++) {
        Cost writing = new Cost();
        Cost reading = new Cost();
        for (int batch = 0; batch < BATCHES; batch++) {
          records.draw();
          writing.of(records::write);
          reading.of(records::read);
        }
        System.out.println("a write: " + writing + "; a read: " + reading);
      }
    }
  }

  /** Only members who consent, so that no audit is timed. */
  private void draw() {
    for (int i = 0; i < BATCH; i++) {
      long member = random.nextLong(MEMBERS / ONE_IN) * ONE_IN + random.nextInt(1, ONE_IN);
      var header = new Item.Field("m", Long.toString(member).getBytes(UTF_8));
      events[i] = new Event(new byte[0], new byte[120], List.of(header));
      Label hers = activity.about(gateway.consent().of(member).subjects());
      zones[i] = gateway.gate().open(hers, "a request", null);
    }
  }

  private void write() {
    for (int i = 0; i < BATCH; i++) {
      seals[i] = written.prepare(zones[i], zones[i].label(), events[i]).orThrow().seal(events[i]);
    }
  }

  private void read() {
    reads.refresh();
    List<ReadBatch.Screened> batch = new ArrayList<>();
    for (int i = 0; i < BATCH; i++) {
      batch.add(reads.screen(read, events[i], seals[i]).orThrow());
    }
    Label all = join(batch, 0, BATCH);
    if (!reads.fits(all)) {
      throw new IllegalStateException("all of them consent");
    }
    reads.admit(trainer.open(all, "events"), batch).orThrow();
  }

  private static Label join(List<ReadBatch.Screened> batch, int from, int to) {
    int middle = (from + to) >>> 1;
    return to - from == 1
        ? batch.get(from).label()
        : join(batch, from, middle).join(join(batch, middle, to));
  }
}
