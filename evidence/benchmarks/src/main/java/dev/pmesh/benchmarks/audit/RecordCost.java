package dev.pmesh.benchmarks.audit;

import static com.google.common.base.Verify.verify;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pmesh.benchmarks.ThreadUse;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * What a lone record costs its writer and the three wardens, by thread, and how long it waits with
 * and without a fault. Arrivals are random, and waits count from the scheduled time.
 */
@Command(name = "RecordCost", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class RecordCost implements Callable<Integer> {
  private static final int FAULT_SECONDS = 2;

  @Option(names = "--writers")
  private int writerCount = 30;

  @Option(names = "--rate", description = "Records a second, over all writers.")
  private int rate = 700;

  @Option(names = "--warm-up-seconds", description = "At five times the rate.")
  private int warmUpSeconds = 30;

  @Option(names = "--seconds")
  private int seconds = 15;

  @Option(names = "--added-sync-ms")
  private int addedSyncMillis;

  @Option(names = "--faults", description = "Then freeze each warden in turn, and kill one.")
  private boolean faults;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<AuditClient> writers = new ArrayList<>();
  private final List<AuditId> confirmed = new ArrayList<>();

  public static void main(String[] args) {
    System.exit(new CommandLine(new RecordCost()).execute(args));
  }

  @Override
  public Integer call() throws IOException {
    try (BenchCell cell = new BenchCell()) {
      cell.start(addedSyncMillis);
      Credentials service = cell.credentials(Role.SERVICE, "gateway");
      Stream.generate(() -> new AuditClient(service, () -> cell.cells))
          .limit(writerCount)
          .forEach(writers::add);
      steady("warm-up", 5 * rate, warmUpSeconds);
      steady("settling", rate, 5);
      measure(cell);
      if (faults) {
        strike(cell.wardens);
      }
      LongAdder read = new LongAdder();
      cell.reader.find(confirmed, found -> read.increment());
      verify(read.sum() == confirmed.size(), "only %s records read back", read);
    }
    return 0;
  }

  private void measure(BenchCell cell) throws IOException {
    List<ProcessHandle> wardens = cell.wardens.stream().map(Child::handle).toList();
    List<ProcessHandle> self = List.of(ProcessHandle.current());
    ThreadUse wardensBefore = ThreadUse.of(wardens);
    ThreadUse selfBefore = ThreadUse.of(self);
    steady("no fault", rate, seconds);
    ThreadUse.of(self).since(selfBefore).print("writers, a record", rate * seconds);
    ThreadUse.of(wardens).since(wardensBefore).print("wardens, a record", rate * seconds);
  }

  private void strike(List<Child> wardens) {
    for (Child warden : wardens) {
      warden.pause();
      steady(warden.launch().name() + " frozen", rate, FAULT_SECONDS);
      warden.resume();
      steady("resumed", rate, 2 * FAULT_SECONDS);
    }
    CompletableFuture<?> killed = CompletableFuture.runAsync(wardens.get(0)::kill);
    steady("one killed", rate, FAULT_SECONDS);
    killed.join();
  }

  private void steady(String name, int perSecond, int duration) {
    long[] waits = new long[perSecond * duration];
    List<CompletableFuture<AuditId>> ids = new ArrayList<>();
    long next = System.nanoTime();
    for (int i = 0; i < waits.length; i++) {
      int slot = i;
      next += (long) (random.nextExponential() * (double) SECONDS.toNanos(1) / perSecond);
      long due = next;
      while (due - System.nanoTime() > 0) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      ids.add(
          writers
              .get(random.nextInt(writerCount))
              .append(Blocks.event(i, "ads"))
              .whenComplete((id, failure) -> waits[slot] = System.nanoTime() - due));
    }
    ids.forEach(id -> confirmed.add(id.join()));
    AppendLatency.print(name, waits);
  }
}
